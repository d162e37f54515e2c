package dev.semel.server.apps;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Shows another thread how one thread spends its time. */
interface ThreadClock {
  /** The processor time that the thread has used. */
  long cpuNanos();

  /**
   * Whether the thread waits for something that it asked for, and not for a processor or a page.
   */
  boolean isBlocked();

  /**
   * Whether a blocked thread waits for the JVM's own work: for a class that another thread loads or
   * initialises, or for room in the heap.
   */
  boolean waitsForTheJvm();

  /** The clock of the calling thread. */
  static ThreadClock ofCurrentThread() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Thread thread = Thread.currentThread();
    Path stat = statFile();
    return new ThreadClock() {
      @Override
      public long cpuNanos() {
        return threads.getThreadCpuTime(thread.threadId());
      }

      /*
       * Java calls a thread runnable while it reads a socket or waits for a class that another
       * thread initializes, so the kernel is asked first. Its state D means a wait for a disk,
       * which in native code is file I/O and in Java code is a page fault.
       */
      @Override
      public boolean isBlocked() {
        try {
          String line = Files.readString(stat, StandardCharsets.ISO_8859_1);
          char state = line.charAt(line.lastIndexOf(')') + 2);
          return state == 'S' || (state == 'D' && isInNativeCode());
        } catch (IOException noAnswer) {
          return thread.getState() != Thread.State.RUNNABLE || isInNativeCode();
        }
      }

      @Override
      public boolean waitsForTheJvm() {
        return (thread.getState() == Thread.State.RUNNABLE && !isInNativeCode())
            || Stream.of(thread.getStackTrace())
                .anyMatch(
                    it ->
                        it.getClassName().equals(ClassLoader.class.getName())
                            && it.getMethodName().equals("loadClass"));
      }

      private boolean isInNativeCode() {
        ThreadInfo info = threads.getThreadInfo(thread.threadId());
        return info != null && info.isInNative();
      }
    };
  }

  /** Where Linux reports on the calling thread. Elsewhere, a file that does not exist. */
  private static Path statFile() {
    try {
      return Path.of("/proc/thread-self/stat").toRealPath();
    } catch (IOException notLinux) {
      return Path.of("/proc/thread-self/absent");
    }
  }
}
