package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import dev.semel.api.Transaction;
import dev.semel.app.Worker;
import dev.semel.app.WriteSet;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A once name lasts while an open call, a stored effect or a run that will be retried needs it. */
class NeededNamesTest extends OnceFixture implements Application {
  private static final String NAME = "refund-81";

  private final List<String> refusedUndos = new ArrayList<>();
  private Sequence payouts;
  private Saga saga;
  private Saga.Step charge;
  private Signal<Integer> scan;

  NeededNamesTest() {
    group.applications = List.of(this);
  }

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    app.register(registry, settings);
    payouts = Sequence.declare(registry, "payouts", (_, it) -> heard.add(it.context()));
    saga = Saga.declare(registry, "order", (_, refused) -> refusedUndos.addAll(refused));
    charge = saga.step("charge", (_, _) -> bareRefund(9), (_, _) -> {});
    scan =
        Signal.declare(
            registry, "scan", Integer.class, Set.of("pay"), (_, _) -> {}, tx -> tx.emit(refund(2)));
  }

  @ParameterizedTest
  @CsvSource({
    "refused,true",
    "throws,true",
    "stopped,true",
    "stopped,false",
    "left behind,true",
    "left behind,false",
    "held back,true",
    "held back,false"
  })
  void aRunThatMayBeRetriedKeepsTheNameThatItHasMet(String end, boolean isOpen) {
    start(DestinationKind.AT_MOST_ONCE);
    pay.down = isOpen;
    emit(bareRefund(1));
    group.runSeconds(1);

    group.ask(command(tx -> meetAndEnd(tx, end)).asEvent());
    group.shortOfRoom = false;
    pay.down = false;
    group.runSeconds(30);
    outlastRetention();

    assertThat(pay.actions).containsExactly("1");
    assertThat(isTakenByAnotherHandler()).isTrue();
  }

  private void meetAndEnd(Transaction tx, String end) {
    assertThat(tx.hasEmitted(NAME)).isTrue();
    switch (end) {
      case "refused" -> tx.emit(bareRefund(2));
      case "throws" -> throw new IllegalStateException("a bug");
      case "stopped" -> ((WriteSet<?>) tx).markStopped();
      case "left behind" -> ((WriteSet<?>) tx).tryLeaveBehind();
      default -> group.shortOfRoom = true;
    }
  }

  /** A hang bars the handler of every scripted command. */
  private boolean isTakenByAnotherHandler() {
    var listed = (GroupReply.BarList) group.ask(new GroupRequest.ListBars());
    listed.bars().forEach(bar -> group.ask(new GroupRequest.LiftBar(bar.id())));
    return isTaken();
  }

  @Test
  void soDoesAWaitsTimeoutThatIsRefused() {
    start(DestinationKind.AT_MOST_ONCE);
    emit(bareRefund(1));
    app.run(tx -> scan.await(tx, Duration.ofSeconds(1)));
    outlastRetention();

    assertThat(pay.actions).containsExactly("1");
  }

  @Test
  void soDoesAWorkerThatFallsSilentOnceItIsTold() {
    start(DestinationKind.AT_MOST_ONCE);
    emit(bareRefund(1));
    HeldWorker worker = deployWorker();
    var _ = group.submit(command(_ -> {}));
    answer(worker, _ -> 0);
    assertThat(worker.asked.element().question().emitted()).containsExactly(NAME);
    worker.asked.remove().then().accept(new Worker.Unavailable("too slow"));
    outlastRetention();

    group.applications = List.of(this);
    group.newView();
    assertThat(isTaken()).isTrue();
  }

  @Test
  void aFinalRefusalKeepsNothing() {
    start(DestinationKind.AT_MOST_ONCE);
    emit(bareRefund(1));
    assertThat(emit(bareRefund(2))).isEqualTo(409);
    outlastRetention();

    assertThat(isTaken()).isFalse();
  }

  @Test
  void aWithdrawalFreesEvenANameThatWasKept() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.down = true;
    emit(bareRefund(1).named("first"));
    group.ask(command(tx -> tx.emit(bareRefund(2))).asEvent());
    group.checkpoint();
    app.run(tx -> tx.cancel("first"));
    group.runSeconds(5);
    group.checkpoint();
    group.newView();

    assertThat(isTaken()).isFalse();
  }

  @Test
  void aQueuedNameIsTakenAndItsCallIsSent() {
    queueBehindAnOpenCall();

    assertThat(isTaken()).isTrue();
    assertThat(status(tx -> payouts.emit(tx, bareRefund(2), "second"))).isEqualTo(409);
    assertThat(emit(bareRefund(3))).isEqualTo(409);
    drain();

    assertThat(pay.actions).containsExactly("0", "1");
    assertThat(heard).containsExactly("open", "queued");
    assertThat(marks()).isEqualTo("[]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"refused", "throws", "stopped", "left behind"})
  void aQueuedNameThatAFailedRunHasMetIsStillSentAndThenKept(String end) {
    queueBehindAnOpenCall();
    group.ask(command(tx -> meetAndEnd(tx, end)).asEvent());
    group.checkpoint();
    group.newView();
    drain();
    outlastRetention();

    assertThat(pay.actions).containsExactly("0", "1");
    assertThat(isTakenByAnotherHandler()).isTrue();
  }

  @Test
  void oneThatOnlyAFinalRefusalHasMetLapses() {
    queueBehindAnOpenCall();
    assertThat(emit(bareRefund(2))).isEqualTo(409);
    drain();
    outlastRetention();

    assertThat(pay.actions).containsExactly("0", "1");
    assertThat(isTaken()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurgeFreesTheNameOfTheCallThatItErases(boolean wasMet) {
    queueBehindAnOpenCall();
    if (wasMet) {
      group.ask(command(tx -> meetAndEnd(tx, "throws")).asEvent());
    }
    app.run(Transaction::purge);
    group.checkpoint();
    group.runSeconds(10);

    assertThat(isTaken()).isFalse();
  }

  /** A worker from before marks would drop its call if it were told of the mark. */
  @Test
  void aWorkerIsToldOfNoMarkAndLeavesNoneBehind() {
    queueBehindAnOpenCall();
    HeldWorker worker = deployWorker();
    var reply = group.submit(command(_ -> {}));
    answer(
        worker,
        tx -> {
          tx.actFor(tx.newOrigin());
          tx.emit(bareRefund(1).then("~sequence/payouts"));
          return 0;
        });

    assertThat(TestGroup.body(reply.getNow(null))).isEqualTo("0");
    group.applications = List.of(this);
    group.newView();
    assertThat(marks()).isEqualTo("[]");
  }

  @Test
  void aQueueFromBeforeMarksDropsAnyNumberOfSpentCalls() {
    group.featureLevel = FeatureLevel.STORED_EFFECTS - 1;
    start(DestinationKind.AT_MOST_ONCE);
    pay.down = true;
    // Each record of so long a key takes a kilobyte of its run's limit.
    String key = "k".repeat(1024);
    group.ask(app.command(key, tx -> queue(tx, 1, call(0))));
    for (int run = 0; run < 90; run++) {
      group.ask(app.command(key, tx -> queue(tx, 50, bareRefund(1))));
    }
    group.ask(app.command(key, tx -> queue(tx, 1, call(2))));
    Queue<byte[]> batches = new ArrayDeque<>();
    group.post = (batch, _) -> batches.add(batch);
    pay.down = false;
    for (int tick = 0; tick < 10_000; tick++) {
      while (!batches.isEmpty()) {
        group.primary.receive(group.number, batches.remove());
        group.drain();
      }
      group.run(Duration.ofMillis(10));
    }

    assertThat(pay.actions).containsExactly("0", "1", "2");
    assertThat(heard).hasSize(3);
  }

  private int queue(Transaction tx, int times, Effect call) {
    for (int i = 0; i < times; i++) {
      payouts.emit(tx, call);
    }
    return 0;
  }

  @ParameterizedTest
  @ValueSource(strings = {"after the undo is stored", "before", "and still open"})
  void anUndoStillKnowsThatItsNameWasEmitted(String when) {
    start(DestinationKind.AT_MOST_ONCE);
    if (when.startsWith("after")) {
      charge();
      assertThat(isTaken()).isFalse();
    }
    pay.instead = it -> it.equals("1") && when.endsWith("open") ? FakeServices.REFUSED : null;
    assertThat(emit(bareRefund(1))).isEqualTo(200);
    if (!when.startsWith("after")) {
      charge();
    }
    pay.instead = _ -> null;
    group.runSeconds(30);
    outlastRetention();
    app.run(saga::undo);
    group.runSeconds(5);

    assertThat(pay.actions).containsExactlyInAnyOrder("0", "1");
    assertThat(refusedUndos).containsExactly("charge");
    assertThat(marks()).isEqualTo("[]");
  }

  @Test
  void anUndoIsSentIfTheOtherCallWasWithdrawn() {
    start(DestinationKind.AT_MOST_ONCE);
    charge();
    pay.down = true;
    emit(bareRefund(1).named("by hand"));
    app.run(tx -> tx.cancel("by hand"));
    drain();
    app.run(saga::undo);
    group.runSeconds(5);

    assertThat(pay.actions).containsExactly("0", "9");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoThatIsSentOrForgottenKeepsNothing(boolean isSent) {
    start(DestinationKind.AT_MOST_ONCE);
    charge();
    app.run(isSent ? saga::undo : saga::commit);
    if (!isSent) {
      emit(bareRefund(9));
    }
    outlastRetention();

    assertThat(pay.actions).containsExactly("0", "9");
    assertThat(marks()).isEqualTo("[]");
    assertThat(isTaken()).isFalse();
  }

  /** A lost history of that release may have sent it, under the name that its origin ends with. */
  @Test
  void aCallThatAnEarlierReleaseQueuedKeepsItsName() {
    queueBehindAnOpenCall();
    String stored =
        """
        {"destination":"pay","path":"/book","body":"Nw==","context":"","headers":{},\
        "origin":"0/0/0/0/~run.0"}""";
    app.run(tx -> tx.put("~sequence/payouts/0", stored.getBytes(UTF_8)));
    pay.down = false;
    group.runSeconds(30);

    assertThat(pay.actions).containsExactly("0", "7");
    assertThat(TestGroup.body(group.ask(app.command(tx -> tx.hasEmitted("~run.0")))))
        .isEqualTo("true");
  }

  private void charge() {
    app.run(tx -> charge.start(tx, call(0)));
    group.runSeconds(5);
  }

  private void queueBehindAnOpenCall() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.down = true;
    app.run(tx -> payouts.emit(tx, call(0), "open"));
    app.run(tx -> payouts.emit(tx, bareRefund(1), "queued"));
  }

  private void drain() {
    pay.down = false;
    group.runSeconds(60);
  }

  private String marks() {
    return TestGroup.body(group.ask(app.query((records, _) -> records.names("~once", null, 9))));
  }

  private HeldWorker deployWorker() {
    HeldWorker worker = new HeldWorker("shop");
    group.applications = List.of(worker);
    group.newView();
    return worker;
  }

  /** The worker has asked about the name. */
  private void answer(HeldWorker worker, Function<Transaction, Object> decision) {
    group.drain();
    worker
        .asked
        .remove()
        .then()
        .accept(new Worker.Ran(List.of(), List.of(NAME), List.of(), decision));
    group.drain();
  }
}
