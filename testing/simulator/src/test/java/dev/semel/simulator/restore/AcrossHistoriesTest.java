package dev.semel.simulator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.engine.restore.Finding;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each test is about one call, which succeeds in history 2. */
class AcrossHistoriesTest {
  private static final int INTENT = 15;
  private static final EmittedEffect CALL = new EmittedEffect(INTENT, 0, Provider.SMS, true);
  private static final EffectId FIRST = new EffectId(1, 0, 3, 6);
  private static final EffectId SECOND = new EffectId(2, 0, 6, 2);
  private static final ObservedCall SENT = new ObservedCall(1, Provider.SMS, SECOND, 5, INTENT);
  private static final Event SUCCESS = new Event.Acted(SENT, 201, true);
  private static final Entry EMISSION = new Entry(1, 5, 0, Entry.Kind.DECISIONS, new byte[0]);
  private static final EffectRow ROW =
      new EffectRow(
          1,
          AppKey.of(OrderApp.NAME, "0"),
          new Intent("", "", CALL.path(), new byte[0]),
          EffectProgress.PLAIN);

  private final Losses losses = new Losses();
  private final AcrossHistories checker = new AcrossHistories(losses);
  private final Order order = new Order(0, List.of(CALL));
  private final ArchivedHistory storage =
      new FakeArchive(new World(1, null), false, Duration.ofDays(1))
          .direct()
          .history(Cluster.FIRST_HISTORY);

  @Test
  void aTrueRefusalStandsIfTheRestoreListsTheLaterAction() {
    checker.onFailureHeard(INTENT);
    checker.observe(SUCCESS);
    list(SECOND, true);

    assertThatCode(this::compareWithRefusal).doesNotThrowAnyException();
  }

  @Test
  void theListMustNameTheVeryEffectThatActed() {
    checker.onFailureHeard(INTENT);
    checker.observe(SUCCESS);
    list(FIRST, true);

    assertThatThrownBy(this::compareWithRefusal).isInstanceOf(Violation.class);
  }

  @Test
  void aRefusalThatIsFirstHeardAfterTheActionIsFalse() {
    checker.observe(SUCCESS);
    checker.onFailureHeard(INTENT);
    list(SECOND, true);

    assertThatThrownBy(this::compareWithRefusal).isInstanceOf(Violation.class);
  }

  @Test
  void aLineThatCallsTheActionRefusedAccountsForNothing() {
    checker.observe(SUCCESS);
    list(SECOND, false);

    assertThatThrownBy(this::compareWithRefusal).isInstanceOf(Violation.class);
    assertThatThrownBy(() -> compareAs(Order.State.DROPPED)).isInstanceOf(Violation.class);
  }

  @Test
  void aListedSuccessMustHaveHappened() {
    assertThatThrownBy(() -> list(SECOND, true)).isInstanceOf(Violation.class);
  }

  @Test
  void aCallThatDidNotWaitMustBeListedIfTheStorageHasItsEntry() throws IOException {
    storeEmission(EMISSION.op());
    actUngated(SENT);
    var _ = losses.onEnded(storage, 1);

    assertThatThrownBy(() -> compareAs(Order.State.DROPPED)).isInstanceOf(Violation.class);
    assertThatThrownBy(() -> compareAs(Order.State.LOST)).isInstanceOf(Violation.class);
  }

  @Test
  void anEntryThatNoMarkHasJoinedCannotBeRead() throws IOException {
    storeEmission(0);
    actUngated(SENT);

    assertThat(losses.onEnded(storage, 1)).containsExactly(SENT);
  }

  @Test
  void theSequenceZeroStandsOnlyForWhatALaterHistorysOperatorHasRepeated() {
    EffectId zero = new EffectId(SECOND.cluster(), SECOND.group(), SECOND.destination(), 0);
    List<Finding> gap =
        List.of(new Finding(Finding.Kind.IN_A_GAP, zero, "sms", ROW, EffectProgress.PLAIN));
    checker.observe(SUCCESS);
    checker.onRepeated(SECOND, SECOND.cluster());
    checker.onRestored(gap);
    assertThatThrownBy(() -> compareAs(Order.State.DROPPED)).isInstanceOf(Violation.class);

    checker.onRepeated(SECOND, 3);
    assertThatThrownBy(() -> compareAs(Order.State.DROPPED)).isInstanceOf(Violation.class);
    checker.onRestored(gap);
    assertThatCode(() -> compareAs(Order.State.DROPPED)).doesNotThrowAnyException();
  }

  @Test
  void aCallThatTheStorageLacksNeedsNoLineButMustNotActAgain() throws IOException {
    actUngated(SENT);
    var _ = losses.onEnded(storage, 1);
    losses.onUnwittingRelease();

    assertThatCode(() -> compareAs(Order.State.LOST)).doesNotThrowAnyException();
    assertThatThrownBy(() -> checker.observe(SUCCESS)).isInstanceOf(Violation.class);
  }

  @Test
  void aHiddenLossWithNoWitnessExcusesARepeat() throws IOException {
    actUngated(SENT);
    losses.hide(losses.onEnded(storage, 1));
    losses.onUnwittingRelease();

    assertThatCode(() -> checker.observe(SUCCESS)).doesNotThrowAnyException();
  }

  @Test
  void aFencedReceiverIsAWitnessOfEveryLostCall() throws IOException {
    actUngated(SENT, new ObservedCall(2, Provider.PAYMENT, FIRST, 5, INTENT + 1));
    losses.hide(losses.onEnded(storage, 1));

    assertThatThrownBy(losses::onUnwittingRelease).isInstanceOf(Violation.class);
  }

  /** A node stores each run with its group's mark, and a restore reads only as far as that says. */
  private void storeEmission(long archivedOp) throws IOException {
    Mark mark = new Mark(0, EMISSION.op(), EMISSION.op(), archivedOp, 0, 0);
    var _ =
        new StreamWriter(storage, 1)
            .append(0, List.of(new StreamSegment.Run(0, List.of(EMISSION))), List.of(mark));
  }

  private void actUngated(ObservedCall... calls) {
    losses.openGate();
    Stream.of(calls).forEach(call -> losses.onEmitted(0, call.intent()));
    losses.observe(new Event.Learnt(1, 0, EMISSION));
    for (ObservedCall call : calls) {
      Event acted = new Event.Acted(call, 201, true);
      losses.observe(new Event.Sent(call));
      losses.observe(acted);
      checker.observe(acted);
    }
  }

  private void list(EffectId id, boolean succeeded) {
    ServiceAnswer answer = new ServiceAnswer(succeeded, succeeded ? 201 : 402, new byte[0]);
    checker.onRestored(
        List.of(
            new Finding(
                Finding.Kind.DROPPED, id, "sms", ROW, new EffectProgress.Answered(answer))));
  }

  private void compareWithRefusal() {
    order.outcomes = "N";
    compareAs(Order.State.SETTLED);
  }

  private void compareAs(Order.State state) {
    order.state = state;
    checker.compare(List.of(order));
  }
}
