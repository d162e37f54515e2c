package dev.semel.host.disk;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Remembers the durable position of each other disk, and rejects the messages of a disk's new boot
 * until the disk has confirmed that it still holds that position. A machine that is put back with
 * its memory returns in the same boot. So after a break a disk's messages are rejected too, until a
 * heartbeat shows that neither its offset nor its {@linkplain PositionRecorder checked offset} has
 * fallen. Thread-safe.
 */
public final class RollbackDetector {
  /** The boot whose frames are taken. */
  private static final class Admitted {
    final long boot;
    final AtomicLong offset;

    /** The position to hold the disk to, for as long as this boot withholds its offset. */
    final DurablePosition earlier;

    /** The offset that the disk had reached when this node last lost touch with it. */
    volatile long floor;

    /** The highest checked offset that the disk has sent in this boot. */
    volatile long checkedOffset;

    /** Whether a heartbeat has been admitted since this node booted or last lost touch. */
    volatile boolean inTouch;

    Admitted(DurablePosition position, DurablePosition earlier) {
      boot = position.boot();
      offset = new AtomicLong(position.offset());
      floor = position.offset();
      this.earlier = earlier;
    }

    boolean isFollowedBy(DurablePosition position) {
      return position.boot() == boot && (position.offset() == 0 || position.offset() >= floor);
    }
  }

  private final Map<Long, Admitted> disks = new ConcurrentSkipListMap<>();

  private final boolean bootedEmpty;
  private volatile long restoredMillis;
  private volatile boolean checkedByAll;

  public RollbackDetector(
      Collection<DurablePosition> remembered,
      Collection<DurablePosition> checks,
      long restoredMillis,
      boolean bootedEmpty) {
    this.bootedEmpty = bootedEmpty;
    remembered.forEach(it -> disks.put(it.disk(), new Admitted(it, DurablePosition.NONE)));
    for (DurablePosition check : checks) {
      Admitted admitted = disks.get(check.disk());
      if (admitted != null && admitted.boot == check.boot()) {
        admitted.checkedOffset = check.offset();
      }
    }
    this.restoredMillis = restoredMillis;
  }

  /** See {@link LogRecord.Restored}; 0 if the data never went through that command. */
  public long restoredMillis() {
    return restoredMillis;
  }

  /**
   * Whether a peer with this {@link #restoredMillis} has this disk's history. A disk that booted
   * with no replica has none of its own, and takes the latest that it hears of.
   */
  public boolean joinsHistory(long peerRestoredMillis) {
    if (bootedEmpty && peerRestoredMillis > restoredMillis) {
      restoredMillis = peerRestoredMillis;
    }
    return peerRestoredMillis == restoredMillis;
  }

  /** Records a frame's durable position, and returns whether the frame may be acted on. */
  public boolean admits(DurablePosition position) {
    Admitted admitted = disks.get(position.disk());
    if (admitted == null || !admitted.inTouch || !admitted.isFollowedBy(position)) {
      return false;
    }
    admitted.offset.accumulateAndGet(position.offset(), Math::max);
    return true;
  }

  /**
   * Like {@link #admits}, for a heartbeat, which may introduce a new boot. The old boot's position
   * is the only evidence of a rollback, so it is replaced only once the disk has confirmed it in
   * {@code vouched}.
   */
  public boolean admitsHeartbeat(
      DurablePosition position, long checkedOffset, DurablePosition vouched) {
    DurablePosition remembered = positionOf(position.disk());
    Admitted admitted = disks.get(position.disk());
    if (admitted == null || admitted.boot != position.boot()) {
      if (remembered.boot() == position.boot()
          || !(remembered.equals(DurablePosition.NONE) || remembered.equals(vouched))) {
        return false;
      }
      admitted = new Admitted(position, remembered);
      disks.put(position.disk(), admitted);
    }
    if (admitted.isFollowedBy(position) && checkedOffset >= admitted.checkedOffset) {
      admitted.checkedOffset = checkedOffset;
      admitted.inTouch = true;
    }
    return admits(position);
  }

  /**
   * Rejects the disk's frames until its next heartbeat, and for good those that are older than its
   * latest. While a node is in touch its channels overtake each other, but a machine cannot be put
   * back without a break.
   */
  public void onLostTouch(long disk) {
    Admitted admitted = disks.get(disk);
    if (admitted != null) {
      admitted.inTouch = false;
      admitted.floor = admitted.offset.get();
    }
  }

  /** Every peer has found nothing missing from this node's own disk, in this boot. */
  public void onCheckedByAll() {
    checkedByAll = true;
  }

  public boolean isCheckedByAll() {
    return checkedByAll;
  }

  /** The latest position that the disk must still hold, or {@link DurablePosition#NONE}. */
  public DurablePosition positionOf(long disk) {
    Admitted admitted = disks.get(disk);
    if (admitted == null) {
      return DurablePosition.NONE;
    }
    long offset = admitted.offset.get();
    return offset == 0 ? admitted.earlier : new DurablePosition(disk, admitted.boot, offset);
  }

  /** The checked offset that the disk must still have, or 0 while its boot withholds its offset. */
  public long checkedOffsetOf(long disk) {
    Admitted admitted = disks.get(disk);
    return admitted == null || admitted.offset.get() == 0 ? 0 : admitted.checkedOffset;
  }

  /** The checked offsets of those of these disks that have one. */
  List<DurablePosition> checksOf(List<Long> wanted) {
    return wanted.stream()
        .filter(disk -> checkedOffsetOf(disk) > 0)
        .map(disk -> new DurablePosition(disk, positionOf(disk).boot(), checkedOffsetOf(disk)))
        .toList();
  }

  List<Long> disks() {
    return List.copyOf(disks.keySet());
  }
}
