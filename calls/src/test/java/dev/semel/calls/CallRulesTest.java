package dev.semel.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.base.Invariant;
import dev.semel.calls.CallEvent.Evidence;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallState.Doubt;
import dev.semel.calls.CallStep.Action;
import dev.semel.calls.CallStep.Park;
import dev.semel.calls.CallStep.Wait;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import java.lang.management.ManagementFactory;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the exploration's model lacks: costs, stored forms, margins, and caution that it cannot see.
 */
class CallRulesTest {
  private static final long FIRST_MILLIS = 1_000_000;
  private static final Protection KEY = Protection.key("https://pay", 1_000);
  private static final ServiceAnswer SUCCESS = new ServiceAnswer(true, 200, new byte[0]);
  private static final ServiceAnswer REFUSAL = new ServiceAnswer(false, 422, new byte[] {7});
  private static final CallEvent MARKING =
      new CallEvent.Marking(
          new EffectProgress.Marked(FIRST_MILLIS, 5, KEY.address(), 1_000, false, 0, 0));
  private static final CallEvent RESTARTED =
      new CallEvent.Restarted(FIRST_MILLIS, KEY.address(), false);
  private static final CallState IN_DOUBT = state(MARKING, Fact.SENT, Fact.NO_ANSWER);
  private static final CallState REPEATING =
      state(IN_DOUBT, new CallEvent.Parked(Park.KEY_LAPSED), new CallEvent.Repeat());

  private static CallTime after(long earliestMillis, long latestMillis) {
    return new CallTime(FIRST_MILLIS + earliestMillis, FIRST_MILLIS + latestMillis, 0);
  }

  private static CallState state(CallEvent... events) {
    return state(CallState.UNSENT, events);
  }

  private static CallState state(CallState first, CallEvent... events) {
    CallState state = first;
    for (CallEvent event : events) {
      state = CallRules.after(state, event);
    }
    return state;
  }

  private static CallEvent refused(long clockMillis) {
    return new CallEvent.Refused(REFUSAL, Evidence.NONE, clockMillis, 10);
  }

  @Test
  void anUnsentCallWithNoTermsNeedsNoTimeAndAllocatesNothing() {
    Protection[] protections = {Protection.FENCE, KEY, Protection.none("https://sms")};
    // This also loads the classes that the loop uses, which allocates.
    assertThat(CallState.of(EffectProgress.PLAIN, false, Doubt.NONE)).isEqualTo(CallState.UNSENT);
    assertThat(List.of(protections))
        .map(it -> CallRules.next(CallState.UNSENT, null, it, CallTime.UNKNOWN))
        .containsExactly(Action.SEND, Action.MARK, Action.MARK);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    int marks = 0;
    for (int i = 0; i < 3_000; i++) { // Too few for the compiler to remove an allocation.
      CallState state = CallState.of(EffectProgress.PLAIN, false, Doubt.NONE);
      marks +=
          CallRules.next(state, null, protections[i % 3], CallTime.UNKNOWN) == Action.MARK ? 1 : 0;
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(3_000);
    assertThat(marks).isEqualTo(2_000);
  }

  @Test
  void aStateThatIsAtRestSurvivesItsRow() {
    CallState held = state(RESTARTED, MARKING, Fact.SENT, refused(1), Fact.RELEASED);
    for (CallState state :
        List.of(
            CallState.UNSENT,
            IN_DOUBT,
            state(MARKING, Fact.SENT, Fact.TURNED_AWAY),
            state(IN_DOUBT, MARKING, Fact.SENT, refused(3)),
            held,
            state(held, Fact.BELIEVED),
            state(Fact.WITHDRAWN))) {
      ByteWriter out = new ByteWriter();
      EffectProgress.write(state.progress(77), out);
      EffectProgress read = EffectProgress.readFrom(new ByteReader(out.toArray()));
      assertThat(CallState.of(read, false, Doubt.NONE)).usingRecursiveComparison().isEqualTo(state);
      assertThat(EffectProgress.dueMillisOf(read))
          .isEqualTo(state.phase() instanceof CallState.Answered ? 0 : 77);
    }
  }

  @Test
  void aRepeatOverrulesOnlyTheCancellationsBeforeIt() {
    Intent intent = new Intent("", "", "/", new byte[0]);
    EffectRow plain = new EffectRow(1, AppKey.of("shop", "ann"), intent, EffectProgress.PLAIN);
    EffectRow timed =
        new EffectRow(1, plain.appKey(), intent.with(new Terms("a", 9)), EffectProgress.PLAIN);
    EffectRow named =
        new EffectRow(1, plain.appKey(), intent.with(new Terms("a", 0)), EffectProgress.PLAIN);
    assertThat(Stream.of(plain, named, timed.cancelled().repeated()))
        .map(CallTerms::of)
        .containsOnlyNulls();
    assertThat(Stream.of(timed, timed.repeated()))
        .map(CallTerms::of)
        .containsOnly(new CallTerms(9));
    assertThat(Stream.of(plain.cancelled(), timed.repeated().cancelled()))
        .map(CallTerms::of)
        .containsOnly(CallTerms.CANCELLED);
  }

  @ParameterizedTest
  @CsvSource({
    "899, 899, 899, MARK",
    "899, 900, 0, KEY_CLOCKS",
    "900, 900, 0, KEY_LAPSED",
    "0, 5000, 900, KEY_LAPSED",
    "401, 401, 500, MARK",
    "400, 400, 500, KEY_LAPSED"
  })
  void aKeyIsTrustedForNineTenthsOfItsLifetimeByBothTheWallAndTheGroupClock(
      long earliestMillis, long latestMillis, long ageMillis, String step) {
    CallTime time =
        new CallTime(FIRST_MILLIS + earliestMillis, FIRST_MILLIS + latestMillis, ageMillis);
    assertThat(CallRules.next(IN_DOUBT, null, KEY, time)).hasToString(step);
  }

  @ParameterizedTest
  @CsvSource({"799, 799, MARK", "799, 800, KEY_CLOCKS", "800, 800, RELEASE"})
  void aKeyThatALostHistoryMayHaveUsedIsTrustedForFourFifths(
      long earliestMillis, long latestMillis, String step) {
    assertThat(CallRules.next(state(RESTARTED), null, KEY, after(earliestMillis, latestMillis)))
        .hasToString(step);
  }

  @Test
  void aKeysLifetimeCanShrinkButNotGrow() {
    Protection longer = Protection.key(KEY.address(), 9_000);
    Protection shorter = Protection.key(KEY.address(), 100);
    assertThat(CallRules.next(IN_DOUBT, null, longer, after(900, 900))).isEqualTo(Park.KEY_LAPSED);
    assertThat(CallRules.next(IN_DOUBT, null, shorter, after(90, 90))).isEqualTo(Park.KEY_LAPSED);
  }

  @Test
  void aLastSlashIsNoNewAddress() {
    assertThat(CallRules.next(IN_DOUBT, null, Protection.key("https://pay/", 1_000), after(0, 0)))
        .isEqualTo(Action.MARK);
    assertThat(CallRules.next(IN_DOUBT, null, Protection.key("https://pay/v2", 1_000), after(0, 0)))
        .isEqualTo(Park.KEY_MOVED);
  }

  @Test
  void aCallThatLosesItsKeyToNewSettingsIsNotSentAgain() {
    Protection none = Protection.none(KEY.address());
    CallState held = state(RESTARTED, MARKING, Fact.SENT, refused(1));
    assertThat(CallRules.next(held, null, KEY, after(0, 0))).isEqualTo(Action.MARK);
    assertThat(CallRules.next(held, null, none, after(0, 0))).isEqualTo(Wait.RELEASE);
    assertThat(CallRules.next(IN_DOUBT, null, none, after(0, 0))).isEqualTo(Park.NO_KEY);
  }

  @Test
  void refusalsAfterADoubtAreBorneForFourTimeouts() {
    CallState wary = state(IN_DOUBT, MARKING, Fact.SENT, refused(100), MARKING, Fact.SENT);
    assertThat(state(wary, refused(139)).phase()).isEqualTo(CallState.Open.WAITING);
    assertThat(state(wary, refused(140)).phase())
        .isEqualTo(new CallState.Unknown(Park.REFUSED_IN_DOUBT));
  }

  @Test
  void aReceiverThatMayHaveLostACallCannotShowThatItNeverActed() {
    CallState asked =
        state(CallState.of(EffectProgress.PLAIN, false, Doubt.UNANSWERED), Fact.INHERITED);
    assertThat(Stream.of(Fact.NOT_TAKEN, Fact.NOT_FOUND))
        .map(
            it ->
                CallRules.next(
                    state(asked, it), CallTerms.CANCELLED, Protection.FENCE, CallTime.UNKNOWN))
        .containsExactly(Action.WITHDRAW, Action.SEND);
    assertThat(state(asked, Fact.NOT_TAKEN, Fact.RECEIVER_LOST).mayHaveActed()).isTrue();
    assertThat(state(asked, Fact.RECEIVER_LOST, Fact.NOT_TAKEN).mayHaveActed()).isTrue();
  }

  @Test
  void aFirstAttemptNeedsNoClockButIsMarkedAgainIfItsMarkIsStale() {
    CallState marked = state(MARKING);
    Protection moved = Protection.key("https://other", 1_000);
    assertThat(CallRules.next(marked, null, KEY, CallTime.UNKNOWN)).isEqualTo(Action.SEND);
    assertThat(CallRules.next(marked, null, KEY, after(900, 900))).isEqualTo(Action.UNMARK);
    assertThat(CallRules.next(marked, null, moved, after(0, 0))).isEqualTo(Action.UNMARK);
  }

  @Test
  void afterARestartADeclineIsFinalAndAnyOtherRefusalGetsOneMoreCall() {
    CallState sending = state(RESTARTED, MARKING, Fact.SENT);
    assertThat(state(sending, new CallEvent.Refused(REFUSAL, Evidence.RUN, 1, 10)).phase())
        .isEqualTo(new CallState.Answered(REFUSAL));
    CallState held = state(sending, refused(1), MARKING, Fact.SENT, refused(2));
    assertThat(CallRules.next(held, null, KEY, after(0, 0))).isEqualTo(Wait.RELEASE);
    assertThat(state(held, Fact.RELEASED).mayHaveActed()).isTrue();
  }

  @Test
  void aDuplicateIsASuccessOnlyAfterAnUnansweredAttemptThatWasNoRepeat() {
    CallEvent[] duplicate = {MARKING, Fact.SENT, new CallEvent.Duplicate(SUCCESS)};
    CallState alsoTurnedAway = state(IN_DOUBT, MARKING, Fact.SENT, Fact.TURNED_AWAY);
    assertThat(state(alsoTurnedAway, duplicate).phase()).isEqualTo(new CallState.Answered(SUCCESS));
    for (CallState before :
        List.of(
            state(MARKING, Fact.SENT, Fact.TURNED_AWAY),
            state(REPEATING, MARKING, Fact.SENT, Fact.NO_ANSWER))) {
      assertThat(state(before, duplicate).phase())
          .isEqualTo(new CallState.Unknown(Park.FOREIGN_DUPLICATE));
    }
  }

  @Test
  void aReplyWhichShowsThatARepeatWouldNotTellEndsTheRetries() {
    assertThat(CallRules.next(state(MARKING, Fact.SENT, Fact.NO_VERDICT), null, KEY, after(0, 0)))
        .isEqualTo(Wait.OPERATOR);
  }

  @Test
  void aCallThatAnOperatorGivesUpMayStillHaveActed() {
    assertThat(Stream.of(CallState.UNSENT, IN_DOUBT))
        .map(it -> state(it, new CallEvent.Resolve(REFUSAL)).mayHaveActed())
        .containsExactly(false, true);
  }

  @Test
  void anUnknownCallStillSaysWhetherEveryAttemptWasTurnedAway() {
    CallState rejected = state(MARKING, Fact.SENT, Fact.TURNED_AWAY);
    assertThat(state(rejected, new CallEvent.Parked(Park.NO_KEY)).doubt())
        .isEqualTo(Doubt.REJECTED);
    assertThat(state(rejected, MARKING, Fact.SENT, Fact.NO_VERDICT).doubt())
        .isEqualTo(Doubt.UNANSWERED);
  }

  @Test
  void onlyAKeyThatAnEarlierAttemptMayHaveUsedHasAnEnd() {
    assertThat(Stream.of(CallState.UNSENT, IN_DOUBT, state(RESTARTED)))
        .map(it -> CallRules.keyEndMillis(state(it, MARKING), KEY))
        .containsExactly(CallRules.NEVER, FIRST_MILLIS + 900, FIRST_MILLIS + 900);
  }

  @Test
  void aRepeatIsNeverWithdrawn() {
    CallState inherited =
        state(
            CallState.of(EffectProgress.PLAIN, true, Doubt.UNANSWERED),
            Fact.INHERITED,
            Fact.NOT_TAKEN);
    assertThat(Stream.of(REPEATING, inherited))
        .map(it -> CallRules.next(it, CallTerms.CANCELLED, Protection.FENCE, CallTime.UNKNOWN))
        .containsExactly(Park.RECALLED, Action.SEND);
  }

  @Test
  void anEventThatCannotHappenHaltsTheNode() {
    assertThatThrownBy(() -> state(Fact.NO_ANSWER)).isInstanceOf(Invariant.Broken.class);
    assertThatThrownBy(() -> state(IN_DOUBT, Fact.WITHDRAWN)).isInstanceOf(Invariant.Broken.class);
    assertThatThrownBy(() -> state(IN_DOUBT, new CallEvent.Repeat()))
        .isInstanceOf(Invariant.Broken.class);
    assertThatThrownBy(() -> state(Fact.WITHDRAWN, new CallEvent.Resolve(REFUSAL)))
        .isInstanceOf(Invariant.Broken.class);
  }

  @Test
  void aReasonSurvivesItsRowWhateverItsWords() {
    for (Park reason : EnumSet.complementOf(EnumSet.of(Park.UNCODED))) {
      assertThat(Stream.of("", "HTTP 500: busy"))
          .map(reason::stored)
          .map(Park::of)
          .containsOnly(reason);
      assertThat(Park.words(reason.stored(""))).contains(" ");
      assertThat(Park.words(reason.stored("HTTP 500: busy"))).isEqualTo("HTTP 500: busy");
    }
    assertThat(Park.KEY_SHARED.stored("")).isEqualTo(EffectProgress.CHOSEN_KEY);
  }

  @Test
  void theWordsThatEarlierReleasesStoredAreShownAsTheyAre() {
    EffectProgress.Unknown old = new EffectProgress.Unknown("HTTP 402: it is pending");
    assertThat(Park.of(old)).isEqualTo(Park.UNCODED);
    assertThat(Park.words(old)).isEqualTo(old.why());
  }
}
