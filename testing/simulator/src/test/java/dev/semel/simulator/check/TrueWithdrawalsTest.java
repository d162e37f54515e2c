package dev.semel.simulator.check;

import static dev.semel.simulator.check.CheckersTest.rejects;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.semel.format.effect.EffectId;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.ClientCommand;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call starts with its first byte, whenever its sender got it. */
class TrueWithdrawalsTest {
  private static final String RULE = "no call starts after its cancellation";
  private static final EmittedEffect NAMED = new EmittedEffect(1, 1, Provider.PAYMENT, true);
  private static final ObservedCall CALL =
      new ObservedCall(1, Provider.PAYMENT, new EffectId(1, 0, 1, 1), 5, NAMED.number());
  private static final Event VIEW =
      new Event.Learnt(1, 0, new Entry(1, 5, 0, Entry.Kind.VIEW_START, new byte[0]).chainedTo(0));
  private static final Event EMITTED = committed(1, List.of(NAMED));
  private static final Event CANCELLED = committed(3, List.of());
  private static final Event BEGUN = new Event.Begun(CALL);
  private static final Event SENT = new Event.Sent(CALL);
  private static final GroupRequest.RepeatEffect REPEAT =
      new GroupRequest.RepeatEffect(CALL.id(), 0);
  private static final Event REPEATING = new Event.Deciding(NAMED.number(), REPEAT);

  private final Checker checker = new TrueWithdrawals(new World(1, null), _ -> false);

  @Test
  void aCallThatHadBegunBeforeItsCancellationIsInFlight() {
    assertThatCode(
            () ->
                List.of(VIEW, EMITTED, SENT, BEGUN, CANCELLED, SENT, BEGUN)
                    .forEach(checker::observe))
        .doesNotThrowAnyException();
  }

  @Test
  void aCallThatASenderHoldsMayNotBeginAfterItsCancellation() {
    rejects(checker, RULE, VIEW, EMITTED, SENT, CANCELLED, BEGUN);
  }

  @Test
  void aCallMayNotBeSentAfterItsCancellation() {
    rejects(checker, RULE, VIEW, EMITTED, CANCELLED, SENT, BEGUN);
  }

  @Test
  void aRepeatThatReachedNoNodeOverrulesNoCancellation() {
    rejects(checker, RULE, VIEW, EMITTED, CANCELLED, REPEATING, SENT, BEGUN);
  }

  @Test
  void aRepeatOverrulesACancellationUnlessItIsRefused() {
    Attempt attempt = new Attempt(1, 1, 0, REPEAT, null, false);
    List.of(VIEW, EMITTED, CANCELLED, REPEATING, new Event.Asked(attempt), SENT, BEGUN)
        .forEach(checker::observe);
    var refusal = new GroupReply.Failure(GroupReply.Problem.CONFLICT, "it is not unknown");
    rejects(checker, RULE, new Event.Answered(attempt, refusal, null));
  }

  @Test
  void aDiscardExcusesOnlyAnEffectThatAHandlerHasCancelled() {
    Checker once = new ExactlyOnce(3, _ -> false);
    Event discard =
        new Event.Deciding(
            NAMED.number(), new GroupRequest.DiscardEffect(CALL.id(), State.OUTCOME_PENDING));
    List.of(EMITTED, discard).forEach(once::observe);
    assertThat(once.unfinished()).contains("nothing has acted");

    List.of(CANCELLED, discard).forEach(once::observe);
    assertThat(once.unfinished()).isNull();
  }

  private static Event committed(int number, List<EmittedEffect> intents) {
    var cause = new Decision.Command(new ClientCommand(number, "k", "once-" + number), false);
    return new Event.Committed(
        new Decision(
            number,
            "jar",
            "k",
            1,
            cause,
            null,
            1,
            Decision.NONE,
            Decision.Note.ABSENT,
            intents,
            null));
  }
}
