package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Destination.Kind;
import dev.semel.engine.port.EffectCall;
import dev.semel.engine.port.Result;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One side has been put back from a copy, and has forgotten what the other side knows. */
class RestoreTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void start(Kind kind) {
    Duration lifetime = kind == Kind.IDEMPOTENCY_KEY ? Duration.ofSeconds(100) : Duration.ZERO;
    group.destinations = List.of(Destination.of("pay", kind, lifetime), Destination.fenced("ship"));
    group.newView();
  }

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
    start(Kind.IDEMPOTENCY_KEY);
    int copy = group.commit;
    group.order("lost");
    group.commit = copy; // Nothing tells the group that it has gone back.
    group.newView().order("new");
    assertThat(pay.sent).extracting(EffectCall::sequence).containsExactly(1L, 1L);
    assertThat(keys()).doesNotHaveDuplicates();
  }

  @Test
  void anOpenAtMostOnceEffectBecomesUnknown() {
    start(Kind.AT_MOST_ONCE);
    sendAfterACopyAndRestore(Duration.ZERO);
    group.checkpoint();
    group.newView().runSeconds(5);
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void anOpenKeyedEffectIsRepeatedWithItsKeyWhileThatIsRemembered() {
    start(Kind.IDEMPOTENCY_KEY);
    sendAfterACopyAndRestore(Duration.ofSeconds(10));
    assertThat(keys()).hasSizeGreaterThan(2).containsOnly(keys().getFirst());
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void whatFollowsFromAnEffectThatWasOpenInTheCopyIsNotSentAgain() {
    Service ship = group.services.get("ship");
    group.destinations =
        List.of(
            Destination.of("pay", Kind.IDEMPOTENCY_KEY, Duration.ofHours(1)),
            Destination.of("ship", Kind.AT_MOST_ONCE, Duration.ZERO));
    group.newView();
    sendAfterACopyAndRestore(Duration.ZERO);
    group.checkpoint();
    group.newView().order("later");
    assertThat(ship.actions).containsExactly("o", "later");
    assertThat(group.report("ship").unknown()).isEqualTo(1);
  }

  @Test
  void anOpenKeyedEffectBecomesUnknownOnceItsKeyMayBeForgotten() {
    start(Kind.IDEMPOTENCY_KEY);
    sendAfterACopyAndRestore(Duration.ofSeconds(95));
    assertThat(pay.calls).isEmpty();
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void newEffectsDoNotHideThatAReceiverIsAheadOfARestoredLog() {
    start(Kind.FENCED);
    int copy = group.commit;
    group.order("same");
    pay.down = true;
    group.restore(copy);
    group.runSeconds(2);
    group.order("same");
    pay.down = false;
    group.newView().runSeconds(2);
    assertThat(group.report("pay").alarm()).contains("does not know of");
    assertThat(group.read("same")).isEqualTo("\"placed\"");
  }

  @Test
  void aRestoredReceiverTakesNothingMore() {
    start(Kind.FENCED);
    group.order("a");
    pay.taken.clear();
    pay.highest = 0;
    group.order("b");
    assertThat(group.report("pay").alarm()).isNotNull();
    assertThat(pay.actions).containsExactly("a");
  }

  @Test
  void anEffectThatALaterViewClosedDuringItsCallRaisesNoAlarm() {
    start(Kind.FENCED);
    pay.instead =
        _ -> {
          pay.fence = Long.MAX_VALUE;
          return new Result.Closed();
        };
    group.order("o");
    group.runSeconds(1);
    assertThat(group.report("pay").alarm()).isNull();
    assertThat(group.report("pay").lastError()).contains("later view");
  }

  @Test
  void aLossBelowTheHighestSequenceIsFoundToo() {
    start(Kind.FENCED);
    group.order("a");
    group.order("b");
    pay.taken.remove(1L);
    group.runSeconds(2);
    assertThat(group.report("pay").alarm()).isNotNull();
  }

  @Test
  void anOutdatedReceiverIsCheckedAfterAnyFailureBeforeItIsSentMore() {
    pay.outdated = true;
    start(Kind.FENCED);
    group.order("a");
    assertThat(group.report("pay").outdatedReceiver()).isTrue();
    pay.down = true;
    group.order("b");
    pay.highest = 0;
    pay.down = false;
    group.order("c");
    group.runSeconds(2);
    assertThat(group.report("pay").alarm()).contains("has lost effects");
    assertThat(pay.actions).containsExactly("a");
  }
}
