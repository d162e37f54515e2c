package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.app.WriteSet;
import dev.semel.engine.bars.Hangs;
import dev.semel.primary.report.BarReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A handler that has hung on a key is kept from that key by the group's log. */
class BarsTest {
  private static final String HANDLER = "command run of shop";

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  BarsTest() {
    group.newView();
  }

  @Test
  void aBarKeepsOneHandlerFromOneKeyAtEveryLaterPrimaryUntilItIsLifted() {
    hang("Zoë\n", WriteSet::tryLeaveBehind);
    for (Runnable change : List.<Runnable>of(() -> group.runSeconds(120), group::checkpoint)) {
      assertThat(runs("Zoë\n")).isFalse();
      change.run();
      group.newView();
    }
    assertThat(runs("Zoë\n")).isFalse();
    assertThat(runs("bob")).isTrue();
    assertThat(group.ask(app.query("Zoë\n", (_, _) -> 0))).isInstanceOf(GroupReply.Done.class);
    assertThat(group.primary.report().barredKeys()).isEqualTo(Map.of(HANDLER, 1));

    var lift = new GroupRequest.LiftBar(listed().getFirst().id());
    group.ask(lift);
    assertThat(runs("Zoë\n")).isTrue();
    group.newView();
    assertThat(runs("Zoë\n")).isTrue();
    assertThat(problem(group.ask(lift))).isEqualTo(Problem.NOT_FOUND);
  }

  @Test
  void aRunThatWasStoppedDecidesNothingAndBarsItsKeyForAMinute() {
    hang("ann", WriteSet::markStopped);
    group.newView();

    assertBarEndsInAMinute("ann");
    var written = app.query((records, _) -> records.get("it", Integer.class).isPresent());
    assertThat(TestGroup.body(group.ask(written))).isEqualTo("false");
  }

  @Test
  void aBarEndsAMinuteAfterItsRunHas() {
    hang("ann", WriteSet::tryLeaveBehind);
    Hangs.LeftBehind run = group.engine.hangs().leftBehind().getFirst();
    group.newView();
    group.ask(new GroupRequest.ReportRun(run.bar(), false));
    assertThat(listed()).hasSize(1);
    group.ask(new GroupRequest.ReportRun(run.bar(), run.hasEnded().getAsBoolean()));

    assertBarEndsInAMinute("ann");
  }

  @Test
  void eightHangsInAMinuteCloseTheirHandlerOnThatNodeUntilTheFirstIsAMinuteOld() {
    for (int key = 0; key < 8; key++) {
      assertThat(runs("innocent")).isTrue();
      hang("key " + key, WriteSet::markStopped);
      group.runSeconds(7);
    }
    assertThat(runs("innocent")).isFalse();
    assertThat(group.ask(app.query((_, _) -> 0))).isInstanceOf(GroupReply.Done.class);
    group.runSeconds(5);
    assertThat(runs("innocent")).isTrue();
  }

  @Test
  void eightRunsThatKeepTheirThreadsCloseTheirHandlerOnThatNodeAlone() {
    for (int key = 0; key < 8; key++) {
      assertThat(runs("innocent")).isTrue();
      hang("key " + key, WriteSet::tryLeaveBehind);
      group.runSeconds(61);
    }
    Hangs hangs = group.engine.hangs();
    assertThat(hangs.closedHandlers()).containsExactly(HANDLER);
    assertThat(runs("innocent")).isFalse();

    hangs.forget(hangs.leftBehind().getFirst());
    assertThat(runs("innocent")).isTrue();
    hang("another", WriteSet::tryLeaveBehind);
    group.newView();
    assertThat(runs("innocent")).isTrue();
    assertThat(listed()).hasSize(9);
  }

  @Test
  @ExpectedToFail("Known issue: stuck-runs-keep-their-threads")
  void anyNumberOfStuckRunsLeavesOtherKeysServed() {
    for (int key = 0; key < 100; key++) {
      hang("key " + key, WriteSet::tryLeaveBehind);
      assertThat(runs("innocent")).isTrue();
    }
  }

  private void assertBarEndsInAMinute(String key) {
    assertThat(listed()).as("it needs no operator").isEmpty();
    group.runSeconds(55);
    assertThat(runs(key)).isFalse();
    group.runSeconds(10);
    assertThat(runs(key)).isTrue();
  }

  private void hang(String key, Consumer<WriteSet<?>> watchdog) {
    var command =
        app.command(
            key,
            tx -> {
              tx.put("it", 1);
              watchdog.accept((WriteSet<?>) tx);
              return 0;
            });
    assertThat(problem(group.ask(command))).isEqualTo(Problem.HANDLER_FAILED);
  }

  private boolean runs(String key) {
    return group.ask(app.command(key, _ -> 0)) instanceof GroupReply.Done;
  }

  private List<BarReport> listed() {
    return ((GroupReply.BarList) group.ask(new GroupRequest.ListBars())).bars();
  }
}
