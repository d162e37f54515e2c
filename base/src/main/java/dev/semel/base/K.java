package dev.semel.base;

import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.concurrent.atomic.AtomicInteger;

/** The knobs and the trace of an experiment with the loops' pace. */
public final class K {
  public static int arm, turn = 2000, gap = 5000, slice, beat = 75, loops = Integer.parseInt(System.getenv().getOrDefault("PIN", "0")), sched, cue = -1;
  public static volatile Runnable onSync = () -> {};
  public static boolean acks, callsLast;
  static final int MOST = 5_000_000;
  static final AtomicInteger NEXT = new AtomicInteger();
  static final LongBuffer OUT = open();
  static final ThreadLocal<Long> TID = ThreadLocal.withInitial(() -> {
    try { return Long.parseLong(Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString()); }
    catch (Exception e) { throw new IllegalStateException(e); }
  });

  static LongBuffer open() {
    if (System.getenv("HOPS") == null) return null;
    try (FileChannel f = FileChannel.open(Path.of(System.getenv("HOPS"), ProcessHandle.current().pid() + ".ev"),
        StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return f.map(FileChannel.MapMode.READ_WRITE, 0, 40L * MOST).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    } catch (Exception e) { throw new IllegalStateException(e); }
  }

  public static void ev(int what, long from, long to, long a, long b) {
    if (OUT == null || (arm == 0 && what != 8)) return;
    int i = NEXT.getAndIncrement();
    if (i >= MOST) return;
    OUT.put(5 * i, what | arm << 8 | TID.get() << 16).put(5 * i + 1, from).put(5 * i + 2, to).put(5 * i + 3, a).put(5 * i + 4, b);
  }

  public static void span(int what, long from, long a) {
    long now = System.nanoTime();
    if (now - from > 40_000) ev(what, from, now, a, 0);
  }
}
