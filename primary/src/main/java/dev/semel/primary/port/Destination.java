package dev.semel.primary.port;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.Shape;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An outside service, as this node's configuration declares it. Each group gives the name a number
 * of its own, and commits that number with the kind and the key lifetime.
 *
 * @param keyLifetime how long an {@link DestinationKind#IDEMPOTENCY_KEY} service remembers a key;
 *     otherwise zero
 * @param concurrency the most calls that one group has in flight
 * @param callsPerSecond the limit for the whole cluster, or {@link #UNLIMITED}
 * @param backlogQuota the open effects in one group at which it refuses commands that lead here
 * @param timeout how long one attempt may wait for its response
 * @param addresses where a third party's keys are valid; group g uses the one at g modulo their
 *     number
 * @param account gives, on any thread, a hash of what selects the account at a service that takes
 *     keys; or 0 if nothing does. It changes when a secret file does, and must not be logged
 *     unsalted.
 * @param replies what a third party's responses mean
 * @param allowed what a call may set for itself
 */
public record Destination(
    String name,
    DestinationKind kind,
    Duration keyLifetime,
    int concurrency,
    double callsPerSecond,
    long backlogQuota,
    Duration timeout,
    List<String> addresses,
    LongSupplier account,
    ReplyRules replies,
    AllowedShapes allowed) {
  public static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** How long a probe of an address may take. */
  public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  public Destination {
    require(name, concurrency > 0, "concurrency must be at least 1");
    require(name, callsPerSecond > 0, "the rate limit must be above 0");
    require(name, backlogQuota > 0, "the backlog quota must be at least 1");
    if (kind == DestinationKind.IDEMPOTENCY_KEY) {
      require(name, keyLifetime.toSeconds() > 0, "the key lifetime must be at least a second");
    } else {
      require(name, keyLifetime.isZero(), "only an idempotency-key destination has a key lifetime");
    }
  }

  /** A destination with the default limits for its kind, and no gateway before it. */
  public static Destination of(String name, DestinationKind kind, Duration keyLifetime) {
    int concurrency =
        switch (kind) {
          case FENCED -> 65_536;
          case IDEMPOTENCY_KEY -> 64;
          // Every call in flight when a primary dies ends as unknown.
          case AT_MOST_ONCE -> 8;
        };
    // Giving up early costs a fenced destination one repeat, but can leave another kind in doubt.
    Duration timeout = Duration.ofSeconds(kind == DestinationKind.FENCED ? 5 : 30);
    return new Destination(
        name,
        kind,
        keyLifetime,
        concurrency,
        UNLIMITED,
        1_000_000,
        timeout,
        List.of(name),
        () -> 0,
        ReplyRules.HTTP_STATUS,
        AllowedShapes.NONE);
  }

  public static Destination fenced(String name) {
    return of(name, DestinationKind.FENCED, Duration.ZERO);
  }

  /**
   * For how long a key counts as used. A service keeps one for at least its lifetime, not at most.
   */
  public Duration keyMemory() {
    return keyMemory(keyLifetime);
  }

  public static Duration keyMemory(Duration keyLifetime) {
    return keyLifetime.multipliedBy(2);
  }

  /** Whether a key makes it safe to repeat this call. A provider may ignore keys on some paths. */
  public boolean honoursKey(Intent call) {
    return honoursKey(call.path(), call.shape());
  }

  public boolean honoursKey(String path, @Nullable Shape shape) {
    return kind == DestinationKind.IDEMPOTENCY_KEY && replies.allowsRepeat(path, shape);
  }

  /** The wait after a probe. A third party that answers is left alone for longer. */
  public Duration probeGap(boolean served) {
    return Duration.ofSeconds(served && kind != DestinationKind.FENCED ? 5 : 1);
  }

  /** What health reports call the address with this index. */
  public String addressName(int index) {
    return addresses.size() == 1 ? name : name + " (URL " + (index + 1) + ")";
  }

  public Destination withConcurrency(int calls) {
    return with(calls, callsPerSecond, backlogQuota, timeout, addresses, replies);
  }

  public Destination withCallsPerSecond(double limit) {
    return with(concurrency, limit, backlogQuota, timeout, addresses, replies);
  }

  public Destination withBacklogQuota(long effects) {
    return with(concurrency, callsPerSecond, effects, timeout, addresses, replies);
  }

  public Destination withTimeout(Duration limit) {
    return with(concurrency, callsPerSecond, backlogQuota, limit, addresses, replies);
  }

  public Destination withAddresses(List<String> others) {
    return with(concurrency, callsPerSecond, backlogQuota, timeout, others, replies);
  }

  public Destination withAccount(LongSupplier hash) {
    return new Destination(
        name,
        kind,
        keyLifetime,
        concurrency,
        callsPerSecond,
        backlogQuota,
        timeout,
        addresses,
        hash,
        replies,
        allowed);
  }

  public Destination withAllowed(AllowedShapes shapes) {
    return new Destination(
        name,
        kind,
        keyLifetime,
        concurrency,
        callsPerSecond,
        backlogQuota,
        timeout,
        addresses,
        account,
        replies,
        shapes);
  }

  public Destination withReplies(ReplyRules rules) {
    return with(concurrency, callsPerSecond, backlogQuota, timeout, addresses, rules);
  }

  private Destination with(
      int calls, double rate, long quota, Duration limit, List<String> urls, ReplyRules rules) {
    return new Destination(
        name, kind, keyLifetime, calls, rate, quota, limit, urls, account, rules, allowed);
  }

  private static void require(String name, boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException("destination " + name + ": " + rule);
    }
  }
}
