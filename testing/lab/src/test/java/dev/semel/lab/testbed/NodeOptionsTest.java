package dev.semel.lab.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.processes.JavaProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What the shipped JVM options do to a real JVM. */
class NodeOptionsTest {
  /** Exits with the nice value that Linux gives a thread of the lowest priority. */
  static final class LowestPriority {
    private LowestPriority() {}

    @SuppressWarnings("ThreadPriorityCheck") // The priority is what is tested.
    static void main() throws Exception {
      FutureTask<Integer> nice = new FutureTask<>(NodeOptionsTest::ownNice);
      Thread.ofPlatform().priority(Thread.MIN_PRIORITY).start(nice);
      System.exit(nice.get());
    }
  }

  /**
   * A safepoint waits for every thread that runs Java code, and each step of nice makes a thread
   * wait a quarter longer for a busy core. Beside four busy processes, the whole JVM stands still
   * for 60 ms at nice 5, and for 600 ms at nice 15, which its peers take for a crash.
   */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aCheckpointsThreadYieldsTooLittleToHoldUpASafepointForLong(@TempDir Path folder)
      throws Exception {
    List<String> options = new ArrayList<>(JavaProcess.NODE_OPTIONS);
    options.add("-Xmx64m");
    try (JavaProcess jvm =
        new JavaProcess(options, LowestPriority.class, List.of(), folder.resolve("jvm.log"))) {
      int nice = jvm.process().waitFor();

      // Without a privilege, no thread can be less nice than the process that started its JVM.
      assertThat(nice).as(jvm.output()).isBetween(5, Math.max(5, ownNice()));
    }
  }

  /** It is the 17th field after the thread's name, which ends with the last parenthesis. */
  private static int ownNice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
