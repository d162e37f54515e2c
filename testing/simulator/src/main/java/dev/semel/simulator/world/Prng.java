package dev.semel.simulator.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of chance in a run. */
public final class Prng implements RandomGenerator {
  private final SplittableRandom random;

  public Prng(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Uniform, with both ends included. */
  public int between(int low, int high) {
    return random.nextInt(low, high + 1);
  }

  /** Every order of magnitude from {@code low} (at least 1) to {@code high} is equally likely. */
  public long scaled(long low, long high) {
    return Math.round(low * StrictMath.pow((double) high / low, random.nextDouble()));
  }

  /** A span from {@link #scaled}, given in milliseconds and returned in nanoseconds. */
  public long millis(double low, double high) {
    return scaled((long) (low * World.MILLI), (long) (high * World.MILLI));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @SafeVarargs
  public final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  public <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, this);
    return copy;
  }
}
