package dev.semel.engine.timer;

import dev.semel.app.Decision.TimerChange;
import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.entry.FullRestart;
import dev.semel.format.timer.StoredTimer;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.Confirmations;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.util.List;

/**
 * Turns what handlers schedule into stored timers, and knows which of those a history that a
 * restore left behind may have fired too. Such a history's own timer is called a <i>twin</i>.
 */
public final class TimerWriter {
  /** Allows for the lost history's clocks, and for its last calls after a seal. */
  private static final long TWINS_MARGIN_MILLIS = 10_000;

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final Outbox outbox;
  private final TimerTable table;
  private final long quota;
  private final FullRestart restart;

  /**
   * A wall time by which the history that the restart may have lost had stopped, once one is known.
   */
  private long restartEndMillis;

  private boolean isRestartEndLogged;

  /** As of the last tick. */
  private long reachedMillis;

  private PinOffsets offsets;
  private PinOffsets loggedOffsets;

  public TimerWriter(
      PrimaryPorts ports,
      Limits limits,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      Outbox outbox,
      TimerTable table) {
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.outbox = outbox;
    this.table = table;
    quota = limits.timerQuota();
    restart = FullRestart.of(log.groupFields());
    ByteReader end = new ByteReader(log.groupFields().bytes(GroupField.RESTART_END));
    isRestartEndLogged = end.hasMore() && end.varint() == restart.op();
    AgreedTime time = ports.agreedTime();
    reachedMillis = time.earliestMillis();
    restartEndMillis = isRestartEndLogged ? end.varint() : noEarlierThanNow(time);
    loggedOffsets = PinOffsets.decode(log.groupFields().bytes(GroupField.PIN_OFFSETS));
    offsets = loggedOffsets;
  }

  /** See {@link AgreedTime#earliestMillis}. It changes only at a tick. */
  public long reachedMillis() {
    return reachedMillis;
  }

  /** See {@link AgreedTime#presentMillis}. */
  public long presentMillis() {
    return ports.presentMillis();
  }

  /** The same, or this node's own time while the clocks disagree. */
  public long roughMillis() {
    long millis = presentMillis();
    return millis == AgreedTime.UNKNOWN ? ports.wallMillis() : millis;
  }

  /** Returns a signal for when a round that begins after this call has shown the clocks. */
  public RowRef whenClocksAreRead() {
    RowRef signal = pending.newSignal();
    Confirmations confirmations = ports.confirmations();
    long nowNanos = ports.nanos();
    // A later task asks, because the caller has yet to wait for the signal.
    ports.execute(() -> raiseOnceConfirmed(confirmations, nowNanos, signal));
    return signal;
  }

  private void raiseOnceConfirmed(Confirmations confirmations, long nanos, RowRef signal) {
    if (confirmations.isConfirmedAfter(
        nanos, () -> raiseOnceConfirmed(confirmations, nanos, signal))) {
      pending.raise(signal);
    }
  }

  /** It is known whenever a timer can fire. */
  private static long noEarlierThanNow(AgreedTime time) {
    return Math.max(time.earliestMillis(), time.latestMillis());
  }

  /**
   * The timers that are due by this wall time may have outlived their pins. It is the present,
   * unless the clocks have been set back; or {@link AgreedTime#UNKNOWN}.
   */
  long unpinnedThroughMillis() {
    long nowMillis = presentMillis();
    return nowMillis == AgreedTime.UNKNOWN
        ? nowMillis
        : Math.max(nowMillis, offsets.unpinnedThrough(clock.millis(), table.waiting().floor()));
  }

  private void noteOffset(long wallMillis) {
    offsets =
        offsets.with(
            wallMillis - clock.millis(),
            table.waiting().size() == 0 ? Long.MAX_VALUE : table.waiting().floor(),
            outbox.watermark().latestPinSeconds());
  }

  /**
   * This needs no feature level, since a member of level 6 stores a field that it does not know.
   */
  private void logOffsets() {
    if (!offsets.equals(loggedOffsets)) {
      loggedOffsets = offsets;
      log.setGroupFields(log.groupFields().with(GroupField.PIN_OFFSETS, offsets.encode()));
    }
  }

  public void tick() {
    AgreedTime time = ports.agreedTime();
    reachedMillis = time.earliestMillis();
    long presentMillis = time.presentMillis(ports.wallMillis());
    if (table.size() > 0 && loggedOffsets.equals(PinOffsets.NONE)) {
      // Timers that a build of level 6 set are taken to have been set by the present clocks.
      if (offsets.equals(PinOffsets.NONE) && presentMillis != AgreedTime.UNKNOWN) {
        noteOffset(presentMillis);
      }
      if (!ports.shortOfRoom()) {
        logOffsets();
      }
    }
    if (restartEndMillis == AgreedTime.UNKNOWN) {
      restartEndMillis = noEarlierThanNow(time);
    } else if (!isRestartEndLogged && restart.op() != 0 && table.size() > 0) {
      isRestartEndLogged = true;
      byte[] end = new ByteWriter().varint(restart.op()).varint(restartEndMillis).toArray();
      log.setGroupFields(log.groupFields().with(GroupField.RESTART_END, end));
    }
    // An operator releases a restored cluster's destinations only once the old one has stopped.
    if (twinsEndMillis() == Long.MAX_VALUE
        && presentMillis != AgreedTime.UNKNOWN
        && outbox.report().stream().allMatch(destination -> destination.hold() == null)) {
      log.setGroupFields(
          log.groupFields().with(GroupField.TWINS_END, presentMillis + TWINS_MARGIN_MILLIS));
    }
  }

  /** Whether these changes add to the group's timers, and take them past the quota. */
  public boolean exceedsQuota(List<TimerChange<RowRef>> changes) {
    if (table.size() + changes.size() <= quota) {
      return false;
    }
    int added = 0;
    for (TimerChange<RowRef> change : changes) {
      added += (change.schedules() ? 1 : 0) - (pending.read(change.row()) == null ? 0 : 1);
    }
    return added > 0 && table.size() + added > quota;
  }

  public void unschedule(TimerChange<RowRef> change) {
    table.set(change.row(), 0, null);
  }

  /**
   * Adds a timer to the open entry.
   *
   * @param dueMillis after {@link #reachedMillis}
   * @param twinRunMillis the earliest wall time at which a lost history can have made the run that
   *     schedules it, or 0 if none can have
   * @param restartRunMillis the same, for a history that was lost when every member restarted
   * @param forked whether the chain of that run is forked
   * @param timing its {@link StoredTimer.Field#BY_TIMING} and {@link
   *     StoredTimer.Field#DOUBTED_WAIT}
   */
  public void schedule(
      TimerChange<RowRef> change,
      long dueMillis,
      long root,
      KeptNames kept,
      long twinRunMillis,
      long restartRunMillis,
      boolean forked,
      Fields<StoredTimer.Field> timing) {
    Fields<StoredTimer.Field> fields = timing.with(StoredTimer.Field.KEPT, kept.encode());
    if (!outbox.doubts().all().isEmpty()) {
      fields = fields.with(StoredTimer.Field.RESTORES, outbox.doubts().all().size());
    }
    if (twinRunMillis != 0) {
      fields =
          fields
              .with(StoredTimer.Field.TWIN_MILLIS, earliestDue(dueMillis, twinRunMillis))
              .with(StoredTimer.Field.FORKED, forked ? 1 : 0);
    }
    if (restartRunMillis != 0) {
      fields =
          fields.with(StoredTimer.Field.RESTART_MILLIS, earliestDue(dueMillis, restartRunMillis));
    }
    if (reachedMillis != AgreedTime.UNKNOWN) { // Otherwise it has no pins.
      noteOffset(reachedMillis);
      logOffsets();
    }
    table.set(
        change.row(), dueMillis, new StoredTimer(change.command(), change.input(), root, fields));
  }

  /** The earliest wall time at which a twin of this timer can have fired, or 0 if none can have. */
  public long twinMillis(StoredTimer timer, long indexMillis) {
    long millis = timer.fields().number(StoredTimer.Field.TWIN_MILLIS);
    long restores = timer.fields().number(StoredTimer.Field.RESTORES);
    if (restores < outbox.doubts().all().size()) {
      millis = millis == 0 ? timer.dueMillis(indexMillis) : millis;
      millis = Math.max(1, millis - outbox.doubts().overlapMillis(restores));
    }
    return millis != 0 && millis <= twinsEndMillis() ? millis : 0;
  }

  /** The same, for a history that was lost when every member restarted. */
  public long restartMillis(StoredTimer timer, long indexMillis) {
    long millis = timer.fields().number(StoredTimer.Field.RESTART_MILLIS);
    millis = millis == 0 ? timer.dueMillis(indexMillis) : millis;
    return restart.op() != 0 && millis <= restartEndMillis ? millis : 0;
  }

  public FullRestart restart() {
    return restart;
  }

  /** A twin that was scheduled from this time on had either the same due time or the same delay. */
  private long earliestDue(long dueMillis, long runMillis) {
    long delayMillis = Math.max(0, dueMillis - Math.max(presentMillis(), ports.wallMillis()));
    return Math.min(dueMillis, runMillis + delayMillis);
  }

  private long twinsEndMillis() {
    return log.groupFields().number(GroupField.TWINS_END);
  }
}
