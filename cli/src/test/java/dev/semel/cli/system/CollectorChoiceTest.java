package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
