package dev.semel.host.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.engine.Engine;
import dev.semel.storage.wal.SharedLog;
import dev.semel.vsr.port.ReplicaSettings;

/**
 * A host's sizes and intervals, none of which bears on safety, and its feature level.
 *
 * @param silenceNanos how long a node may miss heartbeats before it counts as down
 * @param checkpointBytes a checkpoint is due after this much log, or after {@code checkpointNanos}.
 *     At three times as much, commands are refused; at four, backups take no more entries.
 * @param spareBytes memory for checkpointed entries, which save a lagging member a snapshot.
 *     Backups may keep a quarter as much again.
 * @param reserveBytes with less disk free than this, beside what the store needs, commands are
 *     refused
 * @param snapshotBytesPerSecond what a node may take in to repair groups. By default the network or
 *     the disk is the limit, since only a few chunks are in flight. Moves get less.
 * @param featureLevel the highest that the node offers. Only the simulator offers another than its
 *     release's.
 */
public record HostSettings(
    ReplicaSettings replica,
    SharedLog.Sizes logSizes,
    long silenceNanos,
    long checkpointNanos,
    long checkpointBytes,
    long spareBytes,
    long reserveBytes,
    int snapshotChunkBytes,
    long snapshotBytesPerSecond,
    int featureLevel,
    CopyRates copyRates) {
  /**
   * The most bytes a second that a node takes in for groups that it joins.
   *
   * @param heal in place of a member that is down
   * @param move in place of one that is up
   */
  public record CopyRates(long heal, long move) {
    public static final CopyRates DEFAULT = new CopyRates(100_000_000, 30_000_000);

    /** Their shares of the default {@code snapshotBytesPerSecond}. */
    public static final CopyRates MOST = new CopyRates(500_000_000, 250_000_000);
  }

  public static final HostSettings DEFAULTS =
      new HostSettings(
          ReplicaSettings.DEFAULTS,
          SharedLog.Sizes.DEFAULT,
          MILLISECONDS.toNanos(300),
          SECONDS.toNanos(4),
          192 << 20,
          640 << 20,
          512 << 20,
          1 << 20,
          1_000_000_000,
          Engine.FEATURE_LEVEL);

  /** With the default rates of copying. */
  public HostSettings(
      ReplicaSettings replica,
      SharedLog.Sizes logSizes,
      long silenceNanos,
      long checkpointNanos,
      long checkpointBytes,
      long spareBytes,
      long reserveBytes,
      int snapshotChunkBytes,
      long snapshotBytesPerSecond,
      int featureLevel) {
    this(
        replica,
        logSizes,
        silenceNanos,
        checkpointNanos,
        checkpointBytes,
        spareBytes,
        reserveBytes,
        snapshotChunkBytes,
        snapshotBytesPerSecond,
        featureLevel,
        CopyRates.DEFAULT);
  }

  /** With these sizes in bytes, which a node derives from its heap. */
  public HostSettings withMemory(long checkpoint, long spare) {
    return with(replica, checkpoint, spare, featureLevel, copyRates);
  }

  public HostSettings withFeatureLevel(int level) {
    return with(replica, checkpointBytes, spareBytes, level, copyRates);
  }

  public HostSettings with(ReplicaSettings other) {
    return with(other, checkpointBytes, spareBytes, featureLevel, copyRates);
  }

  public HostSettings with(CopyRates rates) {
    return with(replica, checkpointBytes, spareBytes, featureLevel, rates);
  }

  private HostSettings with(
      ReplicaSettings ofReplica, long checkpoint, long spare, int level, CopyRates rates) {
    return new HostSettings(
        ofReplica,
        logSizes,
        silenceNanos,
        checkpointNanos,
        checkpoint,
        spare,
        reserveBytes,
        snapshotChunkBytes,
        snapshotBytesPerSecond,
        level,
        rates);
  }
}
