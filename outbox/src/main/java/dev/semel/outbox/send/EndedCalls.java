package dev.semel.outbox.send;

import dev.semel.outbox.effect.Slot;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.state.DecisionLog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  private final PrimaryPorts ports;
  private final DecisionLog log;

  // Each result, with its caller and its sequence at the same index.
  private final List<Caller> callers = new ArrayList<>();
  private final LongArrayList sequences = new LongArrayList();
  private final List<Result.OfSend> results = new ArrayList<>();

  private final List<@Nullable Slot> slots = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from leaving out the reads.
  private long readAheadSum;

  public EndedCalls(PrimaryPorts ports, DecisionLog log) {
    this.ports = ports;
    this.log = log;
  }

  void add(Caller caller, long sequence, Result.OfSend result, boolean urgent) {
    callers.add(caller);
    sequences.add(sequence);
    results.add(result);
    log.requestWork(urgent || results.size() >= WORTH_AN_ENTRY ? Urgency.PROMPT : Urgency.LAZY);
  }

  /** Has each result judged, which queues its outcome, or schedules or parks its effect. */
  public void judgeAll() {
    if (results.isEmpty()) {
      return;
    }
    readAhead();
    long nowNanos = ports.nanos();
    for (int i = 0; i < results.size(); i++) {
      callers.get(i).judge(sequences.getLong(i), results.get(i), nowNanos);
    }
    callers.clear();
    sequences.clear();
    results.clear();
  }

  private void readAhead() {
    for (int i = 0; i < results.size(); i++) {
      slots.add(callers.get(i).slotOf(sequences.getLong(i)));
    }
    long sum = 0;
    for (Slot slot : slots) {
      sum += slot == null ? 0 : slot.sequence();
    }
    readAheadSum = sum;
    slots.clear();
  }
}
