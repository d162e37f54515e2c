package dev.semel.outbox.close;

import static java.util.Objects.requireNonNull;

import dev.semel.base.LogLimiter;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectRow;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.state.DecisionLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * One destination queue's refused effects that have no outcome handler. The application never hears
 * of them, so they keep their rows until an operator discards them. They are not part of the
 * backlog. Only their sequences stay in memory once a checkpoint has stored them.
 */
public final class KeptRefusals {
  /** Commands are refused while this many are kept, since they would otherwise fill the disk. */
  private static final int MOST = 1_000_000;

  /** A row in memory, which the store has from the checkpoint of {@code op} on. */
  private record Held(EffectRow row, long op) {}

  private final Roaring64NavigableMap kept = new Roaring64NavigableMap();
  private final Map<Long, Held> held = new HashMap<>();
  private final MemoryShare memory;
  private int loaded;

  /** How many more the log has counted, which this primary has yet to find in the store. */
  private int unloaded;

  private final LogLimiter logLimiter = LogLimiter.perPeriod(1, Duration.ofSeconds(1));
  private final PrimaryPorts ports;
  private final Counters counters;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final Sequences sequences;

  public KeptRefusals(
      PrimaryPorts ports,
      Counters counters,
      DecisionLog log,
      DestinationState destinationState,
      Sequences sequences,
      MemoryShare memory) {
    this.ports = ports;
    this.counters = counters;
    this.log = log;
    this.destinationState = destinationState;
    this.sequences = sequences;
    this.memory = memory;
    unloaded = Math.toIntExact(destinationState.record().stuck().refusals());
  }

  public int size() {
    return loaded + unloaded;
  }

  public boolean isFull() {
    return size() >= MOST;
  }

  /** The row of a refusal, if it is in memory. */
  public @Nullable EffectRow get(long sequence) {
    Held found = held.get(sequence);
    return found == null ? null : found.row();
  }

  public boolean isOnlyStored(long sequence) {
    return kept.contains(sequence) && !held.containsKey(sequence);
  }

  /** The first {@code limit} sequences above {@code sequence}, in ascending order. */
  public long[] above(long sequence, int limit) {
    return LongStream.range(kept.rankLong(Math.max(0, sequence)), loaded)
        .limit(limit)
        .map(kept::select)
        .toArray();
  }

  /** Logs an entry that marks the effect as refused, and keeps its row. */
  void keep(OpenEffect effect, int status) {
    EffectRow row = effect.row().refused(status);
    log.entry().amend(destinationState.channel().number(), effect.sequence, row);
    counters.count(Event.UNHANDLED_REFUSAL);
    String destination = destinationState.record().name();
    if (logLimiter.allows(destination, ports.nanos())) {
      String what = destination + " refused effect " + effect + " with HTTP " + status;
      ports.warn(what + ", and it has no outcome handler", null);
    }
    add(effect.sequence, row, log.tipOp());
    destinationState.updateRefusals(size());
  }

  /** Adds an earlier view's refusal, whose row the store has from the checkpoint of {@code op}. */
  public void addInherited(long sequence, EffectRow row, long op) {
    unloaded = Math.max(0, unloaded - 1);
    add(sequence, row, op);
  }

  private void add(long sequence, EffectRow row, long op) {
    kept.addLong(sequence);
    loaded++;
    if (op > 0) {
      hold(sequence, row, op);
    }
  }

  /** Keeps a refusal's row in memory until a checkpoint at or above {@code op}. */
  public void hold(long sequence, EffectRow row, long op) {
    held.put(sequence, new Held(row, op));
    memory.add(OpenEffect.bytesOf(row));
  }

  public void onCheckpoint(long op) {
    held.keySet().stream()
        .filter(sequence -> requireNonNull(held.get(sequence)).op() <= op)
        .toList()
        .forEach(this::release);
  }

  private void release(long sequence) {
    memory.add(-OpenEffect.bytesOf(requireNonNull(held.remove(sequence)).row()));
  }

  /** Closes a refusal whose row is in memory. */
  public void discard(long sequence) {
    release(sequence);
    kept.removeLong(sequence);
    loaded--;
    log.entry().close(destinationState.channel().number(), sequence);
    sequences.close(sequence);
    destinationState.updateRefusals(size());
  }
}
