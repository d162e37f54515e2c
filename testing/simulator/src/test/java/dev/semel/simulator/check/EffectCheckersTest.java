package dev.semel.simulator.check;

import static dev.semel.simulator.check.CheckersTest.rejects;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.history.Resolution;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.List;
import org.junit.jupiter.api.Test;

/** As {@link CheckersTest}, for false outcomes, operators, leases and restored receivers. */
class EffectCheckersTest {
  private static final EmittedEffect CHARGE = new EmittedEffect(1, 1, Provider.CARDS, true);
  private static final EffectId ID = new EffectId(1, 0, 1, 1);
  private static final ObservedCall CALL = new ObservedCall(1, Provider.CARDS, ID, 5, 1);
  private static final ObservedCall FENCED = new ObservedCall(2, Provider.PAYMENT, ID, 5, 1);
  private static final Event CHARGED = new Event.Acted(CALL, 201, true);
  private static final Event REJECTED = new Event.Rejected(CALL, 400);
  private static final GroupRequest SHOW = new GroupRequest.ShowEffect(ID);

  private final World world = new World(1, null);

  @Test
  void theRejectionOfARepeatIsNotTheVerdictOnAnEffectThatHappened() {
    rejects(new TrueOutcomes(world), "does not happen", CHARGED, REJECTED, heard(400, false));
  }

  @Test
  void anEffectMayNotHappenAfterItWasHeardAsRefused() {
    rejects(new TrueOutcomes(world), "does not happen", REJECTED, heard(400, false), CHARGED);
  }

  @Test
  void aGatewaysAnswerIsNoOutcome() {
    rejects(new TrueOutcomes(world), "what the service answered", heard(400, false));
    rejects(new TrueOutcomes(world), "what the service answered", heard(409, true));
    rejects(
        new TrueOutcomes(world), "what the service answered", reported(SHOW, State.REFUSED, false));
  }

  @Test
  void aDeclineWithStatus200IsNoSuccess() {
    Event declined = new Event.Acted(CALL, 200, false);
    rejects(new TrueOutcomes(world), "what the service answered", declined, heard(200, true));
  }

  @Test
  void aDeclineThatNoHandlerHearsMustBeKept() {
    Checker checker = new TrueOutcomes(world);
    EmittedEffect unhandled = new EmittedEffect(1, 1, Provider.CARDS, false);
    checker.observe(committed(new Decision.Read(), List.of(unhandled)));
    checker.observe(new Event.Acted(CALL, 402, false));
    assertThat(checker.unfinished()).contains("no refusal was kept");

    checker.observe(reported(SHOW, State.REFUSED, false));
    assertThat(checker.unfinished()).isNull();
  }

  @Test
  void noMinorityOfWrongClocksExcusesAKeyedRepeat() {
    Event repeat = new Event.Acted(new ObservedCall(2, Provider.CARDS, ID, 6, 1), 201, true);
    for (long errorMillis : new long[] {2_000, 6_000, -2_000}) {
      Event first = new Event.ClockJumped(1, errorMillis);
      Event second = new Event.ClockJumped(2, errorMillis);
      rejects(new ExactlyOnce(5, _ -> false), "at most once", first, second, CHARGED, repeat);
      rejects(new ExactlyOnce(5, _ -> false), "at most once", CHARGED, first, second, repeat);
      rejects(new ExactlyOnce(5, _ -> false), "at most once", first, CHARGED, CHARGED);
    }
  }

  @Test
  void anOperatorMayNotBeToldThatAnEffectWhichHappenedHasNotActed() {
    rejects(
        new OperatorInformed(),
        "is told",
        CHARGED,
        reported(SHOW, State.BACKING_OFF, true),
        reported(SHOW, State.BACKING_OFF, false));
  }

  @Test
  void anEffectThatWasGivenUpMayHappenOnlyIfTheOperatorWasWarned() {
    GroupRequest giveUp = resolve(Resolution.GIVEN_UP);
    Checker warned = new OperatorInformed();
    warned.observe(reported(giveUp, State.CLOSED, true));
    warned.observe(CHARGED);

    rejects(new OperatorInformed(), "unannounced", reported(giveUp, State.CLOSED, false), CHARGED);
  }

  @Test
  void noCallMayBeWrittenOnceAnOperatorHasResolvedItsEffect() {
    rejects(
        new OperatorInformed(),
        "after an operator's word",
        reported(resolve(Resolution.GIVEN_UP), State.CLOSED, true),
        new Event.Written(CALL, "key"));
  }

  @Test
  void aResolveThatWasRefusedDoesNotExcuseAnEffectThatNeverHappened() {
    assertExcusedOnlyWhileItMayApply(
        new ExactlyOnce(3, _ -> false),
        new GroupRequest.ResolveEffect(ID, Resolution.GIVEN_UP.answer(), null, 0));
  }

  @Test
  void aDiscardThatWasRefusedDoesNotExcuseAnOutcomeThatWasNeverHandled() {
    assertExcusedOnlyWhileItMayApply(
        new OutcomesOnce(world), new GroupRequest.DiscardEffect(ID, State.OUTCOME_PENDING));
  }

  @Test
  void aLostEffectMustBeFollowedByAnAlarmInItsOwnGroup() {
    Checker checker = new RestoreNoticed();
    checker.observe(new Event.Restored(Provider.PAYMENT, List.of(FENCED)));
    checker.observe(new Event.Alarmed(Provider.PAYMENT, 1, "restored"));
    assertThat(checker.unfinished()).contains("no alarm");

    checker.observe(new Event.Alarmed(Provider.PAYMENT, 0, "restored"));
    assertThat(checker.unfinished()).isNull();
    rejects(checker, "without a restore", new Event.Alarmed(Provider.COURIER, 0, "restored"));
  }

  @Test
  void aResolveThatWasRefusedDoesNotExcuseALossWithNoAlarm() {
    Checker checker = new RestoreNoticed();
    checker.observe(new Event.Restored(Provider.PAYMENT, List.of(FENCED)));
    assertExcusedOnlyWhileItMayApply(
        checker, new GroupRequest.ResolveEffect(ID, ServiceAnswer.WITHDRAWN, null, 0));
  }

  @Test
  void aReceiverThatNobodyFencedMayNotTakeAnOldViewOnceAStatusHasShownANewOne() {
    Members members = new Members(0, List.of(new Member(1, 1)));
    CommittedLogs logs =
        new CommittedLogs(world, new History(world), new Catalogues(), List.of(members));
    Entry start = new Entry(1, 6, 0, Entry.Kind.VIEW_START, new byte[0]).chainedTo(0);
    logs.observe(new Event.Learnt(1, 0, start));
    rejects(
        new OldViewsRejected(world, logs),
        "old view",
        new Event.Shown(0, 6),
        new Event.Arrived(FENCED),
        taken());
  }

  private static void assertExcusedOnlyWhileItMayApply(
      Checker checker, GroupRequest.EffectChange change) {
    checker.observe(committed(new Decision.Read(), List.of(CHARGE)));
    checker.observe(new Event.Deciding(CHARGE.number(), change));
    assertThat(checker.unfinished()).isNotNull();

    Attempt attempt = new Attempt(1, 1, 0, change, null);
    checker.observe(new Event.Asked(attempt));
    assertThat(checker.unfinished()).isNull();

    checker.observe(
        new Event.Answered(attempt, new GroupReply.Failure(GroupReply.Problem.CONFLICT, ""), null));
    assertThat(checker.unfinished()).isNotNull();
  }

  private static Event taken() {
    return new Event.Acted(FENCED, 200, true);
  }

  private static GroupRequest resolve(Resolution resolution) {
    return new GroupRequest.ResolveEffect(ID, resolution.answer(), null, 0);
  }

  private static Event heard(int status, boolean succeeded) {
    return committed(new Decision.Outcome(CHARGE, status, succeeded, true), List.of());
  }

  static Event.Committed committed(Decision.Cause cause, List<EmittedEffect> intents) {
    return new Event.Committed(
        new Decision(
            1, "jar", "k", 0, cause, null, 1, Decision.NONE, Decision.Note.ABSENT, intents, null));
  }

  private static Event reported(GroupRequest request, State state, boolean mayHaveActed) {
    EffectReport report =
        new EffectReport(
            ID,
            "cards",
            "app",
            "k",
            CHARGE.path(),
            "",
            state,
            0,
            1,
            0,
            mayHaveActed,
            "",
            "",
            "",
            false,
            false,
            true,
            null);
    return new Event.Answered(
        new Attempt(1, 1, 0, request, null),
        new GroupReply.Effects(0, 5, 1, List.of(report)),
        null);
  }
}
