package dev.semel.testkit;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The once names that have been emitted. They outlast a purge, and lapse as on a node. */
final class TakenNames {
  /** The default of {@code idempotency-retention}. */
  private static final Duration RETENTION = Duration.ofDays(7);

  /** When each lapses. That of an open call never does. */
  private final Map<Store.Name, Instant> ends = new HashMap<>();

  private final Set<Store.Name> kept = new HashSet<>();

  boolean isTaken(Store.Name name, Instant now) {
    return kept.contains(name) || ends.getOrDefault(name, now).isAfter(now);
  }

  void hold(Store.Name name) {
    ends.put(name, Instant.MAX);
  }

  void onClosed(Store.Name name, Instant now) {
    ends.put(name, now.plus(RETENTION));
  }

  void keep(Store.Name name) {
    kept.add(name);
  }

  /** Frees a withdrawn call's name, and returns what takes that back. */
  Runnable free(Store.Name name) {
    ends.remove(name);
    boolean wasKept = kept.remove(name);
    return () -> {
      hold(name);
      if (wasKept) {
        keep(name);
      }
    };
  }
}
