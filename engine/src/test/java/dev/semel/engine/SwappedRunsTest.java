package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Schedule;
import dev.semel.api.Sequence;
import dev.semel.api.Signal;
import dev.semel.api.State;
import dev.semel.api.Workflow;
import dev.semel.engine.restore.MessageCut;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.AllowedShapes;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost commands come again in another order or at another time, which moves a library's calls. */
class SwappedRunsTest extends ThreeGroups {
  private static final Duration PATIENCE = Duration.ofDays(3);
  private static final Set<String> PAY = Set.of("pay");
  private static final Destination KEYED =
      Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofDays(1));

  /** It leads to one call. */
  private Effect capture = Effect.call("pay", "/captures", 1);

  private Effect otherEvent = Effect.call("pay", "/refunds", 1);

  @Override
  void declare(Registry registry) {
    Workflow<Integer> order =
        Workflow.declare(registry, new State("order", "new"), Integer.class, PAY, "paid", "stuck");
    Signal<Integer> delivery = order.await("shipping", Integer.class, PATIENCE);
    order.step("capturing", (_, _) -> capture, "failed");
    Signal<Integer> bare =
        Signal.declare(registry, "bare", Integer.class, PAY, (tx, _) -> tx.emit(capture), _ -> {});
    Saga trip = Saga.declare(registry, "trip", (tx, _) -> tx.emit(capture));
    Saga.Step booking =
        trip.step("booking", (_, _) -> Effect.call("pay", "/undo", 1), (_, _) -> {});
    Sequence events = Sequence.declare(registry, "events", (_, _) -> {});
    Schedule renewal =
        Schedule.declare(
            app,
            registry,
            "renewal",
            PAY,
            (tx, due) -> {
              tx.emit(Effect.call("pay", "/renewals", due.getEpochSecond()));
              return 0;
            });
    State mood = new State("mood", "glad");
    registry.command(
        "flow",
        String.class,
        PAY,
        (tx, verb) -> {
          switch (verb) {
            case "place" -> order.start(tx, 1);
            case "scan" -> delivery.give(tx, 1);
            case "await" -> bare.await(tx, PATIENCE);
            case "give" -> bare.give(tx, 1);
            case "book" -> booking.start(tx, Effect.call("pay", "/bookings", 1));
            case "undo" -> trip.undo(tx);
            case "subscribe" -> renewal.start(tx, "* * * * *", UTC, Schedule.Missed.RUN_ALL);
            case "sadden" -> mood.enter(tx, "sad");
            case "tell" -> events.emit(tx, mood.of(tx).equals("glad") ? capture : otherEvent);
            default -> tx.emit(capture);
          }
          return 0;
        });
  }

  @BeforeEach
  void declareStableNames() {
    groups.forEach(it -> it.limits = it.limits.withStableNames(true));
    groups.forEach(it -> it.startWithPay(DestinationKind.IDEMPOTENCY_KEY));
  }

  @ParameterizedTest
  @CsvSource({
    "place,scan,false",
    "scan,place,false",
    "place,scan,true",
    "await,give,false",
    "give,await,true"
  })
  void whatFollowsAWaitDoesNotActAgain(String first, String second, boolean isMessage) {
    capture = isMessage ? Effect.send("shop", keyIn(1), "pay", 1) : capture;

    lose(List.of(first, second), List.of(second, first));

    assertThat(keysSent()).isOne();
    assertThat(unknown()).isOne();
  }

  /** The refusal came before the command to undo. Now it is held, and so comes after. */
  @Test
  void whatEndsASagaDoesNotActAgain() {
    groups.get(0).services.get("pay").instead =
        _ -> FakeServices.response(402, "{}", "idempotent-replayed", "true");

    lose(List.of("book", "undo"), List.of("book", "undo"));

    assertThat(keysSent()).as("the booking, and what ends the saga").isEqualTo(2);
    assertThat(unknown()).isPositive();
  }

  /** The retry begins the series later, so each of its places stands for another time. */
  @Test
  void aScheduleGivesNoTimeTheKeyOfAnother() {
    startWith(KEYED);
    List<TestRestore> shorter = restoresToNow();
    flow("subscribe");
    run(150_000);
    shorter.forEach(TestRestore::run);
    flow("subscribe");
    groups.forEach(TestGroup::release);
    groups.forEach(it -> it.ask(new GroupRequest.SetTimersPaused(false)));
    run(600_000);

    Set<String> times = new HashSet<>();
    groups.forEach(it -> times.addAll(it.services.get("pay").calls));
    assertThat(times).hasSizeGreaterThan(3).hasSize(keysSent());
    assertThat(times.size() + unknown()).as("one for each minute").isEqualTo(12);
  }

  @Test
  void aCallOutsideTheLibrariesStillNeedsNoOperator() {
    lose(List.of("await", "plain"), List.of("plain", "await"));

    assertThat(keysSent()).isOne();
    assertThat(unknown()).isZero();
  }

  @Test
  void aWaitThatEndsAfterTheReleaseNeedsNoOperator() {
    lose(List.of("place"), List.of("place"));
    flow("scan");

    assertThat(keysSent()).isOne();
    assertThat(unknown()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEventThatTakesTheTurnOfOneWithAnotherPathOrMethodDoesNotGetItsKey(boolean hasItsPath) {
    otherEvent = hasItsPath ? capture.method("PUT") : otherEvent;
    startWith(KEYED.withAllowed(new AllowedShapes(Set.of("PUT"), Set.of())));
    List<Integer> snapshots = groups.stream().map(it -> it.commit).toList();
    flow("tell");

    groups.forEach(it -> it.restartAll(snapshots.get(it.number)));
    run(1000);
    flow("sadden");
    flow("tell");

    assertThat(keysSent()).isEqualTo(2);
  }

  private void lose(List<String> lost, List<String> retried) {
    List<TestRestore> shorter = restoresToNow();
    lost.forEach(this::flow);
    shorter.forEach(TestRestore::run);
    retried.forEach(this::flow);
    groups.forEach(TestGroup::release);
    run(60_000);
  }

  private void startWith(Destination pay) {
    groups.forEach(it -> it.destinations = List.of(pay, Destination.fenced("ship")));
    newViews();
  }

  private List<TestRestore> restoresToNow() {
    MessageCut whole = new MessageCut(Collections.nCopies(GROUPS, Long.MAX_VALUE));
    return groups.stream()
        .map(it -> new TestRestore(it, List.copyOf(it.log)).among(whole).incomplete())
        .toList();
  }

  private void flow(String verb) {
    byte[] input = ('"' + verb + '"').getBytes(UTF_8);
    groups.get(0).ask(new GroupRequest.Command("shop", keyIn(0), "flow", verb, input, 0));
    run(3000);
  }

  private int keysSent() {
    return groups.stream().mapToInt(it -> keysSentBy(it).size()).sum();
  }

  private long unknown() {
    return groups.stream().mapToLong(TestGroup::unknownEffects).sum();
  }
}
