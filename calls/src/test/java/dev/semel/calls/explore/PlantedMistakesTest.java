package dev.semel.calls.explore;

import static dev.semel.calls.explore.Service.Kind.AT_MOST_ONCE;
import static dev.semel.calls.explore.Service.Kind.FENCED;
import static dev.semel.calls.explore.Service.Kind.KEYED;
import static dev.semel.calls.explore.Trouble.BAD_CLOCKS;
import static dev.semel.calls.explore.Trouble.BUSY;
import static dev.semel.calls.explore.Trouble.CANCELLATION;
import static dev.semel.calls.explore.Trouble.CLASH;
import static dev.semel.calls.explore.Trouble.FAIL_OVER;
import static dev.semel.calls.explore.Trouble.GATEWAY;
import static dev.semel.calls.explore.Trouble.HAND_OVER;
import static dev.semel.calls.explore.Trouble.INVALID;
import static dev.semel.calls.explore.Trouble.LOSS;
import static dev.semel.calls.explore.Trouble.MOVE;
import static dev.semel.calls.explore.Trouble.NO_REPLAYS;
import static dev.semel.calls.explore.Trouble.OPERATOR;
import static dev.semel.calls.explore.Trouble.POWER_CUT;
import static dev.semel.calls.explore.Trouble.PUT_BACK;
import static dev.semel.calls.explore.Trouble.RESTORE;
import static dev.semel.calls.explore.Trouble.RESTORE_UNDER_OTHER_IDS;
import static dev.semel.calls.explore.Trouble.TIME_PASSES;
import static dev.semel.calls.explore.Violation.ACTS_ONCE;
import static dev.semel.calls.explore.Violation.ENDS;
import static dev.semel.calls.explore.Violation.NO_CALL_AFTER_END;
import static dev.semel.calls.explore.Violation.NO_OPERATOR;
import static dev.semel.calls.explore.Violation.TRUE_OUTCOME;
import static dev.semel.calls.explore.Violation.TRUE_REPORT;
import static dev.semel.calls.explore.Violation.TRUE_WITHDRAWAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallEvent.Evidence;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallState;
import dev.semel.calls.CallState.Doubt;
import dev.semel.calls.CallStep;
import dev.semel.calls.CallTerms;
import dev.semel.calls.CallTime;
import dev.semel.calls.Protection;
import dev.semel.calls.explore.Scenario.Need;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectProgress.Marked;
import dev.semel.format.effect.ServiceAnswer;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The exploration can fail: each mistake in the rules breaks the promise that it should. */
class PlantedMistakesTest {
  record Mistake(String name, String promise, Scenario scenario, Rules rules) {
    @Override
    public String toString() {
      return name;
    }
  }

  @ParameterizedTest
  @MethodSource({"ofReplies", "ofKeys", "ofTerms", "ofRows", "ofLostHistories", "ofOperators"})
  void itIsCaught(Mistake mistake) {
    assertThat(Explorer.explore(new Rules(), mistake.scenario)).isPositive();
    Explorer.Counterexample found =
        catchThrowableOfType(
            Explorer.Counterexample.class, () -> Explorer.explore(mistake.rules, mistake.scenario));
    assertThat(found).isNotNull();
    assertThat(found.promise).as(found.getMessage()).isEqualTo(mistake.promise);
    System.out.printf("%s: caught after %d moves%n", mistake, found.moves);
  }

  static List<Mistake> ofReplies() {
    return List.of(
        new Mistake(
            "a timeout passes for an unsent call",
            TRUE_REPORT,
            with(AT_MOST_ONCE, LOSS),
            mistaking(Fact.NO_ANSWER, Fact.NOTHING_DONE)),
        new Mistake(
            "an unclear 4xx passes for proof",
            TRUE_REPORT,
            with(KEYED, GATEWAY),
            mistaking(Fact.TURNED_AWAY, Fact.NOTHING_DONE)),
        new Mistake(
            "a refusal is believed after a doubt",
            TRUE_OUTCOME,
            with(KEYED, LOSS, INVALID),
            hearing(
                (_, event) ->
                    event instanceof CallEvent.Refused it ? showing(it, Evidence.REPLAY) : event)),
        new Mistake(
            "a duplicate is always a success",
            TRUE_OUTCOME,
            with(KEYED, CLASH),
            hearing(
                (_, event) ->
                    event instanceof CallEvent.Duplicate(ServiceAnswer it)
                        ? new CallEvent.Verdict(it)
                        : event)),
        new Mistake(
            "a 429 clears an earlier doubt",
            TRUE_REPORT,
            with(KEYED, LOSS, BUSY),
            becoming((state, event) -> event == Fact.NOTHING_DONE ? CallState.UNSENT : null)),
        new Mistake(
            "a replay is not believed",
            NO_OPERATOR,
            needing(Need.NOTHING, KEYED, LOSS),
            hearing(
                (_, event) ->
                    event instanceof CallEvent.Refused it && it.evidence() == Evidence.REPLAY
                        ? Fact.NO_VERDICT
                        : event)),
        new Mistake(
            "a closed ID is tried for ever",
            ENDS,
            with(FENCED, RESTORE),
            mistaking(Fact.ID_CLOSED, Fact.NO_ANSWER)));
  }

  static List<Mistake> ofKeys() {
    return List.of(
        new Mistake(
            "a key has no margin",
            ACTS_ONCE,
            with(KEYED, LOSS, TIME_PASSES),
            timing(time -> new CallTime(time.earliestMillis() - 99, time.latestMillis() - 99, 0))),
        new Mistake(
            "a key's age goes by the earliest time",
            ACTS_ONCE,
            with(KEYED, LOSS, TIME_PASSES, BAD_CLOCKS),
            timing(
                time ->
                    new CallTime(
                        time.earliestMillis(),
                        Math.max(time.earliestMillis(), Primary.EMITTED_MILLIS),
                        0))),
        new Mistake(
            "a mark is dated late",
            ACTS_ONCE,
            with(KEYED, LOSS, TIME_PASSES),
            hearing(
                (_, event) ->
                    event instanceof CallEvent.Marking(Marked it)
                        ? new CallEvent.Marking(it.since(it.wallMillis() + 50))
                        : event)),
        new Mistake(
            "a key is trusted at a new address",
            ACTS_ONCE,
            with(KEYED, LOSS, MOVE),
            protecting(
                (state, it) ->
                    state.mark() == null
                        ? it
                        : Protection.key(state.mark().address(), it.keyLifetimeMillis()))),
        new Mistake(
            "a call with no key is repeated",
            ACTS_ONCE,
            with(AT_MOST_ONCE, FAIL_OVER),
            protecting((_, it) -> Protection.key(it.address(), Service.KEY_LIFETIME_MILLIS))),
        new Mistake(
            "a lapsed key waits for the clocks",
            ENDS,
            with(KEYED, LOSS, TIME_PASSES),
            stepping(CallStep.Park.KEY_LAPSED, CallStep.Wait.CLOCKS)));
  }

  static List<Mistake> ofTerms() {
    return List.of(
        new Mistake(
            "a deadline goes by the earliest time",
            NO_CALL_AFTER_END,
            withDeadline(TIME_PASSES, BAD_CLOCKS),
            timing(time -> new CallTime(time.earliestMillis(), time.earliestMillis(), 0))),
        new Mistake(
            "a withdrawal goes by the latest time",
            TRUE_WITHDRAWAL,
            withDeadline(BAD_CLOCKS),
            timing(time -> new CallTime(time.latestMillis(), time.latestMillis(), 0))),
        new Mistake(
            "a marked call ignores its cancellation",
            NO_CALL_AFTER_END,
            with(KEYED, CANCELLATION),
            stepping(CallStep.Action.UNMARK, CallStep.Action.SEND)),
        new Mistake(
            "a held decline is withdrawn at the release",
            TRUE_WITHDRAWAL,
            with(KEYED, POWER_CUT, NO_REPLAYS, CANCELLATION),
            new Rules() {
              @Override
              CallStep next(
                  CallState state,
                  @Nullable CallTerms terms,
                  Protection protection,
                  CallTime time) {
                CallStep step = super.next(state, terms, protection, time);
                return step == CallStep.Action.BELIEVE && terms != null
                    ? CallStep.Action.WITHDRAW
                    : step;
              }

              @Override
              CallState after(CallState state, CallEvent event) {
                return super.after(event == Fact.WITHDRAWN ? CallState.UNSENT : state, event);
              }
            }),
        new Mistake(
            "a fenced call is withdrawn unasked",
            TRUE_REPORT,
            with(FENCED, FAIL_OVER, CANCELLATION),
            becoming((state, event) -> event == Fact.INHERITED ? CallState.UNSENT : null)));
  }

  static List<Mistake> ofRows() {
    return List.of(
        new Mistake(
            "a mark is not logged",
            TRUE_REPORT,
            with(AT_MOST_ONCE, FAIL_OVER),
            logging(it -> it instanceof Marked ? EffectProgress.PLAIN : it)),
        new Mistake(
            "a mark does not hold its refusal, so a cancelled call is sent",
            NO_CALL_AFTER_END,
            with(KEYED, POWER_CUT, INVALID, HAND_OVER, CANCELLATION),
            logging(
                it ->
                    it instanceof Marked mark && mark.heldRefusal() != null
                        ? mark.reopened()
                        : it)),
        new Mistake(
            "a mark does not hold its refusal, so a hand-over makes it unknown",
            NO_OPERATOR,
            needing(Need.A_RELEASE, KEYED, POWER_CUT, NO_REPLAYS, HAND_OVER),
            logging(
                it ->
                    it instanceof Marked mark && mark.heldRefusal() != null
                        ? mark.reopened()
                        : it)),
        new Mistake(
            "a held refusal stays logged during the next attempt",
            TRUE_OUTCOME,
            with(KEYED, POWER_CUT, INVALID, FAIL_OVER, OPERATOR),
            new Rules() {
              @Override
              EffectProgress progress(CallState state) {
                return state.mark() != null && state.mark().heldRefusal() != null
                    ? state.mark()
                    : super.progress(state);
              }
            }));
  }

  static List<Mistake> ofLostHistories() {
    return List.of(
        new Mistake(
            "a full restart is ignored",
            TRUE_REPORT,
            with(AT_MOST_ONCE, PUT_BACK),
            becoming((state, event) -> event instanceof CallEvent.Restarted ? state : null)),
        new Mistake(
            "a lost call's key is trusted at a new address",
            ACTS_ONCE,
            with(KEYED, PUT_BACK, MOVE),
            protecting(
                (state, it) ->
                    state.mark() != null || state.restart() == null
                        ? it
                        : Protection.key(state.restart().address(), it.keyLifetimeMillis()))),
        new Mistake(
            "a lost call's key is dated by its first mark",
            ACTS_ONCE,
            with(KEYED, PUT_BACK, LOSS, TIME_PASSES),
            becoming(
                (state, event) -> {
                  if (!(event instanceof CallEvent.Marking)) {
                    return null;
                  }
                  CallState marked =
                      new Rules().after(new Rules().after(state, Fact.RELEASED), event);
                  return new CallState(
                      marked.phase(),
                      marked.doubt(),
                      marked.mark(),
                      state.restart(),
                      state.isRepeat());
                })),
        new Mistake(
            "any refusal is believed after a restart",
            TRUE_OUTCOME,
            with(KEYED, PUT_BACK, NO_REPLAYS),
            hearing(
                (_, event) ->
                    event instanceof CallEvent.Refused it ? showing(it, Evidence.RUN) : event)),
        new Mistake(
            "a restore is ignored",
            TRUE_REPORT,
            with(KEYED, RESTORE),
            becoming(
                (state, event) ->
                    event instanceof CallEvent.Restored && state.doubt() == Doubt.NONE
                        ? state
                        : null)),
        new Mistake(
            "a receiver that lacks a restored call clears it",
            TRUE_REPORT,
            with(FENCED, RESTORE),
            becoming((state, event) -> event instanceof CallEvent.Restored ? state : null)),
        new Mistake(
            "a second lost history's address replaces the first's",
            ACTS_ONCE,
            with(KEYED, PUT_BACK, RESTORE, MOVE),
            becoming(
                (state, event) ->
                    event instanceof CallEvent.Restored
                        ? new Rules().after(new Rules().after(state, Fact.RELEASED), event)
                        : null)),
        new Mistake(
            "a call that may have had another ID is sent",
            ACTS_ONCE,
            with(KEYED, RESTORE, RESTORE_UNDER_OTHER_IDS),
            becoming((state, event) -> event instanceof CallEvent.IdInDoubt ? state : null)),
        new Mistake(
            "a repeat takes the answer under an ID in doubt",
            TRUE_OUTCOME,
            with(FENCED, RESTORE, RESTORE_UNDER_OTHER_IDS, OPERATOR),
            becoming(
                (state, event) -> event.equals(new CallEvent.IdInDoubt(true)) ? state : null)));
  }

  static List<Mistake> ofOperators() {
    return List.of(
        new Mistake(
            "a call is repeated under a dropped call's key",
            TRUE_OUTCOME,
            with(KEYED, RESTORE, RESTORE_UNDER_OTHER_IDS, OPERATOR),
            mistaking(Fact.KEY_SHARED, Fact.RELEASED)),
        new Mistake(
            "an operator need not wait for a woken primary",
            TRUE_OUTCOME,
            with(AT_MOST_ONCE, FAIL_OVER),
            waiting(_ -> false)),
        new Mistake(
            "an operator need not wait for a lost history's call",
            TRUE_OUTCOME,
            with(AT_MOST_ONCE, PUT_BACK),
            waiting(state -> state.restart() == null)));
  }

  private static Scenario with(Service.Kind kind, Trouble... troubles) {
    return needing(Need.A_DECISION, kind, troubles);
  }

  private static Scenario needing(Need mayNeed, Service.Kind kind, Trouble... troubles) {
    return new Scenario(kind, false, Set.of(troubles), mayNeed);
  }

  private static Scenario withDeadline(Trouble... troubles) {
    return new Scenario(FENCED, true, Set.of(troubles), Need.NOTHING);
  }

  private static CallEvent showing(CallEvent.Refused refused, Evidence evidence) {
    return new CallEvent.Refused(
        refused.answer(), evidence, refused.clockMillis(), refused.timeoutMillis());
  }

  private static Rules mistaking(Fact one, Fact forOther) {
    return hearing((_, event) -> event == one ? forOther : event);
  }

  private static Rules hearing(BiFunction<CallState, CallEvent, CallEvent> change) {
    return becoming((state, event) -> new Rules().after(state, change.apply(state, event)));
  }

  /** The change gives null wherever the rules are to stay right. */
  private static Rules becoming(BiFunction<CallState, CallEvent, @Nullable CallState> change) {
    return new Rules() {
      @Override
      CallState after(CallState state, CallEvent event) {
        CallState wrong = change.apply(state, event);
        return wrong != null ? wrong : super.after(state, event);
      }
    };
  }

  private static Rules timing(UnaryOperator<CallTime> change) {
    return new Rules() {
      @Override
      CallStep next(
          CallState state, @Nullable CallTerms terms, Protection protection, CallTime time) {
        return super.next(state, terms, protection, change.apply(time));
      }
    };
  }

  private static Rules protecting(BiFunction<CallState, Protection, Protection> change) {
    return new Rules() {
      @Override
      CallStep next(
          CallState state, @Nullable CallTerms terms, Protection protection, CallTime time) {
        return super.next(state, terms, change.apply(state, protection), time);
      }
    };
  }

  private static Rules stepping(CallStep right, CallStep wrong) {
    return new Rules() {
      @Override
      CallStep next(
          CallState state, @Nullable CallTerms terms, Protection protection, CallTime time) {
        CallStep step = super.next(state, terms, protection, time);
        return step.equals(right) ? wrong : step;
      }
    };
  }

  private static Rules logging(UnaryOperator<EffectProgress> change) {
    return new Rules() {
      @Override
      EffectProgress progress(CallState state) {
        return change.apply(super.progress(state));
      }
    };
  }

  private static Rules waiting(Predicate<CallState> mustWait) {
    return new Rules() {
      @Override
      boolean allows(CallState state, CallEvent.Order order, boolean isQuiet) {
        return super.allows(state, order, isQuiet || !mustWait.test(state));
      }
    };
  }
}
