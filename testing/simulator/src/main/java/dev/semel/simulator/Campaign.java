package dev.semel.simulator;

import dev.semel.simulator.world.Coverage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Runs many seeds on several threads. Seeds start in order, so the lowest one that fails is always
 * found.
 */
public final class Campaign {
  private final Coverage coverage = new Coverage();
  private final List<Verdict> failures = new ArrayList<>();
  private long seeds;
  private long steps;
  private long digest;

  private Campaign() {}

  /** Begins no further seed once {@code maxFailures} have failed. */
  public static Campaign run(long first, long count, int threads, int maxFailures) {
    Campaign campaign = new Campaign();
    AtomicLong taken = new AtomicLong();
    Runnable worker =
        () -> {
          for (long index = taken.getAndIncrement();
              index < count;
              index = taken.getAndIncrement()) {
            if (campaign.add(Simulation.run(first + index, null)) >= maxFailures) {
              taken.set(count);
            }
          }
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return campaign;
  }

  public synchronized Coverage coverage() {
    return coverage;
  }

  /** In order of seed. */
  public synchronized List<Verdict> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Verdict::seed)).toList();
  }

  public synchronized long seeds() {
    return seeds;
  }

  public synchronized long steps() {
    return steps;
  }

  /** Equal for two campaigns only if every seed ran alike. */
  public synchronized long digest() {
    return digest;
  }

  /** Returns how many seeds have failed so far. */
  private synchronized int add(Verdict verdict) {
    seeds++;
    steps += verdict.steps();
    digest += verdict.digest();
    coverage.addAll(verdict.coverage());
    if (verdict.violation() != null) {
      failures.add(verdict);
    }
    return failures.size();
  }
}
