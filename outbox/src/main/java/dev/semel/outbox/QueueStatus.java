package dev.semel.outbox;

import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold.Scope;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.StoredEffect;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.DestinationState.ControlCall;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.Stage;
import dev.semel.outbox.schedule.EffectReader;
import dev.semel.outbox.schedule.EffectReader.Selection;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.schedule.StoredEffects;
import dev.semel.outbox.schedule.StoredEffects.Place;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.state.GroupClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What operators are told about one destination queue. It changes nothing. */
public final class QueueStatus {
  private final PrimaryPorts ports;
  private final GroupClock clock;
  private final boolean undeclared;
  private final Sequences sequences;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final EffectReader reader;
  private final StoredEffects stored;
  private final ProgressLog progress;

  private final @Nullable FencedProtocol fence;
  private final Dispatcher dispatcher;
  private final EffectReports reports;

  QueueStatus(ViewParts view, QueueWiring parts, EffectReports reports) {
    this.ports = view.ports();
    this.clock = view.clock();
    this.undeclared = parts.undeclared;
    this.sequences = parts.sequences;
    this.destinationState = parts.destinationState;
    this.table = parts.table;
    this.reader = parts.reader;
    this.stored = parts.stored;
    this.progress = parts.progress;
    this.fence = parts.fence;
    this.dispatcher = parts.dispatcher;
    this.reports = reports;
  }

  /**
   * Looks at memory now, and returns the background task that adds what is only in the store. The
   * first {@code limit} effects above a sequence are among its results.
   */
  public Supplier<List<ListedEffect>> search(long above, EffectFilter filter, int limit) {
    boolean all = !filter.stuckOnly() || undeclared;
    boolean bodies = filter.withBodies();
    String why = whyWaiting();
    List<ListedEffect> found = new ArrayList<>();
    table
        .effects(slot -> all && slot.sequence() > above && filter.admits(slot.row()))
        .filter(it -> it.sequence > above && filter.admits(it.row()) && (all || isStuck(it)))
        .limit(limit)
        .forEach(effect -> found.add(reports.list(effect, why, bodies)));
    List<Supplier<List<ListedEffect>>> reads = new ArrayList<>();
    for (Place place : List.of(Place.SET_ASIDE, Place.REFUSED, Place.INDEXED_EARLIER)) {
      Supplier<List<StoredEffect>> stuck = read(place, above, filter, limit);
      reads.add(reports.describing(stuck, true, State.BACKING_OFF, Scheduler.WHY_SPILLED, bodies));
    }
    if (all) {
      Supplier<List<StoredEffect>> backlog = read(Place.BACKLOG, above, filter, limit);
      reads.add(reports.describing(backlog, false, State.WAITING, why, bodies));
    }
    Selection selection =
        (sequence, row) -> all || isStuck(row) ? filter.select(sequence, row) : null;
    Supplier<List<StoredEffect>> unread = stored.unreadAbove(above, limit, selection);
    reads.add(reports.describing(unread, true, State.WAITING, why, bodies));
    return () -> {
      reads.forEach(read -> found.addAll(read.get()));
      return found;
    };
  }

  /** Nothing indexes effects by key, so a search for one key's reads them all. */
  private Supplier<List<StoredEffect>> read(
      Place place, long above, EffectFilter filter, int limit) {
    long[] sequences = stored.above(place, above, filter.key() == null ? limit : Integer.MAX_VALUE);
    AtomicInteger left = new AtomicInteger(limit);
    Selection first =
        (sequence, row) ->
            filter.admits(row) && left.getAndDecrement() > 0 ? filter.select(sequence, row) : null;
    Supplier<EffectReader.Found> read = reader.get(sequences, Long.MAX_VALUE, first);
    return () -> read.get().effects();
  }

  private static boolean isStuck(EffectRow row) {
    return row.progress() instanceof EffectProgress.Unknown
        || row.progress() instanceof EffectProgress.Answered;
  }

  private static boolean isStuck(OpenEffect effect) {
    return effect.stage() == Stage.PARKED || effect.isAnswered() || !effect.detail().isEmpty();
  }

  /** Why its effects that wait for a call are not being sent. */
  String whyWaiting() {
    DestinationRecord record = destinationState.record();
    if (undeclared) {
      return "this node declares no destination of this name and kind";
    } else if (record.halted()) {
      return "the destination is halted: " + record.alarm();
    } else if (record.holds().whyHeld() != null && record.holds().stop(Scope.EFFECTS)) {
      return "the destination is held: " + record.holds().whyHeld();
    } else if (record.paused()) {
      return "the destination is paused";
    } else if (!destinationState.allows(ControlCall.FENCE, ports.nanos())
        || !destinationState.allows(ControlCall.TAKEN, ports.nanos())) {
      return "the receiver has asked for a wait with Retry-After: " + destinationState.lastError();
    } else if (fence != null && !fence.isConfirmed()) {
      return "the destination has not confirmed the fence: " + destinationState.lastError();
    } else if (destinationState.address().whyOpen() != null) {
      return "the breaker is open: " + destinationState.address().whyOpen();
    } else if (destinationState.isUnreachable()) {
      return "calls to the destination fail: " + destinationState.lastError();
    }
    return "it waits its turn";
  }

  DestinationReport report(long inheritedOpen) {
    DestinationRecord record = destinationState.record();
    DestinationChannel channel = destinationState.channel();
    long open = sequences.open() - progress.pendingOutcomes() - progress.refusals();
    boolean failing = destinationState.isUnreachable();
    boolean tooMany = destinationState.address().saysTooManyCalls();
    return new DestinationReport(
        record.name(),
        channel.number(),
        record.kind(),
        open,
        dispatcher.inFlight(),
        progress.unknown(),
        Math.toIntExact(progress.refusals()),
        Math.min(open, inheritedOpen - progress.inheritedPendingOutcomes()),
        sequences.open() == 0
            ? 0
            : Math.max(
                0, clock.seconds() - Math.min(table.oldestSeconds(), stored.oldestSeconds())),
        fence != null && fence.isConfirmed() ? channel.view() : -1,
        record.paused(),
        undeclared ? open > 0 : failing && !tooMany,
        failing && tooMany,
        record.halted() ? record.alarm() : null,
        record.holds().whyHeld(),
        destinationState.address().whyOpen(),
        undeclared && open > 0,
        fence != null && fence.isOutdated(),
        destinationState.lastError());
  }
}
