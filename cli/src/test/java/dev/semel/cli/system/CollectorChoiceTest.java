package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollectorChoiceTest {
  /** This JDK, but refusing Shenandoah as one that was built without it does. */
  private static final String JAVA =
      """
      #!/bin/sh
      case "$*" in *UseShenandoahGC* | *node-shenandoah*) exit 1 ;; esac
      exec "$REAL_JAVA_HOME/bin/java" "$@"
      """;

  private static final String SHOW_COLLECTOR =
      """
      source "$0"/bin/launch.sh
      use_node_options
      "$JAVA_HOME/bin/java" "${java_options[@]}" -Xms64m -Xmx64m -Xlog:gc -version
      """;

  /** Touching the pages is turned off, or the test would take the heap that it asks about. */
  private static final String SHOW_HEAP =
      """
      source "$0"/bin/launch.sh
      use_node_options
      "$JAVA_HOME/bin/java" "${java_options[@]}" -XX:-AlwaysPreTouch "-XX:MaxRAM=$1" \\
        ${SEMEL_JAVA_OPTS:-} -XX:+PrintCommandLineFlags -version
      """;

  @ParameterizedTest
  @CsvSource({"2g, 1024", "64g, 4608"})
  void aNodeTakesHalfOfTheMemoryAndAtMostFourAndAHalfGigabytes(
      String memory, long heapMebibytes, @TempDir Path folder) throws Exception {
    long bytes = heapMebibytes << 20;
    try (Program shell =
        new Program(folder, Map.of(), "bash", "-c", SHOW_HEAP, Program.CHECKOUT, memory)) {
      assertThat(shell.awaitSuccess())
          .contains("InitialHeapSize=" + bytes + " ", "MaxHeapSize=" + bytes + " ");
    }
  }

  @Test
  void aMachinesDefaultsDoNotMakeANodesCollectorGenerational(@TempDir Path folder)
      throws Exception {
    Map<String, String> defaults = Map.of("JAVA_TOOL_OPTIONS", "-XX:ShenandoahGCMode=generational");
    try (Program shell =
        new Program(folder, defaults, "bash", "-c", SHOW_HEAP, Program.CHECKOUT, "8g")) {
      assertThat(shell.awaitSuccess()).contains("-XX:ShenandoahGCMode=satb ");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SEMEL_JAVA_OPTS, -XX:+UseG1GC, -XX:G1HeapRegionSize=1048576",
    "SEMEL_JAVA_OPTS, -XX:+UseParallelGC, -XX:+UseParallelGC",
    "SEMEL_JAVA_OPTS, -XX:MaxRAMPercentage=75, -XX:MaxHeapSize=6442450944",
    "JAVA_TOOL_OPTIONS, -Xms256m, -XX:+UseShenandoahGC"
  })
  void aUsersOptionChangesWhatItNames(
      String variable, String option, String flag, @TempDir Path folder) throws Exception {
    try (Program shell =
        new Program(
            folder, Map.of(variable, option), "bash", "-c", SHOW_HEAP, Program.CHECKOUT, "8g")) {
      assertThat(shell.awaitSuccess()).contains(flag + " ");
    }
  }

  @Test
  void aNodeUsesG1OnAJdkWithoutShenandoah(@TempDir Path jdk) throws Exception {
    Path real = Path.of(System.getProperty("java.home"));
    Files.copy(real.resolve("release"), jdk.resolve("release"));
    Path java = Files.writeString(Files.createDirectory(jdk.resolve("bin")).resolve("java"), JAVA);
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));

    Map<String, String> homes =
        Map.of("JAVA_HOME", jdk.toString(), "REAL_JAVA_HOME", real.toString());
    try (Program shell = new Program(jdk, homes, "bash", "-c", SHOW_COLLECTOR, Program.CHECKOUT)) {
      assertThat(shell.awaitSuccess()).contains("Using G1");
    }
  }
}
