package dev.semel.server.intake;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.semel.server.map.LivenessReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Which nodes have answered no question about their routes for {@code heal-after}. The map cannot
 * say, since it calls a node dead only if others can take its replicas.
 */
public final class Absences {
  private final long healAfterMillis;
  private final LongSupplier nanoTime;
  private final Map<Integer, Long> sinceNanos = new HashMap<>();

  /** {@code healAfterMillis} may be {@link LivenessReport#NEVER}. */
  public Absences(long healAfterMillis, LongSupplier nanoTime) {
    this.healAfterMillis = healAfterMillis;
    this.nanoTime = nanoTime;
  }

  /** Silence counts only while most nodes answer, since this one may be cut off. */
  void onRound(List<Integer> living, Set<Integer> answered) {
    List<Integer> silent = living.stream().filter(node -> !answered.contains(node)).toList();
    if (2 * silent.size() >= living.size()) {
      sinceNanos.clear();
      return;
    }
    sinceNanos.keySet().retainAll(silent);
    silent.forEach(node -> sinceNanos.putIfAbsent(node, nanoTime.getAsLong()));
  }

  /** An answer may come after its round has ended. */
  void onAnswer(int node) {
    sinceNanos.remove(node);
  }

  boolean isGone(int node) {
    Long since = sinceNanos.get(node);
    return since != null
        && healAfterMillis != LivenessReport.NEVER
        && NANOSECONDS.toMillis(nanoTime.getAsLong() - since) >= healAfterMillis;
  }
}
