package dev.semel.simulator.world;

/** How often each {@link Rare} branch was reached, in one run or in many. */
public final class Coverage {
  private final long[] counts = new long[Rare.values().length];

  public void add(Rare branch, long times) {
    counts[branch.ordinal()] += times;
  }

  public void addAll(Coverage other) {
    for (int i = 0; i < counts.length; i++) {
      counts[i] += other.counts[i];
    }
  }

  public long count(Rare branch) {
    return counts[branch.ordinal()];
  }
}
