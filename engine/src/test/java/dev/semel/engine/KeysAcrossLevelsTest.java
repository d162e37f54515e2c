package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Schedule;
import dev.semel.api.Signal;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A history goes back to a state from before level 13, whose members offer no higher level yet. */
class KeysAcrossLevelsTest extends ThreeGroups {
  private static final Set<String> PAY = Set.of("pay");

  KeysAcrossLevelsTest() {
    firstLevel = FeatureLevel.FEWER_CHOICES;
  }

  @Override
  void declare(Registry registry) {
    Effect capture = Effect.call("pay", "/captures", 1);
    Signal<Integer> delivery =
        Signal.declare(
            registry, "delivery", Integer.class, PAY, (tx, _) -> tx.emit(capture), _ -> {});
    Schedule renewal =
        Schedule.declare(
            app,
            registry,
            "renewal",
            PAY,
            (tx, _) -> {
              tx.emit(capture);
              return 0;
            });
    registry.outcome("booked", (tx, _) -> delivery.await(tx, Duration.ofDays(3)));
    registry.command(
        "flow",
        String.class,
        PAY,
        (tx, verb) -> {
          switch (verb) {
            case "book" -> tx.emit(Effect.call("pay", "/bookings", 1).then("booked"));
            case "subscribe" -> renewal.start(tx, "* * * * *", UTC, Schedule.Missed.RUN_ALL);
            default -> delivery.give(tx, 1);
          }
          return 0;
        });
  }

  @BeforeEach
  void declareStableNames() {
    Destination pay = Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofDays(1));
    groups.forEach(it -> it.limits = it.limits.withStableNames(true));
    groups.forEach(it -> it.destinations = List.of(pay));
    groups.forEach(it -> it.isArchived = true);
    newViews();
  }

  /** The ledger's answer opens the wait as soon as the restored group has a primary. */
  @Test
  void aRestoreDoubtsAWaitThatItOpensAgain() {
    TestGroup group = groups.get(0);
    group.services.get("pay").down = true;
    flow("book");
    long millis = group.wallMillis;
    run(1000);
    group.services.get("pay").down = false;
    run(30_000);
    flow("scan");
    assertThat(keysSentBy(group)).as("the booking and the capture").hasSize(2);

    new TestRestore(group, List.copyOf(group.log)).at(millis).run();
    group.release();
    run(60_000);
    offer(FeatureLevel.HIGHEST);
    flow("scan again");
    run(60_000);

    assertThat(keysSentBy(group)).hasSize(2);
    assertThat(group.unknownEffects()).isOne();
  }

  @Test
  @ExpectedToFail("Known issue: schedule-runs-again-below-level-13")
  void aScheduledRunKeepsItsKeyWhenDisksArePutBackToBeforeTheUpgrade() {
    flow("subscribe");
    List<Integer> snapshots = groups.stream().map(it -> it.commit).toList();
    offer(FeatureLevel.HIGHEST);
    for (int i = 0; i < 60 && keysSentBy(groups.get(0)).isEmpty(); i++) {
      run(1000);
    }

    offer(FeatureLevel.FEWER_CHOICES);
    groups.forEach(it -> it.restartAll(snapshots.get(it.number)));
    run(15_000);

    assertThat(keysSentBy(groups.get(0))).hasSize(1);
  }

  private void offer(int level) {
    groups.forEach(it -> it.featureLevel = level);
  }

  private void flow(String verb) {
    byte[] input = ('"' + verb + '"').getBytes(UTF_8);
    groups.get(0).ask(new GroupRequest.Command("shop", keyIn(0), "flow", verb, input, 0));
    run(3000);
  }
}
