package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backlog of far fewer effects than the window, but of far more bytes than the budget. */
class LargeEffectsTest {
  private static final int EFFECTS = 300;

  /** The budget holds this many effects. */
  private static final int IN_BUDGET = 20;

  private static final int BODY_BYTES = 10_000;

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void start(Destination destination) {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, (long) IN_BUDGET * BODY_BYTES, 0);
    group.shop.chargeBytes = BODY_BYTES;
    group.destinations = List.of(destination, Destination.fenced("ship"));
    group.newView();
  }

  private void orderAll() {
    for (int i = 0; i < EFFECTS; i++) {
      assertThat(group.order("o" + i)).isInstanceOf(GroupReply.Done.class);
      if (i % 100 == 99) {
        group.checkpoint(); // Otherwise orders would be refused, with the memory spent.
      }
    }
  }

  @Test
  void aBacklogLeavesMemoryAndEachNewPrimaryDrainsItWithinTheBudget() {
    start(Destination.fenced("pay"));
    group.ask(new GroupRequest.SetPaused("pay", true));
    orderAll();
    group.checkpoint();
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED))
        .isGreaterThan(EFFECTS - IN_BUDGET);

    int scanned = group.rows.scanned;
    group.newView().runSeconds(5);
    assertThat(group.rows.scanned - scanned)
        .as("rows read in the take-over, which surveys them once")
        .isLessThan(EFFECTS * 3 / 2);
    assertThat(group.engine.memoryBytes()).isLessThan((long) IN_BUDGET * BODY_BYTES);
    GroupReply listed = group.ask(new GroupRequest.ListEffects("pay", false, null, 1000));
    assertThat(((GroupReply.Effects) listed).effects()).hasSize(EFFECTS);

    pay.delayMillis = _ -> 100;
    group.ask(new GroupRequest.SetPaused("pay", false));
    for (int tick = 0; tick < 1000; tick++) {
      group.run(Duration.ofMillis(10));
      assertThat(group.report("pay").inFlight()).isLessThanOrEqualTo(IN_BUDGET);
    }
    assertThat(pay.actions).hasSize(EFFECTS).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"IDEMPOTENCY_KEY, PT1H", "AT_MOST_ONCE, PT0S"})
  void aRestoredBacklogIsMarkedWithinTheBudget(DestinationKind kind, Duration keyLifetime) {
    start(Destination.of("pay", kind, keyLifetime));
    group.ask(new GroupRequest.SetPaused("pay", true));
    orderAll();
    group.checkpoint();

    group.restore(group.commit);
    for (int round = 0; round < EFFECTS; round++) {
      group.run(Duration.ofMillis(200));
      assertThat(group.engine.memoryBytes()).isLessThan(2L * IN_BUDGET * BODY_BYTES);
      group.checkpoint();
    }

    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(120);
    assertThat(pay.actions.size() + group.report("pay").unknown()).isEqualTo(EFFECTS);
  }

  @Test
  void retriesLeaveMemoryAndAllComeBack() {
    start(Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1)));
    pay.instead = _ -> FakeServices.REFUSED;
    orderAll();
    group.checkpoint();
    group.runSeconds(1);
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED))
        .isGreaterThan(EFFECTS - IN_BUDGET);

    pay.instead = _ -> null;
    group.runSeconds(60);
    assertThat(pay.actions).hasSize(EFFECTS).doesNotHaveDuplicates();
  }
}
