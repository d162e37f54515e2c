package dev.semel.lab.audit;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts broken promises, and keeps the first few of each kind in words. Thread-safe. */
public final class Violations {
  private static final int EXAMPLES_A_KIND = 5;

  /** The ways to fail an audit. */
  public enum Kind {
    DUPLICATE,
    LOST,
    INVENTED,
    STALE_VIEW_ACCEPT,
    NONLINEARIZABLE
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> examples = new ArrayList<>();

  synchronized void add(Kind kind, String what) {
    if (counts.merge(kind, 1L, Long::sum) <= EXAMPLES_A_KIND) {
      examples.add(kind + ": " + what);
    }
  }

  void add(Kind kind, long order, String what) {
    add(kind, "order %016x %s".formatted(order, what));
  }

  public synchronized long count(Kind kind) {
    return counts.getOrDefault(kind, 0L);
  }

  public synchronized List<String> examples() {
    return List.copyOf(examples);
  }
}
