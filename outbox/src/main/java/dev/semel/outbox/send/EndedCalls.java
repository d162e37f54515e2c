package dev.semel.outbox.send;

import dev.semel.base.Invariant;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Stage;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayList;
import java.util.List;

/**
 * The results of a primary's calls, between their arrival and the end of the turn. Their effects
 * have left the cache by now, and finding them all in short loops overlaps the misses.
 */
public final class EndedCalls {
  /** This many results are worth an entry of their own. Fewer wait for the next one. */
  private static final int WORTH_AN_ENTRY = 64;

  /** What makes calls, and acts on their results. */
  interface Caller {
    /** The effect of a call that has not been judged yet. */
    OpenEffect calling(long sequence);

    void judge(OpenEffect effect, Result.OfSend result);
  }

  private static final class Ended {
    final Caller caller;
    final long sequence;
    final Result.OfSend result;

    @SuppressWarnings("NullAway.Init")
    OpenEffect effect;

    Ended(Caller caller, long sequence, Result.OfSend result) {
      this.caller = caller;
      this.sequence = sequence;
      this.result = result;
    }
  }

  private final DecisionLog log;
  private final List<Ended> ended = new ArrayList<>();

  public EndedCalls(DecisionLog log) {
    this.log = log;
  }

  void add(Caller caller, long sequence, Result.OfSend result, boolean urgent) {
    ended.add(new Ended(caller, sequence, result));
    log.requestWork(urgent || ended.size() >= WORTH_AN_ENTRY ? Urgency.PROMPT : Urgency.LAZY);
  }

  /** Has each result judged, which queues its outcome, or schedules or parks its effect. */
  public void judgeAll() {
    for (Ended each : ended) {
      each.effect = each.caller.calling(each.sequence);
    }
    for (Ended each : ended) {
      // Its fields span two or three cache lines, and this reads both ends.
      Invariant.check(
          each.effect.stage() == Stage.IN_FLIGHT && each.effect.sequence == each.sequence,
          "a result belongs to a call in flight");
    }

    for (Ended each : ended) {
      each.caller.judge(each.effect, each.result);
    }
    ended.clear();
  }
}
