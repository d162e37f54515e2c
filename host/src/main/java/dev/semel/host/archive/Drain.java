package dev.semel.host.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A take-over's request that this node refuse commands, so that the archive gets all that it has
 * acknowledged. It lapses unless it is renewed, since the restore may fail. Any thread may call it.
 */
public final class Drain {
  private static final long LEASE_NANOS = SECONDS.toNanos(30);

  /**
   * How far the node has come.
   *
   * @param groups how many the cluster has
   * @param drained those led here of which the archive has every acknowledged command
   * @param uploading whether others have been on their way there since the last request
   * @param sinceNanos when the node began to refuse commands, by its own clock. It changes with a
   *     restart or a lapse. Nodes of earlier releases give 0.
   */
  public record Progress(int groups, List<Integer> drained, boolean uploading, long sinceNanos) {}

  private final int groups;
  private final LongSupplier nanoTime;
  private final Set<Integer> drained = new TreeSet<>();
  private final IntPredicate leadsHere;

  /** The groups that were led here at the last tick. The ticks end with the node's service. */
  private Set<Integer> led = Set.of();

  private boolean uploading;
  private long sinceNanos;
  private long renewedNanos;
  private int count;
  private volatile int number;

  Drain(int groups, IntPredicate leadsHere, LongSupplier nanoTime) {
    this.leadsHere = leadsHere;
    this.groups = groups;
    this.nanoTime = nanoTime;
  }

  /** Begins the drain, or makes it last longer. */
  public synchronized Progress renew() {
    renewedNanos = nanoTime.getAsLong();
    if (number == 0) {
      drained.clear();
      sinceNanos = renewedNanos;
      number = ++count;
    }
    // Another primary may have acknowledged more since this node last led a group.
    Progress progress =
        new Progress(
            groups, drained.stream().filter(led::contains).toList(), uploading, sinceNanos);
    uploading = false;
    return progress;
  }

  /** It tells the drain under way from earlier ones, and is 0 if there is none. */
  public int number() {
    return number;
  }

  synchronized void tick() {
    led = IntStream.range(0, groups).filter(leadsHere).boxed().collect(Collectors.toSet());
    if (nanoTime.getAsLong() - renewedNanos > LEASE_NANOS) {
      number = 0;
    }
  }

  synchronized void report(int group, boolean isDrained) {
    if (isDrained) {
      drained.add(group);
    } else {
      drained.remove(group);
      uploading = true;
    }
  }
}
