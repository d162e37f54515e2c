package dev.semel.host.disk;

import dev.semel.host.disk.LogRecord.CheckedOffsets;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.host.disk.LogRecord.PeerPositions;
import dev.semel.host.disk.LogRecord.Restored;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps in the log what shows a rollback: the peers' positions, and this disk's checked offsets. It
 * runs on the control loop.
 *
 * <p>A <em>checked offset</em> is how far the log was durable when a peer's heartbeat last found
 * nothing missing. The peer is told it, and remembers it. A machine that is put back with its
 * memory can pass any durable position again by writing other things. It cannot pass a checked
 * offset, because only that peer's heartbeat raises it, and that heartbeat names the lost one.
 */
public final class PositionRecorder {
  private final NodeLog log;
  private final RollbackDetector detector;

  /** The checked offsets by node. They never fall, even in a restore. */
  private final Map<Integer, Long> checked;

  /** The checked offsets that are durable once the log is, up to {@code writingEnd}. */
  private Map<Integer, Long> writing;

  private long writingEnd;

  /** The checked offsets that a crash cannot undo. */
  private Map<Integer, Long> durable;

  private List<DurablePosition> storedPeerChecks = List.of();

  /** Where the log ended after this class last wrote to it. */
  private long recordedEnd;

  /** Where the log ended after anything else had last been written, as of {@code recordedEnd}. */
  private long workEnd;

  public PositionRecorder(NodeLog log, RollbackDetector detector, Map<Integer, Long> replayed) {
    this.log = log;
    this.detector = detector;
    checked = new TreeMap<>(replayed);
    writing = Map.copyOf(replayed);
    durable = writing;
  }

  /**
   * Returns whether this disk holds what a peer remembers of it, and if so raises that peer's
   * checked offset.
   */
  public boolean check(int node, DurablePosition remembered, long rememberedCheck) {
    if (!log.covers(remembered) || rememberedCheck > checked.getOrDefault(node, 0L)) {
      return false;
    }
    // This class's own records raise nothing, or idle nodes would keep each other writing.
    checked.merge(node, Math.min(log.shared().durable(), workEnd()), Math::max);
    return true;
  }

  /** The checked offset that a node may be told, or 0. */
  public long checkedBy(int node) {
    if (log.shared().durable() >= writingEnd) {
      durable = writing;
    }
    return durable.getOrDefault(node, 0L);
  }

  /**
   * Stores what is known of these disks, if anything else has been written or a checked offset has
   * risen. A peer's position alone is no reason, because storing it advances this node's own.
   */
  public void storeIfChanged(List<Long> disks) {
    List<DurablePosition> peerChecks = detector.checksOf(disks);
    if (log.shared().appended() > recordedEnd
        || !checked.equals(writing)
        || !peerChecks.equals(storedPeerChecks)) {
      storedPeerChecks = peerChecks;
      store(disks);
    }
  }

  public void store(List<Long> disks) {
    workEnd = workEnd();
    recordedEnd = log.append(recordsOf(disks));
    if (log.shared().durable() >= writingEnd) {
      durable = writing;
      writing = Map.copyOf(checked);
      writingEnd = recordedEnd;
    }
  }

  /**
   * Writes again all that this disk knows of itself and of others, so that the log can be freed.
   */
  public void storeAll() {
    List<LogRecord> records = new ArrayList<>();
    if (detector.restoredMillis() > 0) {
      records.add(new Restored(detector.restoredMillis()));
    }
    Identity identity = log.identity();
    records.add(detector.isCheckedByAll() ? identity.withoutOldBoots() : identity);
    records.addAll(recordsOf(detector.disks()));
    log.append(records);
  }

  private List<LogRecord> recordsOf(List<Long> disks) {
    PeerPositions positions = new PeerPositions(disks.stream().map(detector::positionOf).toList());
    return List.of(positions, new CheckedOffsets(checked, detector.checksOf(disks)));
  }

  private long workEnd() {
    long appended = log.shared().appended();
    return appended > recordedEnd ? appended : workEnd;
  }
}
