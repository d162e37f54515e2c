package dev.semel.simulator.world;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time, the events that are due in it, and the random number generator. One run owns one
 * world.
 */
public final class World {
  public static final long MICRO = 1_000;
  public static final long MILLI = 1_000 * MICRO;
  public static final long SECOND = 1_000 * MILLI;

  private record Event(long nanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Coverage coverage = new Coverage();
  private final Prng prng;
  private final StuckRuns stuckRuns;
  private final @Nullable PrintWriter trace;
  private boolean erases;
  private long now;
  private long scheduled;
  private long steps;
  private long digest;

  /** The trace, if there is one, gets a line for each thing that happens. It changes nothing. */
  public World(long seed, @Nullable PrintWriter trace) {
    this.prng = new Prng(seed);
    this.trace = trace;
    stuckRuns = new StuckRuns(prng);
  }

  /** Nanoseconds since the run began. */
  public long now() {
    return now;
  }

  /** Has stores erase with no delay, and logs replace their files within seconds. */
  public void startErasing() {
    erases = true;
  }

  public boolean erases() {
    return erases;
  }

  public Prng prng() {
    return prng;
  }

  public StuckRuns stuckRuns() {
    return stuckRuns;
  }

  public Coverage coverage() {
    return coverage;
  }

  public void reached(Rare branch) {
    coverage.add(branch, 1);
  }

  public void after(long delayNanos, Runnable task) {
    events.add(new Event(now + Math.max(0, delayNanos), scheduled++, task));
  }

  /** Runs the next event. There always is one, since timers repeat. */
  public void step() {
    Event next = events.remove();
    now = next.nanos();
    steps++;
    absorb(now);
    next.task().run();
  }

  public long steps() {
    return steps;
  }

  /** Mixes a value into the {@link #digest}. */
  public void absorb(long value) {
    digest = (digest ^ value) * 0x9E3779B97F4A7C15L + 1;
  }

  /** A hash of the time of every step and every frame sent. Two runs of one seed agree on it. */
  public long digest() {
    return digest;
  }

  public void trace(Supplier<String> line) {
    if (trace != null) {
      trace.printf(Locale.ROOT, "%10.6f %s%n", (double) now / SECOND, line.get());
    }
  }
}
