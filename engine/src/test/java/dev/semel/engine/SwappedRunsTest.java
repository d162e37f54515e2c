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
import dev.semel.api.Transaction;
import dev.semel.api.Workflow;
import dev.semel.engine.restore.MessageCut;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.AllowedShapes;
import dev.semel.primary.port.Destination;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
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

  private static final Effect QUESTION = Effect.send("shop", keyIn(2), "add", 1);

  /** It leads to one call. */
  private Effect capture = Effect.call("pay", "/captures", 1);

  private Effect otherEvent = Effect.call("pay", "/refunds", 1);

  private boolean isCaptureQueued;
  private boolean isCaptureTimed;
  private boolean awaitsAgain;
  private Signal<Integer> bare;
  private Sequence events;

  @Override
  void declare(Registry registry) {
    Workflow<Integer> order =
        Workflow.declare(registry, new State("order", "new"), Integer.class, PAY, "paid", "stuck");
    Signal<Integer> delivery = order.await("shipping", Integer.class, PATIENCE);
    order.step("capturing", (_, _) -> capture, "failed");
    bare = Signal.declare(registry, "bare", Integer.class, PAY, (tx, _) -> onValue(tx), _ -> {});
    registry.outcome("await", (tx, _) -> bare.await(tx, PATIENCE));
    registry.outcome("capture", (tx, _) -> tx.emit(Effect.call("pay", "/captures", 1)));
    registry.outcome("tell", (tx, _) -> events.emit(tx, capture));
    registry.outcome("nothing", (_, _) -> {});
    Saga trip = Saga.declare(registry, "trip", (tx, _) -> tx.emit(capture));
    Saga.Step booking =
        trip.step("booking", (_, _) -> Effect.call("pay", "/undo", 1), (_, _) -> {});
    events = Sequence.declare(registry, "events", (_, _) -> {});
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
            case "subscribe, but skip" ->
                renewal.start(tx, "* * * * *", UTC, Schedule.Missed.RUN_ONCE);
            case "ask, then await", "ask, then capture", "ask, then tell" ->
                tx.emit(QUESTION.then(verb.substring(verb.lastIndexOf(' ') + 1)));
            case "ask twice" -> {
              tx.emit(QUESTION.then("capture"));
              tx.emit(QUESTION.then("nothing"));
            }
            case "sadden" -> mood.enter(tx, "sad");
            case "tell" -> events.emit(tx, mood.of(tx).equals("glad") ? capture : otherEvent);
            default -> tx.emit(capture);
          }
          return 0;
        });
  }

  private void onValue(Transaction tx) {
    if (isCaptureQueued) {
      events.emit(tx, capture);
    } else if (isCaptureTimed) {
      tx.schedule("capture", Duration.ofSeconds(1), "pay", 1);
    } else {
      tx.emit(capture);
    }
    if (awaitsAgain) {
      bare.await(tx, PATIENCE);
    }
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

  /** The restored history skips a time, and an operator repeats the call of the next one. */
  @Test
  void norDoesOneThatSkipsTimes() {
    groups.forEach(it -> it.limits = it.limits.withStableNames(false));
    startWith(KEYED);
    flow("subscribe, but skip");
    List<TestRestore> shorter = restoresToNow();
    run(180_000);
    shorter.forEach(TestRestore::run);
    groups.forEach(TestGroup::release);
    groups.forEach(it -> it.ask(new GroupRequest.SetTimersPaused(false)));
    run(180_000);
    repeatTheUnknown();

    assertThat(Set.copyOf(groups.get(0).services.get("pay").calls)).hasSize(keysSent());
  }

  @Test
  void aCallOutsideTheLibrariesStillNeedsNoOperator() {
    lose(List.of("await", "plain"), List.of("plain", "await"));

    assertThat(keysSent()).isOne();
    assertThat(unknown()).isZero();
  }

  @Test
  void aWaitThatBothHistoriesHadOpenNeedsNoOperator() {
    flow("place");
    lose(List.of("scan"), List.of());
    flow("scan");

    assertThat(keysSent()).isOne();
    assertThat(unknown()).isZero();
  }

  /** In the lost history the value came first, so the waiting chain made the call. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aValueThatComesAfterTheReleaseTakesTheDoubtOfItsWait(boolean isQueued) {
    isCaptureQueued = isQueued;
    lose(List.of("give", "await"), List.of("await"));
    flow("give");

    assertThat(keysSent()).isOne();
    assertThat(unknown()).isOne();
  }

  @Test
  void butTheNextWaitDoesNot() {
    awaitsAgain = true;
    lose(List.of("await"), List.of("await"));
    flow("give");
    flow("give", "another");

    assertThat(unknown()).isOne();
    assertThat(keysSent()).isOne();
  }

  /** A held call keeps its key, so the provider recognises an operator's mistaken repeat. */
  @Test
  void beingHeldChangesNoKey() {
    startWith(KEYED);
    lose(List.of("await", "give"), List.of("await", "give"));
    repeatTheUnknown();

    assertThat(groups.get(0).services.get("pay").sent).hasSize(2);
    assertThat(keysSent()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "message", "timer", "follow-on"})
  void afterEveryDiskIsPutBackWhatFollowsAWaitAwaitsTheRelease(String way) {
    isCaptureTimed = way.equals("timer");
    capture =
        switch (way) {
          case "message" -> Effect.send("shop", keyIn(1), "pay", 1);
          case "follow-on" -> Effect.send("shop", keyIn(1), "add", 1).then("capture");
          default -> capture;
        };
    deaf.add(2);
    flow("ask, then await");
    List<Integer> snapshots = groups.stream().map(it -> it.commit).toList();
    deaf.clear();
    run(15_000);
    flow("give");
    assertThat(keysSent()).isOne();

    deaf.add(2);
    groups.forEach(it -> it.restartAll(snapshots.get(it.number)));
    flow("give");
    deaf.clear();
    run(30_000);
    assertThat(keysSent()).isOne();

    groups.forEach(TestGroup::release);
    run(3000);
    assertThat(keysSent()).as("the operator has said that nothing was lost").isEqualTo(2);
  }

  @Test
  void soDoesAValueThatComesSecondOnlyNow() {
    deaf.add(2);
    flow("ask, then await");
    List<Integer> snapshots = groups.stream().map(it -> it.commit).toList();
    flow("give");
    deaf.clear();
    run(15_000);

    groups.forEach(it -> it.restartAll(snapshots.get(it.number)));
    run(15_000);
    flow("give");

    assertThat(keysSent()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"'ask, then tell',0", "'ask twice',0", "'ask, then capture',1"})
  void onlyAKeyThatIsSureToRecurIsSentBeforeThat(String verb, int sent) {
    deaf.add(2);
    flow(verb);
    groups.forEach(it -> it.restartAll(it.commit));
    deaf.clear();
    run(15_000);
    assertThat(keysSent()).isEqualTo(sent);

    groups.forEach(TestGroup::release);
    run(3000);
    assertThat(keysSent()).isOne();
  }

  @Test
  void aCallFromBeforeTheRestartIsTheSameInBothHistoriesAndGoesOn() {
    groups.get(0).services.get("pay").down = true;
    flow("await");
    flow("give");
    groups.forEach(it -> it.restartAll(it.commit));
    groups.get(0).services.get("pay").down = false;
    run(15_000);

    assertThat(groups.get(0).services.get("pay").actions).hasSize(1);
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

  private void repeatTheUnknown() {
    var listed = groups.get(0).ask(new GroupRequest.ListEffects(null, true, null, 100));
    for (EffectReport effect : ((GroupReply.Effects) listed).effects()) {
      groups.get(0).ask(new GroupRequest.RepeatEffect(effect.id(), 0));
    }
    run(3000);
  }

  private void flow(String verb) {
    flow(verb, verb);
  }

  private void flow(String verb, String id) {
    byte[] input = ('"' + verb + '"').getBytes(UTF_8);
    groups.get(0).ask(new GroupRequest.Command("shop", keyIn(0), "flow", id, input, 0));
    run(3000);
  }

  private int keysSent() {
    return groups.stream().mapToInt(it -> keysSentBy(it).size()).sum();
  }

  private long unknown() {
    return groups.stream().mapToLong(TestGroup::unknownEffects).sum();
  }
}
