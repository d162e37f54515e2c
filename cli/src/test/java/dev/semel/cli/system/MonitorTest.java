package dev.semel.cli.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.api.Harness;
import dev.semel.cli.api.OnHarness;
import dev.semel.server.admin.ClusterStatus;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Metrics and alerts, on a cluster with one unknown effect. */
class MonitorTest extends OnHarness {
  private static final Path ALERTS = Path.of("../packaging/alerts.yml");

  @BeforeAll
  void loseAnEffect() throws Exception {
    nodes.emit("lost", "it", "/lost");
  }

  @BeforeEach
  void awaitWholeGroups() throws Exception {
    nodes.cluster.await(ClusterStatus::healthy);
  }

  @Test
  void metricsAddUpAcrossNodesAndShowALostMember() throws Exception {
    nodes.get(1, "/v1/apps/outbox/lost/record?name=none");
    List<Integer> all = List.of(1, 2, 3);
    eventually(
        () -> {
          assertThat(sum(all, "semel_destination_effects_unknown{destination=\"sms\"}")).isOne();
          assertThat(sum(all, "semel_groups_led")).isEqualTo(Harness.GROUPS);
          assertThat(sum(all, "semel_groups_short_of_members")).isZero();
        });
    assertThat(sum(all, "semel_request_errors_total{status=\"404\"}")).isPositive();
    assertThat(sum(all, "semel_request_duration_seconds_count{kind=\"query\"}")).isPositive();

    nodes.cluster.node(3).kill();
    eventually(
        () ->
            assertThat(sum(List.of(1, 2), "semel_groups_short_of_members"))
                .isEqualTo(Harness.GROUPS));
    nodes.cluster.start(3);
  }

  @Test
  void aPrimaryThatHasLostItsMajorityIsNotCountedAsLeading() throws Exception {
    int survivor = nodes.primaryOf("lost");
    List<Integer> others = Stream.of(1, 2, 3).filter(node -> node != survivor).toList();
    others.forEach(node -> nodes.cluster.node(node).kill());
    try {
      eventually(
          () ->
              assertThat(sum(List.of(survivor), "semel_replicas{state=\"no-majority\"}"))
                  .isEqualTo(Harness.GROUPS));
      assertThat(sum(List.of(survivor), "semel_groups_led")).isZero();
    } finally {
      for (int node : others) {
        nodes.cluster.start(node);
      }
    }
  }

  @Test
  void alertsAndTheManualNameOnlyMetricsThatExist() throws Exception {
    String text = Files.readString(ALERTS) + Files.readString(Path.of("../docs/monitoring.md"));
    List<String> named =
        Pattern.compile("semel_[a-z_]+").matcher(text).results().map(MatchResult::group).toList();

    assertThat(named).isNotEmpty();
    eventually(() -> assertThat(metrics(nodes.primaryOf("lost"))).contains(named));
  }

  @Test
  @Tag("external")
  void promtoolAcceptsTheMetricsAndTheAlertsFire() throws Exception {
    promtool(metrics(nodes.primaryOf("lost")), "check", "metrics");
    promtool("", "check", "rules", ALERTS.toString());
    promtool("", "test", "rules", "src/test/resources/alerts-test.yml");
  }

  private String metrics(int node) throws Exception {
    return nodes.get(node, "/metrics").bodyText();
  }

  private double sum(List<Integer> asked, String series) throws Exception {
    double sum = 0;
    for (int node : asked) {
      for (String line : metrics(node).lines().filter(it -> it.startsWith(series + " ")).toList()) {
        sum += Double.parseDouble(line.substring(series.length()));
      }
    }
    return sum;
  }

  private static void promtool(String input, String... arguments) throws Exception {
    List<String> command = Stream.concat(Stream.of("promtool"), Stream.of(arguments)).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (OutputStream in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
