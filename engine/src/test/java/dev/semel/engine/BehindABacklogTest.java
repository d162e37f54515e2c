package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog on disk hides nothing, and keeps nothing waiting but its own effects. */
class BehindABacklogTest {
  private static final int WINDOW = 16;

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");
  private final Service ship = group.services.get("ship");

  private void start(Destination declared) {
    group.limits = group.limits.withLittleMemory(WINDOW);
    group.destinations = List.of(declared, Destination.fenced("ship"));
    group.newView();
  }

  private void order(String key, String id) {
    group.ask(
        new GroupRequest.Command("shop", key, "order", id, ('"' + id + '"').getBytes(UTF_8), 0));
  }

  private void pause(String destination, boolean paused) {
    group.ask(new GroupRequest.SetPaused(destination, paused));
  }

  private List<EffectReport> stuck() {
    return ((GroupReply.Effects) group.ask(new GroupRequest.ListEffects(null, true, null, 1000)))
        .effects();
  }

  /** Fails over while one call hangs, whose effect lies behind ten minutes of backlog. */
  private void failOverDuringAnUrgentCall(DestinationKind kind, Duration keyLifetime) {
    start(
        Destination.of("pay", kind, keyLifetime)
            .withCallsPerSecond(1)
            .withTimeout(Duration.ofSeconds(1)));
    pause("pay", true);
    IntStream.range(0, 600).forEach(i -> order("ann", "o" + i));
    group.checkpoint();
    order("bob", "urgent");
    pay.delayMillis = body -> body.equals("urgent") ? 600_000 : 0;
    pause("pay", false);
    group.runSeconds(30);
    assertThat(pay.calls).containsOnlyOnce("urgent");
    pay.delayMillis = _ -> 0;
    group.checkpoint();
    group.newView().runSeconds(20);
  }

  @Test
  void anAtMostOnceCallThatWasInFlightIsListedAsUnknown() {
    failOverDuringAnUrgentCall(DestinationKind.AT_MOST_ONCE, Duration.ZERO);

    assertThat(group.report("pay").unknown()).isOne();
    assertThat(stuck())
        .extracting(EffectReport::key, EffectReport::state)
        .containsExactly(tuple("bob", State.UNKNOWN));
  }

  @Test
  void aKeyedEffectInDoubtIsRepeatedBeforeItsKeyRunsOut() {
    failOverDuringAnUrgentCall(DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(100));

    assertThat(ship.actions).contains("urgent");
  }

  @Test
  void aNewEffectPassesABacklogAtARateLimit() {
    group.destinations =
        List.of(Destination.fenced("pay").withCallsPerSecond(10), Destination.fenced("ship"));
    group.newView();
    IntStream.range(0, 2000).forEach(i -> order("ann", "o" + i));
    order("bob", "urgent");
    group.runSeconds(5);

    assertThat(pay.actions).contains("urgent");
  }

  private boolean settles(String key, String command, String json) {
    CompletableFuture<GroupReply> reply = group.submit(TestGroup.command(key, command, json, 2000));
    group.runSeconds(3);
    return !((GroupReply.Done) reply.getNow(null)).unsettled();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommandSettlesWhenItsOwnEffectsHaveClosedAndNoSooner(boolean failOver) {
    start(Destination.fenced("pay"));
    assertThat(settles("done", "order", "\"done\"")).isTrue();
    pause("ship", true);
    IntStream.range(0, 200).forEach(_ -> group.ask(group.command("flood", "60")));
    group.ask(TestGroup.command("open", "flood", "1", 0));
    group.ask(group.command("flood", "60"));
    group.checkpoint();
    if (failOver) {
      group.newView();
    }

    assertThat(settles("done", "order", "\"done\"")).isTrue();
    assertThat(settles("open", "flood", "1")).isFalse();
    pause("ship", false);
    group.runSeconds(15);
    assertThat(settles("open", "flood", "1")).isTrue();
  }

  @Test
  void aWaitGoesOnWhenItsEffectIsSpilled() {
    start(Destination.fenced("pay"));
    pause("ship", true);
    group.ask(group.command("flood", "60"));
    group.checkpoint();
    CompletableFuture<GroupReply> reply =
        group.submit(TestGroup.command("k", "flood", "1", 30_000));
    group.ask(group.command("flood", "60"));
    group.checkpoint();
    group.runSeconds(5);
    assertThat(reply).isNotDone();

    pause("ship", false);
    group.runSeconds(2);
    assertThat(((GroupReply.Done) reply.getNow(null)).unsettled()).isFalse();
  }

  @Test
  void effectsOnDiskGetTheirTurnWhileThoseInMemoryKeepFailing() {
    group.limits = Limits.DEFAULT.withLittleMemory(64);
    group.destinations =
        List.of(Destination.fenced("pay").withConcurrency(2), Destination.fenced("ship"));
    group.newView();
    pay.instead = _ -> new Result.InProgress();
    pay.delayMillis = _ -> 500;
    IntStream.range(0, 200).forEach(i -> order("ann", (i % 10 == 0 ? "small" : "large") + i));
    for (int round = 0; round < 200; round++) {
      if (round == 50) {
        pay.instead = body -> body.startsWith("large") ? new Result.InProgress() : null;
      }
      group.runSeconds(4);
      group.checkpoint();
    }

    assertThat(pay.actions).hasSize(20);
  }

  @Test
  void aBacklogDrainsAfterAFailOver() {
    failOverBehindEffectsThat(null);
    assertThat(pay.actions).contains("behind");
  }

  @Test
  void aBacklogDrainsBehindEffectsThatAlwaysFail() {
    failOverBehindEffectsThat(new Result.Failed("503", false, 0));
    assertThat(pay.actions).contains("behind");
  }

  private void failOverBehindEffectsThat(Result.OfSend get) {
    start(Destination.fenced("pay"));
    pause("pay", true);
    IntStream.range(0, 600).forEach(i -> order("ann", "head" + i));
    order("bob", "behind");
    pay.instead = body -> body.startsWith("head") ? get : null;
    group.checkpoint();
    group.newView();
    pause("pay", false);
    for (int round = 0; round < 15; round++) {
      group.runSeconds(4);
      group.checkpoint();
    }
  }

  @Test
  void effectsThatStayInProgressKeepNoBacklogWaitingAndAreNotSentAgain() {
    start(Destination.fenced("pay"));
    pay.withholdsAnswers = true;
    IntStream.range(0, 300).forEach(i -> order("ann", "slow" + i));
    LongStream.rangeClosed(1, 300).forEach(pay.inProgress::add);
    pay.withholdsAnswers = false;
    pause("pay", true);
    IntStream.range(0, 100).forEach(i -> order("ann", "behind" + i));
    group.checkpoint();
    group.newView();
    pause("pay", false);
    group.runSeconds(20);
    assertThat(ship.actions).hasSize(100);

    pay.inProgress.clear();
    group.runSeconds(20);
    assertThat(ship.actions).hasSize(400);
    assertThat(pay.calls).hasSize(400);
  }

  @Test
  void aPendingOutcomeOnDiskIsDiscardedAtTheFirstTry() {
    group.shop.outcomeHandlerIsBroken = true;
    start(Destination.fenced("pay"));
    IntStream.range(0, 50).forEach(i -> order("ann", "o" + i));
    group.checkpoint();

    assertThat(stuck())
        .hasSize(50)
        .map(
            effect -> group.ask(new GroupRequest.DiscardEffect(effect.id(), State.OUTCOME_PENDING)))
        .hasOnlyElementsOfType(GroupReply.Effects.class);
  }
}
