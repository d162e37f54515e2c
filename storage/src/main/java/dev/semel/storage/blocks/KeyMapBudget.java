package dev.semel.storage.blocks;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the groups that have key maps and a key filter. While there is room all do, so that a new
 * primary finds its maps ready. When there is not, the groups that this node leads take the room of
 * the others.
 */
final class KeyMapBudget {
  /** A group counts as led for this long after a peek. */
  private static final long LED_NANOS = SECONDS.toNanos(60);

  private record Claim(StoredGroup group, boolean led, boolean mapped, long bytes) {}

  private final long budgetBytes;
  private final Map<StoredGroup, Long> peekedNanos = new HashMap<>();

  KeyMapBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Drops the maps that no longer fit, builds at most one group's, and says whether it did. */
  boolean review(Collection<StoredGroup> groups, long nowNanos) {
    // Of two equal claims the one that has its maps keeps them, so that they never take turns.
    List<Claim> claims =
        groups.stream()
            .map(group -> claimOf(group, nowNanos))
            .sorted(Comparator.comparing(Claim::led).thenComparing(Claim::mapped).reversed())
            .toList();
    long room = budgetBytes;
    StoredGroup next = null;
    for (Claim claim : claims) {
      if (claim.bytes > room) {
        if (claim.mapped) {
          claim.group.unmap();
        }
        continue;
      }
      room -= claim.bytes;
      if (next == null && claim.group.needsMapping()) {
        next = claim.group;
      }
    }
    if (next != null) {
      next.map();
    }
    return next != null;
  }

  private Claim claimOf(StoredGroup group, long nowNanos) {
    if (group.takePeeked()) {
      peekedNanos.put(group, nowNanos);
    }
    Long peeked = peekedNanos.get(group);
    boolean led = peeked != null && nowNanos - peeked < LED_NANOS;
    return new Claim(group, led, group.isMapped(), group.mapBytes());
  }
}
