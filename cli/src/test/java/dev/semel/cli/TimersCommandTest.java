package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.KeyGroups;
import dev.semel.cli.api.Harness;
import dev.semel.cli.api.OnHarness;
import dev.semel.server.admin.ClusterStatus;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code semel timers}, on timers of the built-in outbox. */
class TimersCommandTest extends OnHarness {
  @Test
  void aPausedTimerIsListedAndOutlivesItsPrimaryAndFiresOnceWhenResumed() throws Exception {
    assertThat(timers("pause").succeeded().out()).contains("paused in 4 groups");
    String schedule =
        """
        {'schedule': {
          'soon': {'after': '1ms', 'transact': {'put': {'state': 'fired'}}},
          'later\\u001b': {'at': '2999-01-01T01:00:00+01:00', 'transact': {}}}}""";
    String key = "/v1/apps/outbox/%C3%A5%20%26/";
    assertThat(nodes.send(1, true, nodes.command(key + "transact", schedule)).status())
        .isEqualTo(200);
    nodes.cluster.start(nodes.primaryOf("å &"));
    nodes.cluster.await(ClusterStatus::healthy);

    eventually(
        () ->
            assertThat(timers("list").succeeded().out())
                .containsSubsequence(
                    "å &", "soon", "2999-01-01T00:00:00Z", "later", "paused in 4 groups")
                .doesNotContain("\033"));
    assertThat(timers("list", "--app=outbox", "--key=å &", "--limit=1").succeeded().out())
        .contains("later", "--cursor")
        .doesNotContain("soon");
    assertThat(timers("list", "--stuck").succeeded().out()).contains("No such timers");
    assertThat(timers("list", "--key=a").exitedWith(2).err()).contains("--app");
    assertThat(timers("list", "--limit=0").exitedWith(2).err()).contains("from 1 to 1000");
    String ofGroup = "/v1/groups/" + KeyGroups.groupOf("å &", Harness.GROUPS) + "/timers";
    awaitAnswer(1, ofGroup);
    assertThat(nodes.get(1, ofGroup + "?cursor=ff").bodyText()).contains("\"pending\":2", "[]");

    timers("resume").succeeded();
    eventually(
        () ->
            assertThat(nodes.get(1, key + "record?name=state").bodyText())
                .contains("\"version\":2", "fired"));
    eventually(
        () ->
            assertThat(nodes.get(nodes.primaryOf("å &"), "/metrics").bodyText())
                .contains("semel_timers_pending 1.0"));

    String[] unschedule = {"unschedule", "--app=outbox", "--key=å &", "--name=later\033"};
    timers(unschedule).succeeded();
    assertThat(timers(unschedule).exitedWith(2).err()).contains("no timer named later");
    assertThat(timers("list").succeeded().out()).contains("No such timers");
  }

  private Run timers(String... arguments) {
    return Run.on(
        nodes.cluster,
        Stream.concat(Stream.of("timers"), Stream.of(arguments)).toArray(String[]::new));
  }
}
