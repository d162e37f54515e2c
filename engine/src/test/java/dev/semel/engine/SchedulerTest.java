package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Effects wait in order of their due times, whether they are in memory or only in the store. */
class SchedulerTest {
  private static final int WINDOW = 8;

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void order(String key, String id) {
    group.ask(
        new GroupRequest.Command("shop", key, "order", id, ('"' + id + '"').getBytes(UTF_8), 0));
  }

  private List<EffectReport> stuck() {
    return ((GroupReply.Effects) group.ask(new GroupRequest.ListEffects("pay", true, null, 1000)))
        .effects();
  }

  @Test
  void aNewPrimaryCountsAndListsUnknownEffectsThatItHasNotLoaded() {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.AT_MOST_ONCE, Duration.ZERO).withConcurrency(200),
            Destination.fenced("ship"));
    pay.instead = body -> body.startsWith("lost") ? FakeServices.TIMED_OUT : FakeServices.REFUSED;
    pay.delayMillis = _ -> 100;
    group.newView();
    IntStream.range(0, 100).forEach(i -> order("ann", "unsent" + i));
    IntStream.range(0, 3).forEach(i -> order("ann", "lost" + i));
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.runSeconds(1);
    group.checkpoint();

    int scanned = group.rows.scanned;
    group.newView().runSeconds(60);
    assertThat(group.rows.scanned - scanned).as("rows loaded").isLessThan(100);
    assertThat(group.report("pay").unknown()).isEqualTo(3);
    List<EffectReport> unknown = stuck();
    assertThat(unknown).hasSize(3).allMatch(effect -> effect.state() == State.UNKNOWN);

    group.ask(new GroupRequest.ResolveEffect(unknown.get(1).id(), FakeServices.OK, null, 0));
    assertThat(group.report("pay").unknown()).isEqualTo(2);
    assertThat(stuck()).hasSize(2);

    pay.instead = _ -> null;
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(30);
    assertThat(pay.actions).hasSize(100).doesNotHaveDuplicates();
    assertThat(group.report("pay").unknown()).isEqualTo(2);
    assertThat(group.report("pay").open()).isEqualTo(2);
  }

  @Test
  void aSpilledEffectStillWaitsAsLongAsItsServiceAsked() {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    pay.instead = _ -> new Result.Failed("HTTP 429", false, 60_000);
    pay.delayMillis = _ -> 100;
    group.newView();
    IntStream.range(0, 50).forEach(i -> order("ann", "o" + i));
    group.runSeconds(1);
    group.checkpoint();
    pay.instead = _ -> null;

    group.runSeconds(59);
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(50 - WINDOW);
    assertThat(pay.calls).hasSize(50);

    group.runSeconds(10);
    assertThat(pay.actions).hasSize(50).doesNotHaveDuplicates();
  }

  @Test
  void aSpilledBacklogWithNoHandlersKeepsNoRecordFromExpiring() {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    group.newView().ask(new GroupRequest.SetPaused("ship", true));
    IntStream.range(0, 50).forEach(i -> order("ann", "o" + i));
    group.ask(group.command("flood", "50"));
    group.checkpoint();
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(50);

    group.run(Shop.ORDER_LIFETIME.multipliedBy(3));

    assertThat(group.read("o1")).isNull();
  }

  @Test
  void aTakeOverClosesAcceptedEffectsThatLieBehindUnsentOnes() {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    pay.instead = body -> body.startsWith("unsent") ? FakeServices.REFUSED : null;
    pay.delayMillis = _ -> 60_000;
    group.newView();
    IntStream.range(0, 3 * WINDOW).forEach(i -> order("ann", "unsent" + i));
    IntStream.range(0, 50).forEach(i -> order("ann", "taken" + i));
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.checkpoint();

    group.newView().runSeconds(1);

    assertThat(group.engine.counters().get(Event.EFFECT_RECOVERED)).isEqualTo(50);
    assertThat(group.report("pay").open()).isEqualTo(3 * WINDOW);
  }

  @Test
  void keysTakeTurnsInABacklog() {
    group.newView().ask(new GroupRequest.SetPaused("pay", true));
    IntStream.range(0, 500).forEach(i -> order("noisy", "n" + i));
    order("quiet", "q");
    group.checkpoint();

    group.newView().ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(1);

    assertThat(pay.actions).hasSize(501).startsWith("n0", "q", "n1");
  }

  @Test
  void aSlowCallStaysOpenWhileThousandsOfLaterOnesClose() {
    pay.delayMillis = body -> body.equals("slow") ? 4_000 : 0;
    group.newView();
    order("ann", "slow");
    IntStream.range(0, 2000).forEach(i -> order("bob", "o" + i));
    group.runSeconds(2);
    assertThat(pay.closed).hasSize(2000).doesNotContain(1L);
    assertThat(group.report("pay").inFlight()).isEqualTo(1);
    assertThat(group.read("slow")).isEqualTo("\"placed\"");

    group.runSeconds(4);
    assertThat(pay.closed).hasSize(2001);
    assertThat(pay.calls).doesNotHaveDuplicates();
    assertThat(group.services.get("ship").actions).hasSize(2001);
  }
}
