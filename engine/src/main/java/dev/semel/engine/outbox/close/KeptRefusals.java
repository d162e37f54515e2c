package dev.semel.engine.outbox.close;

import dev.semel.base.Interval;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.Sequences;
import dev.semel.engine.outbox.effect.DestinationState;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.ViewContext;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One lane's refused effects that have no outcome handler. The application never hears of them, so
 * the latest keep their rows until an operator discards them. They are not part of the backlog.
 */
public final class KeptRefusals {
  /** An application may ignore refusals on purpose, and must not fill the disk by that. */
  static final int MOST = 1024;

  private static final long LOG_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NavigableMap<Long, EffectRow> rows = new TreeMap<>();
  private final Interval logging = new Interval(LOG_PERIOD_NANOS);
  private final ViewContext view;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final Sequences sequences;

  public KeptRefusals(
      OutboxContext context, DestinationState destinationState, Sequences sequences) {
    this.view = context.view();
    this.log = context.log();
    this.destinationState = destinationState;
    this.sequences = sequences;
  }

  public int size() {
    return rows.size();
  }

  public @Nullable EffectRow get(long sequence) {
    return rows.get(sequence);
  }

  public SortedMap<Long, EffectRow> above(long sequence) {
    return rows.tailMap(sequence, false);
  }

  /** Decides the acknowledgement of an effect that has just been refused. */
  void keep(OpenEffect effect, int status) {
    EffectRow row = effect.row.refused(status);
    log.entry().amend(destinationState.channel().number(), effect.sequence, row);
    view.counters().count(Event.UNHANDLED_REFUSAL);
    if (logging.take(view.ports().nanos())) {
      String what =
          destinationState.record().name() + " refused effect " + effect + " with HTTP " + status;
      view.ports().warn(what + ", and it has no outcome handler", null);
    }
    add(effect.sequence, row);
  }

  /** Takes a refusal whose row is in the log. */
  public void add(long sequence, EffectRow row) {
    rows.put(sequence, row);
    if (rows.size() > MOST) {
      discard(rows.firstKey());
    }
  }

  public void discard(long sequence) {
    rows.remove(sequence);
    log.entry().close(destinationState.channel().number(), sequence);
    sequences.close(sequence);
  }
}
