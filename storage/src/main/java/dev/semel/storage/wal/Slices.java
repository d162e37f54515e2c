package dev.semel.storage.wal;
import static dev.semel.base.K.sched;
import java.nio.file.*;
final class Slices {
  static {
    Thread t = new Thread(() -> {
      try { for (int was = 0; ; Thread.sleep(40)) if (was != sched) setSlices(was = sched); }
      catch (Throwable e) { throw new IllegalStateException(e); }
    }); t.setDaemon(true); t.start();
  }

  static java.lang.invoke.MethodHandle call;
  static final java.util.Map<Long, String> NAMES = new java.util.HashMap<>();

  /** Asks Linux for short slices: 0.1 ms for the log's writer, and so many microseconds for the loops. */
  @SuppressWarnings("restricted")
  static void setSlices(int micros) throws Throwable {
    var L = java.lang.foreign.ValueLayout.JAVA_LONG;
    if (call == null) {
      var linker = java.lang.foreign.Linker.nativeLinker();
      call = linker.downcallHandle(linker.defaultLookup().findOrThrow("syscall"), java.lang.foreign.FunctionDescriptor.of(L, L, L, L, L));
      for (String id : new java.io.File("/proc/self/task").list()) {
        try { NAMES.put(Long.parseLong(id), Files.readString(Path.of("/proc/self/task", id, "comm"))); } catch (java.io.IOException gone) { continue; }
      }
    }
    for (var it : NAMES.entrySet()) {
      boolean loop = it.getValue().startsWith("loop");
      if (!loop && !it.getValue().startsWith("log-writer")) continue;
      try (var arena = java.lang.foreign.Arena.ofConfined()) {
        var attr = arena.allocate(48, 8);
        attr.set(L, 0, 48);
        attr.set(L, 24, micros == 0 ? 0 : loop ? (micros == 1 ? 0 : micros * 1000L) : 100_000);
        if ((long) call.invokeExact(314L, (long) it.getKey(), attr.address(), 0L) != 0) System.err.println("no slice for " + it);
      }
    }
  }

}
