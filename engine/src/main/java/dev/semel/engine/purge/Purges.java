package dev.semel.engine.purge;

import static java.util.Objects.requireNonNull;

import dev.semel.app.Decision;
import dev.semel.app.Decision.TimerChange;
import dev.semel.app.Decision.Touched;
import dev.semel.engine.message.GroupMessages;
import dev.semel.engine.message.OrphanPass;
import dev.semel.engine.timer.TimerTable;
import dev.semel.format.AppKey;
import dev.semel.format.GroupField;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.EffectRow;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.withdraw.EffectPass;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's purges. One row commits with the handler's decision, and from then on hides the key's
 * other rows and keeps its handlers from writing. Once a checkpoint has stored all of those rows,
 * or is overdue while a handler waits, a <i>sweep</i> lists and removes them. A <i>pass</i> then
 * marks the key's earlier calls and messages as orphans, in their own rows, and the purge's row
 * goes. So a purge never waits for an effect.
 */
public final class Purges {
  /** No more are taken while this many have a row, since a new primary must load them all. */
  private static final int MOST_PURGES = 10_000;

  private static final int SWEEPS_AT_ONCE = 8;

  /** Checkpoints usually come sooner. A sweep with none must search all the unstored rows. */
  private static final long CHECKPOINT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Pass(EffectPass calls, OrphanPass messages, Runnable onEnded) {}

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final Outbox outbox;
  private final TimerTable timers;
  private final UnaryOperator<byte[]> blankAnswer;
  private final ForgottenPurges forgotten;
  private final GroupMessages messages;

  /** By the key's prefix. */
  private final Map<RowKey, Purge> latest = new HashMap<>();

  /** By the purge's ID. */
  private final Map<Long, RowRef> signals = new HashMap<>();

  private final ArrayDeque<Sweep> unstarted = new ArrayDeque<>();
  private final List<Sweep> started = new ArrayList<>();

  /** By ID, those that wait for the next pass, and those whose rows only remain to be deleted. */
  private final TreeMap<Long, Purge> swept = new TreeMap<>();

  private final TreeMap<Long, Purge> passed = new TreeMap<>();

  /** Those whose pass skipped a mark. They get another once the disks have room to spare. */
  private final Map<Long, Purge> postponed = new HashMap<>();

  private @Nullable Pass pass;
  private boolean passHasSkipped;
  private long checkpointOp;

  /** {@link GroupField#LAST_ERASURE} as of the last tick; or 0. */
  private long lastSeconds;

  private long nextAgeSeconds = 1;

  public Purges(
      Rows rows,
      PrimaryPorts ports,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      Outbox outbox,
      TimerTable timers,
      UnaryOperator<byte[]> blankAnswer,
      ForgottenPurges forgotten,
      GroupMessages messages,
      List<Row> inherited) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.outbox = outbox;
    this.timers = timers;
    this.blankAnswer = blankAnswer;
    this.forgotten = forgotten;
    this.messages = messages;
    inherited.forEach(row -> keep(Purge.decode(row)));
  }

  public @Nullable Purge of(AppKey appKey) {
    return latest.isEmpty() ? null : latest.get(new RowKey(appKey.prefix()));
  }

  /** Whether a call or a message is from before a purge of its key, marked or not. */
  public boolean orphans(EffectRow row) {
    Purge purge = of(row.appKey());
    return row.isOrphan() || (purge != null && purge.orphans(row));
  }

  /** Whether a timer counts as removed, although it may still be there. */
  public boolean hidesTimer(AppKey appKey, String name) {
    Purge purge = of(appKey);
    return purge != null && purge.hides(TimerTable.rowKey(appKey, name));
  }

  /** Why no key can be purged now, or null. */
  public @Nullable String whyNot() {
    return latest.size() >= MOST_PURGES || outbox.cancellations().isFull()
        ? "too many purges of this group wait for the disk"
        : null;
  }

  /** Adds a purge to the open entry, which it never ends. The key's last one must be swept. */
  public Purge add(AppKey appKey, Decision<RowRef> decision, @Nullable RowRef answerRow) {
    Set<RowKey> kept = new LinkedHashSet<>();
    Stream.of(
            decision.records().stream().filter(Touched::hasValue).map(Touched::row),
            decision.timers().stream().map(TimerChange::row),
            Stream.ofNullable(answerRow))
        .flatMap(own -> own)
        .forEach(row -> kept.add(new RowKey(row.key)));
    Purge purge = new Purge(appKey, clock.nextCommandId(), kept, false);
    log.entry().useCommandId(purge.id());
    store(purge);
    outbox.cancellations().add(EffectName.ofWholeKey(appKey));
    return purge;
  }

  /** The {@linkplain PendingState#newSignal signal} that an unswept purge has been swept. */
  public RowRef whenSwept(Purge purge) {
    return signals.computeIfAbsent(purge.id(), _ -> pending.newSignal());
  }

  /**
   * The archive replaces a group's checkpoint only after a decision. So that it gets one from which
   * the stores have erased, an empty decision follows each time that the last purge's age doubles.
   */
  public void tick() {
    advance();
    long requestedSeconds = log.groupFields().number(GroupField.LAST_ERASURE);
    if (requestedSeconds != lastSeconds) {
      lastSeconds = requestedSeconds;
      nextAgeSeconds = 1;
    }
    if (lastSeconds != 0 && clock.seconds() - lastSeconds >= nextAgeSeconds) {
      nextAgeSeconds = 2 * (clock.seconds() - lastSeconds);
      log.entry();
    }
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
    forgotten.onCheckpoint(op);
    advance();
  }

  /** Goes on as far as the log has room. Call it only between two decisions. */
  private void advance() {
    if ((latest.isEmpty() && !forgotten.awaitsPass() && pass == null) || log.isStopped()) {
      return;
    }
    do {
      while (!unstarted.isEmpty() && unstarted.element().mayStart()) {
        started.add(unstarted.remove());
      }
    } while (started.removeIf(Sweep::advance));
    advancePass();
    while (!passed.isEmpty() && log.hasRoomForFreeing()) {
      Purge purge = passed.pollFirstEntry().getValue();
      latest.remove(new RowKey(purge.appKey().prefix()));
      log.entry().delete(purge.rowKey(), Row.PERMANENT);
      requestErasure(purge.appKey());
    }
  }

  private void advancePass() {
    if (log.hasRoomToSpare()) {
      swept.putAll(postponed);
      postponed.clear();
    }
    if (pass == null && !swept.isEmpty()) {
      Map<RowKey, Purge> byKey = new HashMap<>();
      List<Purge> purges = List.copyOf(swept.values());
      purges.forEach(purge -> byKey.put(new RowKey(purge.appKey().prefix()), purge));
      swept.clear();
      startPass(orphanedBy(byKey), () -> purges.forEach(this::onPassed));
    } else if (pass == null && forgotten.awaitsPass() && log.hasRoomToSpare()) {
      Map<RowKey, Purge> byKey = forgotten.takeForPass();
      startPass(
          orphanedBy(byKey).and(EffectRow::isKeptRefusal),
          () -> forgotten.onPassed(byKey, passHasSkipped));
    }
    if (pass != null && pass.calls.advance() && pass.messages.advance()) {
      pass.onEnded.run();
      pass = null;
    }
  }

  private static Predicate<EffectRow> orphanedBy(Map<RowKey, Purge> byKey) {
    return row -> {
      Purge purge = byKey.get(new RowKey(row.appKey().prefix()));
      return purge != null && purge.orphans(row);
    };
  }

  private void startPass(Predicate<EffectRow> isPurged, Runnable onEnded) {
    passHasSkipped = false;
    pass =
        new Pass(
            outbox.orphanAll(isPurged, this::mayCopy, this::advance),
            messages.orphanAll(isPurged, this::mayCopy, this::advance),
            onEnded);
  }

  private void onPassed(Purge purge) {
    if (requireNonNull(of(purge.appKey())).id() == purge.id()) {
      (passHasSkipped ? postponed : passed).put(purge.id(), purge);
    }
  }

  /**
   * A mark that copies its row must leave the disk's reserve, and the purge's row stands for it
   * meanwhile. The pass skips it and goes on, since later marks may be what frees the disk.
   */
  private boolean mayCopy() {
    boolean hasRoom = log.hasRoomToSpare();
    passHasSkipped |= !hasRoom;
    return hasRoom;
  }

  private void store(Purge purge) {
    log.entry().put(purge.rowKey(), purge.encode(), Row.PERMANENT, Row.PERMANENT);
    keep(purge);
  }

  private void keep(Purge purge) {
    Purge earlier = latest.put(new RowKey(purge.appKey().prefix()), purge);
    if (earlier != null) {
      swept.remove(earlier.id());
      passed.remove(earlier.id());
      postponed.remove(earlier.id());
    }
    if (purge.isSwept()) {
      swept.put(purge.id(), purge);
    } else {
      unstarted.add(new Sweep(purge, log.tipOp()));
    }
  }

  private void requestErasure(AppKey appKey) {
    log.requestErasure(appKey.firstRecordKey());
    log.requestErasure(appKey.idempotencyRecord(""));
    log.sealIfFull();
  }

  private void list(KeyRows kind, AppKey appKey, byte @Nullable [] cursor, Consumer<KeyPage> then) {
    ports.background(() -> kind.page(rows, appKey, cursor), then);
  }

  private void removeLoaded(KeyRows kind, RowRef ref) {
    byte[] value = pending.read(ref);
    byte[] next = value != null && kind == KeyRows.ANSWERS ? blankAnswer.apply(value) : null;
    if (kind == KeyRows.TIMERS) {
      timers.set(ref, 0, null);
    } else if (!Arrays.equals(value, next)) { // Otherwise the list could chase its own writes.
      pending.write(ref, next, ref.bucket());
    }
    log.sealIfFull();
  }

  /** A later primary starts it afresh, which is safe since nothing else writes to the key. */
  private final class Sweep {
    /** The store has all of the key's rows once it has reached this op. */
    private final long op;

    private final long beganNanos = ports.nanos();
    private final Purge purge;

    /** These come first, or a checkpoint could move a row to a kind that has been listed. */
    private final ArrayDeque<KeyRows> unstoredKinds = new ArrayDeque<>(KeyRows.UNSTORED);

    private final ArrayDeque<KeyRows> kinds = new ArrayDeque<>(KeyRows.ALL);
    private final ArrayDeque<byte[]> found = new ArrayDeque<>(0);
    private KeyRows foundKind = KeyRows.TIMERS;
    private byte @Nullable [] cursor;
    private int readsUnderWay;

    Sweep(Purge purge, long op) {
      this.purge = purge;
      this.op = op;
    }

    boolean mayStart() {
      return op <= checkpointOp
          ? started.size() < SWEEPS_AT_ONCE
          : started.isEmpty()
              && !signals.isEmpty()
              && ports.nanos() - beganNanos >= CHECKPOINT_WAIT_NANOS;
    }

    /** Takes its next steps, and returns whether it has ended. */
    boolean advance() {
      while (!found.isEmpty() && log.hasRoomForFreeing()) {
        remove(found.remove());
      }
      if (!found.isEmpty() || readsUnderWay > 0 || !log.hasRoomForFreeing()) {
        return false;
      } else if (op > checkpointOp && !unstoredKinds.isEmpty()) {
        readsUnderWay++;
        KeyRows kind = unstoredKinds.remove();
        pending.listings().unstored(kind.prefix(purge.appKey()), keys -> onFound(kind, keys));
        return false;
      } else if (!kinds.isEmpty()) {
        readsUnderWay++;
        list(kinds.element(), purge.appKey(), cursor, this::onListed);
        return false;
      }
      store(purge.swept());
      requestErasure(purge.appKey());
      RowRef signal = signals.remove(purge.id());
      if (signal != null) {
        pending.raise(signal);
      }
      return true;
    }

    private void onListed(KeyPage page) {
      cursor = page.next();
      onFound(cursor == null ? kinds.remove() : kinds.element(), page.keys());
    }

    /** A count of calls stays, since a call that lost it could get an earlier one's key. */
    private void onFound(KeyRows kind, List<byte[]> keys) {
      readsUnderWay--;
      foundKind = kind;
      for (byte[] key : keys) {
        if (purge.hides(key)
            && !(foundKind == KeyRows.EXPIRING_RECORDS && purge.appKey().isCallCount(key))) {
          found.add(key);
        }
      }
      Purges.this.advance();
    }

    private void remove(byte[] key) {
      RowRef ref = pending.findOrFetch(key);
      if (!ref.isLoaded()) {
        readsUnderWay++;
        pending.whenLoaded(ref, List.of(), () -> onLoaded(key), null);
        return;
      }
      removeLoaded(foundKind, ref);
    }

    private void onLoaded(byte[] key) {
      readsUnderWay--;
      found.addFirst(key);
      Purges.this.advance();
    }
  }
}
