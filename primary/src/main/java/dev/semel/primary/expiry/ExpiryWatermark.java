package dev.semel.primary.expiry;

import dev.semel.format.CommandId;
import dev.semel.format.GroupField;
import dev.semel.primary.expiry.Waiting.Chain;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far the expiry watermark may advance. Records whose buckets are at or below the
 * watermark have expired.
 *
 * <p>A chain of runs that waits keeps the records that it has used. Each of those lies in a bucket
 * after the time of the chain's command, so the watermark stops at the oldest such time, and as a
 * rule nothing is copied. Once it has lagged for too long, a {@link Renewal} lets it move on.
 */
public final class ExpiryWatermark {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONGEST_HOLD_SECONDS = TimeUnit.HOURS.toSeconds(1);

  /** The longest hold while outcomes wait for room on the disks, which only expiry can make. */
  private static final long HOLD_WITHOUT_ROOM_SECONDS = 60;

  /**
   * The hold lasts at least a second for this many chains. That bounds the mean cost of renewals,
   * and leaves a backlog to its drain, which lets the same records expire with no copy.
   */
  private static final long CHAINS_PER_HELD_SECOND = 32;

  /** A watermark that lags less than this leaves few enough buckets alive as they are. */
  private static final long LEAST_ROUNDED_LAG_SECONDS = 16;

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final long retentionSeconds;

  private final HandOvers handOvers = new HandOvers();
  private final List<Waiting> waiting = new ArrayList<>();
  private @Nullable Renewal renewal;
  private long latestPinSeconds;
  private long checkpointOp;
  private long dueNanos;

  public ExpiryWatermark(
      Rows rows,
      PrimaryPorts ports,
      Limits limits,
      DecisionLog log,
      GroupClock clock,
      PendingState pending) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    retentionSeconds = limits.idempotencyRetention().toSeconds();
    // Inherited chains hold the watermark where it is. Any of them may keep another's records, and
    // below feature level 6 their own were only sure to lie beyond it.
    handOvers.add(0, CommandId.seconds(clock.lastCommandId()));
    dueNanos = ports.nanos();
    latestPinSeconds = log.groupFields().number(GroupField.LATEST_PIN);
    clock.startLifetimesAt(log.groupFields().number(GroupField.LIFETIMES_START));
  }

  /** Call it before the first tick. */
  public void add(Waiting kind) {
    waiting.add(kind);
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
  }

  /**
   * How far the watermark may move with no regard for what a command's chain begins to keep now.
   */
  public long reachSeconds(long commandId) {
    long allowed = Math.max(CommandId.seconds(commandId), clock.nextWatermarkSeconds());
    return renewal == null ? allowed : Math.max(allowed, renewal.goalSeconds);
  }

  /** The bucket for a record that is kept past that second, and past its lifetime. */
  public long bucketAfter(long seconds) {
    return Math.max(seconds, Math.max(clock.seconds(), clock.earliestStartSeconds())) + 1;
  }

  /** For a row that need only outlast its chain. It shares a bucket that entries have anyway. */
  public long bucketOfRetention() {
    return clock.bucketFor(Duration.ofSeconds(retentionSeconds));
  }

  /**
   * Moves the records that would expire by a second into a later bucket. A handler may read far
   * more than an entry holds, so this fills as many as it needs.
   */
  public void extend(Collection<RowRef> records, long throughSeconds, long bucket) {
    // All are read before the first is written, since a seal may move the watermark.
    Map<RowRef, byte[]> due = new LinkedHashMap<>();
    for (RowRef ref : records) {
      byte[] value = Row.expiresBy(ref.bucket(), throughSeconds) ? pending.read(ref) : null;
      if (value != null) {
        due.put(ref, value);
      }
    }
    due.forEach(
        (ref, value) -> {
          pending.write(ref, value, bucket);
          log.sealIfFull();
        });
  }

  /** A write into this bucket or a later one need not look for its record's pin. */
  public long latestPinSeconds() {
    return latestPinSeconds;
  }

  public void onPinned(long bucket) {
    if (bucket > latestPinSeconds) {
      latestPinSeconds = bucket;
      log.setGroupFields(log.groupFields().with(GroupField.LATEST_PIN, bucket));
    }
  }

  /** Call it when an outcome handler makes its chain wait again. */
  public void onContinued(Chain chain) {
    if (renewal != null) {
      renewal.onContinued(chain);
      if (renewal.isOverrun()) {
        dropRenewal();
      }
    }
  }

  /** Call it when an outcome handler may leave an effect for another chain to emit. */
  public void onStored(long commandId) {
    handOvers.add(
        CommandId.seconds(commandId),
        Math.max(clock.seconds(), CommandId.seconds(clock.lastCommandId())));
  }

  public boolean needsPromptTicks() {
    return renewal != null && renewal.hasWork(checkpointOp);
  }

  public void tick(long nowNanos) {
    if (renewal != null && renewal.advance(checkpointOp)) {
      log.entry();
      clock.allowWatermark(renewal.goalSeconds);
      clock.advanceWatermark();
      renewal = null;
    }
    if (nowNanos - dueNanos >= 0) {
      dueNanos = nowNanos + PERIOD_NANOS;
      followOldestChain();
    }
  }

  private void followOldestChain() {
    long oldest = waiting.stream().mapToLong(Waiting::oldestSeconds).min().orElseThrow();
    clock.allowWatermark(handOvers.limit(oldest, clock.nextWatermarkSeconds()));
    if (renewal != null && renewal.goalSeconds <= clock.nextWatermarkSeconds()) {
      dropRenewal();
    }
    long now = clock.seconds();
    long lagSeconds = now - clock.nextWatermarkSeconds();
    roundUpLifetimes(now, Math.min(lagSeconds, LONGEST_HOLD_SECONDS));
    if (renewal == null && lagSeconds > holdSeconds()) {
      renewal = new Renewal(rows, ports, log, pending, waiting, now, bucketAfter(now));
    }
  }

  private void dropRenewal() {
    if (renewal != null) {
      renewal.abandon();
      renewal = null;
    }
  }

  /**
   * While the watermark lags, short lifetimes would fill ever more buckets. So all that start
   * within a quarter to a half of the lag are counted from the same second. Later primaries must
   * honour that, or a record could go before one that was written earlier. With a full disk,
   * backups may refuse an entry that writes anything.
   */
  private void roundUpLifetimes(long nowSeconds, long lagSeconds) {
    if (lagSeconds >= LEAST_ROUNDED_LAG_SECONDS
        && nowSeconds >= clock.earliestStartSeconds()
        && ports.diskRoom().forFreeing() > 0) {
      long start = nowSeconds + Long.highestOneBit(lagSeconds / 2);
      clock.startLifetimesAt(start);
      log.setGroupFields(log.groupFields().with(GroupField.LIFETIMES_START, start));
    }
  }

  private long holdSeconds() {
    long chains = waiting.stream().mapToLong(Waiting::count).sum();
    return ports.diskRoom().forOutcomes() > 0
        ? Math.clamp(
            Math.max(retentionSeconds, chains / CHAINS_PER_HELD_SECOND), 1, LONGEST_HOLD_SECONDS)
        : Math.clamp(retentionSeconds, 1, HOLD_WITHOUT_ROOM_SECONDS);
  }
}
