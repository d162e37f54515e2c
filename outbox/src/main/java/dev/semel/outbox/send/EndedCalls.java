package dev.semel.outbox.send;

import dev.semel.outbox.effect.Slot;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of a primary's calls, between their arrival and the end of the turn. Their slots have
 * left the cache by now, and finding them all in short loops overlaps the misses.
 */
public final class EndedCalls {
  /** This many results are worth an entry of their own. Fewer wait for the next one. */
  private static final int WORTH_AN_ENTRY = 64;

  /** What makes calls, and acts on their results. */
  interface Caller {
    /** The slot of a call that has not been judged yet, or null if it is a whole effect. */
    @Nullable Slot slotOf(long sequence);

    void judge(long sequence, Result.OfSend result, long nowNanos);
  }

  private record Ended(Caller caller, long sequence, Result.OfSend result) {}

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private List<Ended> ended = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from leaving out the reads.
  private long readAheadSum;

  public EndedCalls(PrimaryPorts ports, DecisionLog log) {
    this.ports = ports;
    this.log = log;
  }

  void add(Caller caller, long sequence, Result.OfSend result, boolean urgent) {
    ended.add(new Ended(caller, sequence, result));
    log.requestWork(urgent || ended.size() >= WORTH_AN_ENTRY ? Urgency.PROMPT : Urgency.LAZY);
  }

  /** Has each result judged, which queues its outcome, or schedules or parks its effect. */
  public void judgeAll() {
    if (ended.isEmpty()) {
      return;
    }
    List<Ended> all = ended;
    ended = new ArrayList<>(Math.min(all.size(), WORTH_AN_ENTRY));
    @Nullable Slot[] slots = new Slot[all.size()];
    for (int i = 0; i < slots.length; i++) {
      slots[i] = all.get(i).caller.slotOf(all.get(i).sequence);
    }
    long sum = 0;
    for (Slot slot : slots) {
      sum += slot == null ? 0 : slot.sequence() + slot.run.sample.calledNanos();
    }
    readAheadSum = sum;

    long nowNanos = ports.nanos();
    for (Ended each : all) {
      each.caller.judge(each.sequence, each.result, nowNanos);
    }
  }
}
