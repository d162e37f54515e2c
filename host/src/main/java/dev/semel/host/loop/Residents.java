package dev.semel.host.loop;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The groups on one loop. A tick touches only those that are awake, or whose sleep is over. */
final class Residents {
  private final List<Resident> awake = new ArrayList<>();

  /** By the end of their sleep. Sleeps end at multiples of their lengths, so the keys are few. */
  private final TreeMap<Long, Set<Resident>> asleep = new TreeMap<>();

  private long behindNanos;

  void add(Resident resident) {
    awake.add(resident);
  }

  void remove(Resident resident) {
    wake(resident);
    awake.remove(resident);
  }

  /** Has the next tick include this group. */
  void wake(Resident resident) {
    if (resident.isAsleep()) {
      sleepersUntil(resident.tickDueNanos()).remove(resident);
      awake.add(resident);
    }
    resident.wake();
  }

  void wakeAll() {
    wakeThrough(Long.MAX_VALUE);
    awake.forEach(Resident::wake);
  }

  /** Ticks the groups for which that is due, and returns when it is next due for any. */
  long tick(long nowNanos, Consumer<Resident> onSealOverdue) {
    wakeThrough(nowNanos);
    long dueNanos = Long.MAX_VALUE;
    behindNanos = 0;
    for (int i = 0; i < awake.size(); i++) {
      Resident resident = awake.get(i);
      dueNanos = Math.min(dueNanos, resident.tickIfDue(nowNanos));
      behindNanos = Math.max(behindNanos, resident.behindNanos());
      if (resident.isAsleep()) {
        sleepersUntil(resident.tickDueNanos()).add(resident);
      } else if (resident.isSealOverdue(nowNanos)) {
        onSealOverdue.accept(resident);
      }
    }
    awake.removeIf(Resident::isAsleep);
    return asleep.isEmpty() ? dueNanos : Math.min(dueNanos, asleep.firstKey());
  }

  /** The longest {@link Resident#behindNanos}, as of the last tick. */
  long behindNanos() {
    return behindNanos;
  }

  private void wakeThrough(long nanos) {
    while (!asleep.isEmpty() && asleep.firstKey() <= nanos) {
      Set<Resident> due = asleep.pollFirstEntry().getValue();
      due.forEach(Resident::wake);
      awake.addAll(due);
    }
  }

  private Set<Resident> sleepersUntil(long nanos) {
    return asleep.computeIfAbsent(nanos, _ -> new LinkedHashSet<>());
  }
}
