package dev.semel.vsr.commit;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.message.Message.PrepareNack;
import dev.semel.vsr.message.Message.PrepareOk;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import java.util.List;

/** A primary's stream of entries to one backup, and what that backup has confirmed. */
final class BackupProgress {
  /**
   * How much a lagging backup gains in one flush. A whole window for each of a loop's groups at
   * once would make that turn last a tenth of a second.
   */
  private static final int CATCH_UP_BYTES = 16 << 10;

  /** It also gets so many times what is new, or the busiest group would be the last to catch up. */
  private static final int CATCH_UP_SPEED = 3;

  private final ReplicaState state;
  private final Member backup;

  /** The backup durably holds the primary's log up to here. */
  private long acknowledgedOp;

  /**
   * The log's base op when this object was made. A backup that has not answered yet may need every
   * entry after it.
   */
  private final long firstOp;

  private long echoedRound;

  // The latest round whose echo brought a clock, and that clock.
  private long timedRound;
  private long timedMillis;

  private long heardNanos;
  private boolean answered;

  /**
   * Whether the backup knows that the primary sleeps, so that its node's heartbeats speak for it.
   */
  private boolean asleep;

  /** When the backup last took an entry, or had none that it could be expected to take. */
  private long progressNanos;

  private long sentOp;
  private long sentRound;
  private long sentCommit;

  /** The end of the log at the last flush. */
  private long flushedOp;

  /**
   * The op at which sending last resumed. Only unacknowledged entries above it count toward the
   * send window.
   */
  private long resumedOp;

  /**
   * The round in which sending last resumed. A nack from an earlier round is about prepares from
   * before that, and is ignored.
   */
  private long resumedRound;

  /**
   * Whether the backup needs entries that are no longer in memory. If so, it gets only heartbeats
   * until it has installed a snapshot.
   */
  private boolean outOfReach;

  /** Starts on the guess that the backup's log ends at {@code op}. */
  BackupProgress(ReplicaState state, Member backup, long op) {
    this.state = state;
    this.backup = backup;
    firstOp = state.log.baseOp();
    heardNanos = state.now();
    progressNanos = heardNanos;
    flushedOp = op;
    resume(op);
  }

  Member backup() {
    return backup;
  }

  long acknowledgedOp() {
    return acknowledgedOp;
  }

  long echoedRound() {
    return echoedRound;
  }

  long clockSince(long round) {
    return timedRound >= round ? timedMillis : PrepareOk.NO_CLOCK;
  }

  long heardNanos() {
    return asleep && looksUp() ? state.now() : heardNanos;
  }

  boolean wasHeardWithin(long nanos) {
    return state.now() - heardNanos() < nanos;
  }

  void sleepIfEchoed(long round) {
    asleep = echoedRound == round;
  }

  /** False for a backup that is back after an absence, in which it may have left the view. */
  boolean maySleepOn() {
    asleep &= looksUp();
    return asleep || !looksUp();
  }

  void wake() {
    heardNanos = heardNanos();
    progressNanos = state.now();
    asleep = false;
  }

  private boolean looksUp() {
    return state.looksAtLeast(Health.SLOW_DISK, backup);
  }

  /** The backup may still need the entries after this op. */
  long neededOp() {
    return Math.max(firstOp, acknowledgedOp);
  }

  /**
   * Whether the backup has answered the round, holds the log, and was told that the view's first
   * entry committed. It has no urgent use for later commits, so they wait for the next prepare.
   */
  boolean isInStep(long round, long viewStartOp) {
    return echoedRound == round
        && acknowledgedOp == state.log.lastOp()
        && sentCommit >= viewStartOp;
  }

  boolean isOutOfReach() {
    return outOfReach;
  }

  /**
   * Whether some entries have not been sent yet. After a flush, that means that the backup lags,
   * and gets more with its next acknowledgement.
   */
  boolean hasUnsent() {
    return !outOfReach && sentOp < state.log.lastOp();
  }

  /**
   * Whether entries have long failed to reach a backup that could take them, as when only small
   * packets pass. To be called at each tick.
   */
  boolean isStalled() {
    // A replica that is recovering answers no prepare, and its node says that it cannot lead.
    Health least =
        wasHeardWithin(ReplicaTimeouts.SILENCE_NANOS) ? Health.CANNOT_LEAD : Health.HEALTHY;
    if (outOfReach
        || acknowledgedOp >= state.log.lastOp()
        || !state.looksAtLeast(least, backup)
        || state.host.isShortOfRoom(backup)) {
      progressNanos = state.now();
    }
    return state.now() - progressNanos > ReplicaTimeouts.STALL_NANOS;
  }

  /** Whether the backup has shown that it is in this view. */
  boolean hasAnswered() {
    return answered;
  }

  void onPrepareOk(PrepareOk ok) {
    answered = true;
    heardNanos = state.now();
    progressNanos = ok.op() > acknowledgedOp ? heardNanos : progressNanos;
    acknowledgedOp = Math.max(acknowledgedOp, ok.op());
    echoedRound = Math.max(echoedRound, ok.round());
    if (ok.wallMillis() != PrepareOk.NO_CLOCK && ok.round() > timedRound) {
      timedRound = ok.round();
      timedMillis = ok.wallMillis();
    }
    if (outOfReach && state.log.canServeAfter(acknowledgedOp)) {
      resume(acknowledgedOp);
    }
  }

  /** Returns whether the stream was rewound, in which case it goes on in {@code nextRound}. */
  boolean onNack(PrepareNack nack, long nextRound) {
    answered = true;
    if (nack.round() < resumedRound) {
      return false;
    }
    long commonOp = state.log.commonOp(nack.end());
    outOfReach = !state.log.canServeAfter(commonOp);
    if (outOfReach) {
      return false;
    }
    resume(commonOp);
    resumedRound = nextRound;
    return true;
  }

  /** A backup that is {@code awaited}, since nothing commits without it, gains a whole message. */
  void flush(long round, boolean awaited) {
    ReplicaLog log = state.log;
    outOfReach |= !log.canServeAfter(sentOp);
    int gainBytes = Math.max(CATCH_UP_BYTES, awaited ? state.settings.messageBytes() : 0);
    long leftBytes = gainBytes + CATCH_UP_SPEED * log.bytesAfter(Math.max(flushedOp, log.baseOp()));
    flushedOp = log.lastOp();
    while (hasUnsent() && leftBytes > 0 && hasRoomInWindow()) {
      int mostBytes = (int) Math.min(leftBytes, state.settings.messageBytes());
      List<Entry> entries = log.batch(sentOp, log.lastOp(), mostBytes);
      leftBytes -= log.bytesThrough(sentOp + entries.size()) - log.bytesThrough(sentOp);
      send(sentOp, entries, round);
      sentOp += entries.size();
    }
    if (round > sentRound) {
      send(outOfReach ? log.lastOp() : sentOp, List.of(), round);
    }
  }

  /**
   * All groups together may queue only one window for a node. The log holds their entries anyway,
   * and a copy of each group's window would stall the loop that has to find the memory for it.
   */
  private boolean hasRoomInWindow() {
    return Math.max(bytesInFlight(), state.host.queuedBytesFor(backup))
        < state.settings.windowBytes();
  }

  private long bytesInFlight() {
    return state.log.bytesThrough(sentOp)
        - state.log.bytesThrough(Math.max(acknowledgedOp, resumedOp));
  }

  private void send(long previousOp, List<Entry> entries, long round) {
    ReplicaLog log = state.log;
    sentRound = round;
    sentCommit = log.commit();
    state.host.send(
        backup,
        new Prepare(
            state.view(),
            previousOp,
            log.viewAt(previousOp),
            log.hashAt(previousOp),
            entries,
            log.commit(),
            round));
  }

  private void resume(long op) {
    outOfReach = false;
    sentOp = op;
    resumedOp = op;
  }
}
