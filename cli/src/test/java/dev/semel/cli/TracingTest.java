package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.api.Harness;
import dev.semel.cli.api.OnHarness;
import dev.semel.http.HttpRequest;
import dev.semel.server.admin.ClusterStatus;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class TracingTest extends OnHarness {
  private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final String CALLER = "00f067aa0ba902b7";

  @Test
  void aTraceFollowsMessagesAndOutcomesAcrossAFailOver() throws Exception {
    Run.on(nodes.cluster, "destinations", "pause", "sms").succeeded();
    String chain =
        """
        {'effects': [{'key': 'stock', 'transact': {'effects': [
          {'destination': 'sms', 'path': '/ok', 'then': [{'destination': 'sms', 'path': '/ok'}]}]}}]}""";
    for (String traceparent :
        new String[] {
          "00-" + TRACE + "-" + CALLER + "-01", "00-" + TRACE + "-" + CALLER + "-00", "junk"
        }) {
      HttpRequest command = nodes.command("/v1/apps/outbox/order/transact?wait=settled", chain);
      command.headers().add("traceparent", traceparent);
      eventually(
          () ->
              assertThat(nodes.send(nodes.backupOf("order"), true, command).status())
                  .isEqualTo(200));
    }
    eventually(
        () ->
            assertThat(String.join("", nodes.exportedHex))
                .contains(TRACE, CALLER, hex("outbox/transact")));
    nodes.cluster.start(nodes.primaryOf("stock"));
    nodes.cluster.await(ClusterStatus::healthy);
    Run.on(nodes.cluster, "destinations", "resume", "sms").succeeded();

    eventually(() -> assertThat(nodes.calls).filteredOn("/ok"::equals).hasSize(6));
    List<String> traced =
        nodes.traceparents.stream().filter(it -> !it.contains(CALLER + CALLER)).toList();
    assertThat(traced).hasSize(2).doesNotHaveDuplicates();
    for (String sent : traced) {
      assertThat(sent).matches("00-" + TRACE + "-[0-9a-f]{16}-01");
      eventually(
          () ->
              assertThat(String.join("", nodes.exportedHex))
                  .contains(sent.substring(36, 52), hex("POST sms")));
    }
  }

  @Test
  void anOperatorSeesACallsMethodAndTrace() throws Exception {
    HttpRequest command =
        nodes.command(
            "/v1/apps/outbox/shown/transact",
            "{'effects': [{'destination': 'sms', 'method': 'post', 'path': '/lost'}]}");
    command.headers().add("traceparent", "00-" + CALLER + CALLER + "-" + CALLER + "-01");
    String id = Harness.json(nodes.send(1, true, command)).at("/effects/0").asText();
    assertThat(Run.on(nodes.cluster, "effects", "show", id).succeeded().out())
        .contains("Its method is POST", "Its header traceparent is 00-" + CALLER);
  }

  private static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(UTF_8));
  }
}
