package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's log goes on from a copy, and its services have seen more than that holds. */
class RestoreTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  /** Copies the log while an effect is open and unsent, then sends it, and restores the copy. */
  private void sendAfterACopyAndRestore(Duration later) {
    pay.down = true;
    group.order("o");
    int copy = group.commit;
    pay.down = false;
    group.runSeconds(1);
    assertThat(pay.actions).containsExactly("o");
    group.freeze(later);
    pay.calls.clear();
    group.restore(copy);
  }

  private List<String> keys() {
    return pay.sent.stream().map(call -> ((EffectCall.ThirdParty) call).idempotencyKey()).toList();
  }

  @Test
  void anEffectThatGetsALostEffectsIdDoesNotGetItsKey() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    int copy = group.commit;
    group.order("lost");
    group.commit = copy; // Nothing tells the group that it has gone back.
    group.newView().order("new");
    group.ask(new GroupRequest.Release("pay"));
    group.runSeconds(1);
    assertThat(pay.sent).extracting(EffectCall::sequence).containsExactly(1L, 1L);
    assertThat(keys()).doesNotHaveDuplicates();
  }

  @Test
  void anOpenAtMostOnceEffectBecomesUnknown() {
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    sendAfterACopyAndRestore(Duration.ZERO);
    group.checkpoint();
    group.newView().runSeconds(5);
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void anOpenKeyedEffectIsRepeatedWithItsKeyWhileThatIsRemembered() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    sendAfterACopyAndRestore(Duration.ofSeconds(10));
    assertThat(keys()).hasSizeGreaterThan(2).containsOnly(keys().getFirst());
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void whatFollowsFromAnEffectThatWasOpenInTheCopyIsNotSentAgain() {
    Service ship = group.services.get("ship");
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1)),
            Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO));
    group.newView();
    sendAfterACopyAndRestore(Duration.ZERO);
    group.checkpoint();
    group.newView().order("later");
    assertThat(ship.actions).containsExactly("o", "later");
    assertThat(group.report("ship").unknown()).isEqualTo(1);
  }

  @Test
  void anOpenKeyedEffectBecomesUnknownOnceItsKeyMayBeForgotten() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    sendAfterACopyAndRestore(Duration.ofSeconds(95));
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  /** Copies the log while "open" is open. The receiver takes only the three orders after it. */
  private void restoreBehindTheReceiver() {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead = body -> body.equals("open") ? FakeServices.REFUSED : null;
    group.order("open");
    int copy = group.commit;
    List.of("lost 1", "lost 2", "lost 3").forEach(group::order);
    pay.instead = _ -> null;
    pay.down = true;
    group.restore(copy);
    group.runSeconds(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredLogSendsItsOpenEffectsAndGoesOnUnderANewName(boolean stored) {
    restoreBehindTheReceiver();

    pay.down = false;
    pay.instead = body -> body.equals("stuck") ? FakeServices.REFUSED : null;
    group.runSeconds(2);
    assertThat(((GroupReply.Done) group.order("stuck")).effects())
        .extracting(EffectId::cluster)
        .singleElement()
        .isNotEqualTo(TestGroup.FIRST_HISTORY);
    group.order("new");
    if (stored) {
      group.checkpoint();
    }
    pay.instead = _ -> null;
    group.newView().runSeconds(3);

    assertThat(pay.actions).containsExactly("lost 1", "lost 2", "lost 3", "open", "new", "stuck");
    assertThat(group.read("stuck")).isEqualTo("\"paid\"");
    assertThat(group.report("pay").alarm()).isNull();
    assertThat(group.report("pay").open()).isZero();
    assertThat(pay.taken)
        .as("all but the lost log's are reported closed")
        .containsOnlyKeys(2L, 3L, 4L);
  }

  private EffectId idOfOrder(String id) {
    return ((GroupReply.Done) group.order(id)).effects().getFirst();
  }

  @ParameterizedTest
  @CsvSource({"FENCED, 60", "FENCED, -60", "AT_MOST_ONCE, 60", "IDEMPOTENCY_KEY, -60"})
  void noIdIsIssuedTwiceThoughNoServiceHasSeenIt(DestinationKind kind, int clockStepSeconds) {
    group.startWithPay(kind);
    group.ask(new GroupRequest.SetPaused("pay", true));
    int copy = group.commit;
    List<EffectId> issued = new ArrayList<>();
    for (int restores = 0; restores < 3; restores++) {
      issued.add(idOfOrder("a"));
      group.newView();
      issued.add(idOfOrder("b"));
      group.wallMillis += 1000L * clockStepSeconds;
      group.restore(copy);
    }

    assertThat(issued).doesNotHaveDuplicates();
  }

  @Test
  void theUnsentEffectsOfALogThatIsKeptAfterARestoreAreMadeOnce() {
    group.startWithPay(DestinationKind.FENCED);
    int copy = group.commit;
    pay.down = true;
    group.order("waiting");
    List<Entry> kept = List.copyOf(group.log);
    pay.down = false;
    group.restore(copy);
    group.order("later");
    group.runSeconds(3);

    group.log.clear();
    group.log.addAll(kept);
    group.restore(kept.size());

    group.runSeconds(3);

    assertThat(pay.actions).containsExactly("later", "waiting");
    assertThat(group.read("waiting")).isEqualTo("\"paid\"");
  }

  @Test
  void aSecondRestoreSendsTheCopysEffectsIfTheReceiverSawNothingOfTheFirst() {
    group.startWithPay(DestinationKind.FENCED);
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.order("waiting");
    int copy = group.commit;
    group.restore(copy);
    group.order("lost");

    group.restore(copy);
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(3);

    assertThat(pay.actions).containsExactly("waiting");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEffectThatTheCopyGaveUpRaisesAnAlarmOnlyIfTheReceiverForgotThat(boolean forgets) {
    giveUpAnEffect();
    if (forgets) {
      pay.closed.clear();
    }
    group.restore(group.commit);
    group.runSeconds(3);

    assertThat(group.report("pay").alarm() != null).isEqualTo(forgets);
  }

  /** Returns the commit point from before the effect. */
  private int giveUpAnEffect() {
    group.startWithPay(DestinationKind.FENCED);
    int before = group.commit;
    pay.instead = _ -> FakeServices.REFUSED;
    ServiceAnswer no = new ServiceAnswer(false, 400, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(idOfOrder("poison"), no, null, 0));
    group.runSeconds(3);
    assertThat(pay.closed).containsExactly(1L);
    pay.instead = _ -> null;
    return before;
  }

  @Test
  void aSequenceThatTheLostLogGaveUpHaltsNothing() {
    group.restore(giveUpAnEffect());
    group.order("new");
    group.runSeconds(3);

    assertThat(pay.actions).containsExactly("new");
    assertThat(group.report("pay").alarm()).isNull();
  }

  @Test
  void aDestinationThatIsNewerThanTheCopyGoesOnToo() {
    group.destinations = List.of();
    int copy = group.newView().commit;
    group.startWithPay(DestinationKind.FENCED);
    group.order("lost");

    group.restore(copy);
    group.order("new");
    group.runSeconds(3);

    assertThat(pay.actions).containsExactly("lost", "new");
    assertThat(group.primary.report().destinations()).allMatch(each -> each.alarm() == null);
  }

  @Test
  void aKeyedEffectOfTheCopyDoesNotGoToAnotherAddress() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    Destination moved = group.destinations.getFirst().withAddresses(List.of("elsewhere"));
    group.destinations = List.of(moved, Destination.fenced("ship"));
    sendAfterACopyAndRestore(Duration.ZERO);
    group.runSeconds(5);

    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void aRepeatAfterARestoreOutlastsAFailOver() {
    group.startWithPay(DestinationKind.AT_MOST_ONCE);
    group.ask(new GroupRequest.SetPaused("pay", true));
    EffectId id = idOfOrder("o");
    group.restore(group.commit);
    group.runSeconds(40);
    assertThat(group.ask(new GroupRequest.RepeatEffect(id, 0)))
        .isInstanceOf(GroupReply.Effects.class);

    group.newView().ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(1);

    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  void anOpenEffectThatTheLostLogClosedBecomesUnknownAndHoldsUpNoOther() {
    group.startWithPay(DestinationKind.FENCED);
    pay.instead = _ -> FakeServices.REFUSED;
    group.order("o");
    int copy = group.commit;
    pay.instead = _ -> null;
    group.runSeconds(3);
    group.restore(copy);
    group.runSeconds(2);
    group.order("new");
    assertThat(pay.actions).containsExactly("o", "new");
    assertThat(group.report("pay").unknown()).isEqualTo(1);
    assertThat(group.report("pay").alarm()).isNull();
  }

  @Test
  void aLaterPrimaryTellsTheReceiverWhatTheOldHistoryClosed() {
    TestGroup old = new TestGroup(1).newView();
    FakeServices.Service receiver = old.services.get("pay");
    old.order("o");
    assertThat(old.report("pay").open()).isZero();
    new TestRestore(old, old.log).run();
    old.runSeconds(1);
    old.newView();
    assertThat(receiver.closed).isEmpty();

    old.release();
    old.runSeconds(3);
    assertThat(receiver.closed).containsExactly(1L);
    receiver.closed.clear();
    old.newView().runSeconds(3);
    assertThat(old.report("pay").alarm()).as("and it goes on checking that").isNotNull();
  }
}
