package dev.semel.host;

import dev.semel.host.disk.Mark;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Remembers how far each other disk has written, and keeps out the messages of a new boot until
 * that disk has shown that it still holds as much. Thread-safe.
 */
final class Witness {
  private record Admitted(long boot, AtomicLong position) {}

  private final Map<Long, Admitted> disks = new ConcurrentSkipListMap<>();

  private volatile long restoredMillis;

  Witness(Collection<Mark> remembered, long restoredMillis) {
    remembered.forEach(this::remember);
    this.restoredMillis = restoredMillis;
  }

  /** The time of the latest restore that this node knows of, or 0. */
  long restoredMillis() {
    return restoredMillis;
  }

  /** An operator has accepted older disks, so the marks from before prove nothing against them. */
  void forgetAtRestore(long wallMillis) {
    restoredMillis = wallMillis;
    disks.clear();
  }

  /** Notes a frame's mark, and returns whether the frame may be acted on. */
  boolean admits(Mark mark) {
    Admitted admitted = disks.get(mark.disk());
    if (admitted == null || admitted.boot() != mark.boot()) {
      return false;
    }
    admitted.position().accumulateAndGet(mark.position(), Math::max);
    return true;
  }

  /**
   * Like {@link #admits}, for a heartbeat, which may introduce a new boot. The old boot's mark is
   * the evidence of a rollback, so it is replaced only once the disk has vouched for it.
   */
  boolean admitsHeartbeat(Mark mark, Mark vouched) {
    Mark remembered = markOf(mark.disk());
    if (remembered.boot() != mark.boot()
        && (remembered.equals(Mark.NONE) || remembered.equals(vouched))) {
      remember(mark);
    }
    return admits(mark);
  }

  Mark markOf(long disk) {
    Admitted admitted = disks.get(disk);
    return admitted == null
        ? Mark.NONE
        : new Mark(disk, admitted.boot(), admitted.position().get());
  }

  List<Mark> marks() {
    return disks.keySet().stream().map(this::markOf).toList();
  }

  private void remember(Mark mark) {
    disks.put(mark.disk(), new Admitted(mark.boot(), new AtomicLong(mark.position())));
  }
}
