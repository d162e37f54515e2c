package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.cli.Semel;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.config.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tutorial's own commands, with other ports and with this test's class path. */
@Tag("external")
@Timeout(300)
class TutorialTest {
  private static final Path EXAMPLES = Program.CHECKOUT.resolve("examples");

  @TempDir Path folder;

  @Test
  void quotesItsExampleTruly() throws Exception {
    String example =
        Files.readString(EXAMPLES.resolve("marketplace/Market.java"))
            + Files.readString(EXAMPLES.resolve("marketplace/cluster.toml"));
    assertThat(blocks("(?:java|toml)"))
        .hasSize(2)
        .allSatisfy(block -> assertThat(example).containsSubsequence(block.lines().toList()));
  }

  @Test
  void itsCommandsGiveItsResults() throws Exception {
    shell(blocks("sh").getFirst());
    Path shop = folder.resolve("market");
    int port = FreePorts.next();
    try (var receiver =
            new Program(
                shop,
                Map.of(),
                "python3",
                EXAMPLES.resolve("outbox/receiver.py"),
                port,
                "db",
                "token");
        var cluster = new LocalCluster(shop, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      String file = Files.readString(cluster.config()).replace(":9000", ":" + port);
      for (int written : List.of(7001, 7002, 7003, 7101, 7102, 7103, 7201, 7202, 7203)) {
        file = file.replace(":" + written + '"', ":" + FreePorts.next() + '"');
      }
      Files.writeString(cluster.config(), file);
      receiver.awaitListening(port);
      cluster.startAll();
      List<String> lines =
          blocks("sh")
              .getLast()
              .replace("http://127.0.0.1:7001", cluster.urls().getFirst() + "")
              .lines()
              .toList();

      shell(String.join("\n", lines));
      awaitResults(lines, "order-1", "paid", "shipping", "96");
      String place = String.join("\n", lines.subList(0, 3));
      String cancel = "\ncurl -s $market/order-1/cancel -H 'Idempotency-Key: c' -d 0";
      shell((place + cancel).replace("order-1", "no-void"));
      awaitResults(lines, "no-void", "needs-staff", "shipping", "96");
      assertThat(shell(place.replace("order-1", "none").replace(":2,", ":0,")))
          .contains("400", "order at least one");

      Files.writeString(cluster.config(), file.replace("\"2m\"", "\"1ms\""));
      List<String> deploy =
          List.of("deploy", "--config=" + cluster.config(), "--settings=" + cluster.config());
      try (var command =
          new JavaProcess(
              JavaProcess.LIGHT_OPTIONS, Semel.class, deploy, shop.resolve("deploy.log"))) {
        assertThat(command.process().waitFor()).as(command.output()).isZero();
      }
      shell(place.replace("order-1", "order-3"));
      awaitResults(lines, "order-3", "cancelled", "shipping", "96");
    }
  }

  /** Those of the tutorial's last line, for this order in place of its first. */
  private void awaitResults(List<String> lines, String order, String... results) {
    String read = lines.getFirst() + "\n" + lines.getLast().replace("order-1", order);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(shell(read).replace("\"", ""))
                    .containsSubsequence(Stream.of(results).map(it -> "result:" + it).toList()));
  }

  private String shell(String commands) throws Exception {
    String classPath = "'" + System.getProperty("java.class.path") + "'";
    return Program.run(
        folder,
        "bash",
        "-ec",
        "PATH='"
            + System.getProperty("java.home")
            + "/bin':$PATH\n"
            + commands
                .replace("examples/", EXAMPLES + "/")
                .replace(
                    "bin/semel",
                    "java -XX:TieredStopAtLevel=1 -cp 'lib/*' " + Semel.class.getName())
                .replace("'lib/*'", classPath));
  }

  private static List<String> blocks(String language) throws Exception {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(Files.readString(Program.CHECKOUT.resolve("docs/tutorial.md")))
        .results()
        .map(found -> found.group(1))
        .toList();
  }
}
