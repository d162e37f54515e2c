package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Untried effects wait in their pages, and failed ones that leave memory in the due index. */
class StoredBacklogTest {
  private static final int WINDOW = 64;

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Service pay = group.services.get("pay");

  private void start(DestinationKind kind) {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    Duration keyLifetime = Duration.ofHours(kind == DestinationKind.IDEMPOTENCY_KEY ? 1 : 0);
    group.destinations = List.of(Destination.of("pay", kind, keyLifetime));
    group.newView();
  }

  private void emit(int tens, String body) {
    for (int i = 0; i < tens; i++) {
      app.run(tx -> IntStream.range(0, 10).forEach(_ -> tx.emit(Effect.call("pay", "", body))));
    }
  }

  private void pause(boolean paused) {
    group.ask(new GroupRequest.SetPaused("pay", paused));
  }

  private int indexRows() {
    group.drain();
    group.checkpoint();
    return group
        .rows
        .scan(SystemTable.DUE.key().toArray(), SystemTable.DUE.endKey(), 100_000)
        .size();
  }

  /** Each of 300 effects is asked to wait a minute, and most of them leave memory. */
  private void gatherFailures() {
    pay.instead =
        body -> body.contains("bad") ? new Result.Failed("HTTP 429", false, 60_000) : null;
    for (int i = 0; i < 30; i++) {
      emit(1, "bad");
      emit(6, "good");
      group.run(Duration.ofMillis(10));
    }
    group.checkpoint();
    assertThat(indexRows()).isEqualTo(300 - WINDOW / 2);
    pay.calls.clear();
    pay.actions.clear();
    pay.instead = _ -> null;
  }

  @Test
  void anEffectThatLeftMemoryUnarchivedStillWaitsForTheArchiveWhenItIsBack() {
    long[] archivedOp = {Long.MAX_VALUE};
    group.archive =
        () ->
            new ArchiveProgress(
                ArchiveProgress.Use.EFFECTS_WAIT,
                1,
                true,
                Math.min(group.commit, archivedOp[0]),
                false,
                false);
    start(DestinationKind.FENCED);
    emit(1, "early");
    group.runSeconds(1);
    assertThat(pay.sent).hasSize(10);

    archivedOp[0] = group.commit;
    long spilled = group.engine.counters().get(Event.EFFECT_SPILLED);
    for (int i = 0; i < 30; i++) {
      emit(1, "late");
      group.checkpoint();
      group.run(Duration.ofMillis(10));
    }
    group.runSeconds(2);
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(spilled);
    assertThat(pay.sent).hasSize(10);

    archivedOp[0] = Long.MAX_VALUE;
    group.runSeconds(10);
    assertThat(pay.sent).hasSize(310);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void untriedEffectsLeaveMemoryWithNoRowInTheIndex(DestinationKind kind) {
    start(kind);
    pause(true);
    emit(100, "waits");
    group.checkpoint();
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(900);
    assertThat(indexRows()).isZero();

    group.newView().runSeconds(2);
    assertThat(indexRows()).isZero();
    pause(false);
    group.runSeconds(20);
    assertThat(pay.actions).hasSize(1000);
  }

  @Test
  void aTakeOverFindsCallsUnderWayAsSoonBehindABacklogOfAnySize() {
    start(DestinationKind.FENCED);
    int behindFew = pagesReadInATakeOver(200);
    int behindMany = pagesReadInATakeOver(5000);

    assertThat(behindMany).isLessThan(behindFew * 3 / 2);
  }

  private int pagesReadInATakeOver(int tens) {
    long open = group.report("pay").open() + 10L * tens;
    pay.instead = body -> body.contains("waits") ? FakeServices.REFUSED : null;
    pause(true);
    emit(tens, "waits".repeat(100)); // A page holds about 64.
    group.checkpoint();
    pause(false);
    pay.delayMillis = _ -> 600_000;
    emit(1, "taken");
    group.runSeconds(1);
    assertThat(pay.actions).hasSize(10);
    pay.actions.clear();
    pause(true);
    group.checkpoint();

    int scanned = group.rows.scanned;
    group.newView();

    assertThat(group.report("pay").open()).isEqualTo(open);
    return group.rows.scanned - scanned;
  }

  @Test
  void aNewPrimaryLeavesFailedEffectsInTheStoreUntilTheyAreDue() {
    start(DestinationKind.FENCED);
    gatherFailures();

    group.newView().runSeconds(55);
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).as("loaded in vain").isZero();
    assertThat(pay.calls).isEmpty();
    assertThat(stuck()).hasSize(300);

    group.runSeconds(10);
    assertThat(pay.actions).hasSize(300);
    assertThat(indexRows()).isZero();
  }

  @Test
  void failedEffectsThatHaveNoRowsGoOnToo() {
    start(DestinationKind.FENCED);
    gatherFailures();
    // This leaves the store as it was written below feature level 6.
    group.rows.rows.values().removeIf(row -> row.key()[0] == RowKey.SYSTEM);

    group.newView().runSeconds(55);
    assertThat(pay.calls).isEmpty();
    assertThat(indexRows()).isEqualTo(300 - WINDOW / 2);
    group.runSeconds(10);
    assertThat(pay.actions).hasSize(300);
  }

  @ParameterizedTest(name = "fail-over: {0}")
  @ValueSource(booleans = {false, true})
  void theRowsOfEffectsThatAnOperatorHasRetriedAreDropped(boolean failOver) {
    start(DestinationKind.FENCED);
    gatherFailures();
    stuck().forEach(effect -> group.ask(new GroupRequest.RetryEffect(effect.id())));
    group.runSeconds(5);
    assertThat(pay.actions).hasSize(300);
    if (failOver) {
      group.newView();
    }

    group.runSeconds(65);
    assertThat(pay.calls).hasSize(300);
    assertThat(indexRows()).isZero();
  }

  private List<EffectReport> stuck() {
    return ((GroupReply.Effects) group.ask(new GroupRequest.ListEffects("pay", true, null, 1000)))
        .effects();
  }
}
