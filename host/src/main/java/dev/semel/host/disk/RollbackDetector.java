package dev.semel.host.disk;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Remembers the durable position of each other disk, and rejects the messages of a disk's new boot
 * until the disk has confirmed that it still holds that position. It also rejects those of a disk
 * that returns in the same boot with a lower offset. Thread-safe.
 */
public final class RollbackDetector {
  /**
   * The boot whose frames are taken.
   *
   * @param floor the offset that the disk had reached when this node last lost touch with it
   * @param earlier the position to hold the disk to, for as long as this boot withholds its offset
   */
  private record Admitted(
      long boot, AtomicLong offset, AtomicLong floor, DurablePosition earlier) {}

  private final Map<Long, Admitted> disks = new ConcurrentSkipListMap<>();

  private volatile long restoredMillis;
  private volatile boolean checkedByAll;

  public RollbackDetector(Collection<DurablePosition> remembered, long restoredMillis) {
    remembered.forEach(position -> admit(position, DurablePosition.NONE));
    this.restoredMillis = restoredMillis;
  }

  /** The time of the latest restore that this node knows of, or 0. */
  public long restoredMillis() {
    return restoredMillis;
  }

  /**
   * Forgets every position, because an operator has accepted older disks and they must not be
   * reported as rolled back.
   */
  public void forgetAtRestore(long wallMillis) {
    restoredMillis = wallMillis;
    disks.clear();
  }

  /** Records a frame's durable position, and returns whether the frame may be acted on. */
  public boolean admits(DurablePosition position) {
    Admitted admitted = disks.get(position.disk());
    if (admitted == null || admitted.boot() != position.boot()) {
      return false;
    }
    if (position.offset() != 0 && position.offset() < admitted.floor().get()) {
      return false;
    }
    admitted.offset().accumulateAndGet(position.offset(), Math::max);
    return true;
  }

  /**
   * Like {@link #admits}, for a heartbeat, which may introduce a new boot. The old boot's position
   * is the only evidence of a rollback, so it is replaced only once the disk has confirmed it in
   * {@code vouched}.
   */
  public boolean admitsHeartbeat(DurablePosition position, DurablePosition vouched) {
    DurablePosition remembered = positionOf(position.disk());
    if (!admits(position)
        && remembered.boot() != position.boot()
        && (remembered.equals(DurablePosition.NONE) || remembered.equals(vouched))) {
      admit(position, remembered);
    }
    return admits(position);
  }

  /**
   * Rejects from now on the frames that are older than the disk's latest. While a node is in touch
   * its channels overtake each other, but a machine cannot be put back without a break.
   */
  public void onLostTouch(long disk) {
    Admitted admitted = disks.get(disk);
    if (admitted != null) {
      admitted.floor().set(admitted.offset().get());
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
    long offset = admitted.offset().get();
    return offset == 0 ? admitted.earlier() : new DurablePosition(disk, admitted.boot(), offset);
  }

  public List<DurablePosition> positions() {
    return disks.keySet().stream().map(this::positionOf).toList();
  }

  private void admit(DurablePosition position, DurablePosition earlier) {
    long offset = position.offset();
    disks.put(
        position.disk(),
        new Admitted(position.boot(), new AtomicLong(offset), new AtomicLong(offset), earlier));
  }
}
