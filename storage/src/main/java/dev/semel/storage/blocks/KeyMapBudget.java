package dev.semel.storage.blocks;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.storage.KeyMapUse;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Chooses the groups that have key maps and a key filter. While there is room all do, so that a new
 * primary finds its maps ready. When there is not, the groups that this node leads take the room of
 * the others.
 *
 * <p>The indexes of open files come out of the same budget first, since no group can do without
 * them. If they take over half of it, the groups with the largest seal their files early. The
 * indexes of row logs may take a quarter.
 *
 * <p>{@link ExpiringKeys} rule out most new keys in under half the room of the maps. So a group in
 * use gets maps only if the others in use can still have that filter. Beside maps the filter only
 * saves time, and gets what is left at the end. See journal/bugs/load/beyond-the-room-for-maps.md.
 */
final class KeyMapBudget {
  /** A group counts as led for this long after a peek. */
  private static final long LED_NANOS = SECONDS.toNanos(60);

  /** And as in use for this long. A group that was handed over must not keep one waiting. */
  private static final long IN_USE_NANOS = SECONDS.toNanos(3);

  /** The time between reviews while no primary lacks its maps. */
  private static final long REST_NANOS = SECONDS.toNanos(1);

  private record Claim(
      StoredGroup group,
      boolean inUse,
      boolean led,
      boolean mapped,
      boolean needsMapping,
      boolean needsCount,
      long bytes,
      long promisedBytes) {}

  private final long budgetBytes;
  private final Map<StoredGroup, Long> peekedNanos = new HashMap<>();

  /** The groups that are about to be led here, until a review has noted them. */
  private final Set<StoredGroup> expected = ConcurrentHashMap.newKeySet();

  private volatile Set<StoredGroup> ledWithoutRoom = Set.of();
  private volatile KeyMapUse use = KeyMapUse.NONE;
  private long reviewedNanos;
  private boolean isSettled;

  KeyMapBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** From any thread: as of the last review. */
  KeyMapUse use() {
    return use;
  }

  /** From any thread. See {@link dev.semel.storage.StateStore#prepareToLead}. */
  boolean prepareToLead(StoredGroup group) {
    expected.add(group);
    return !group.needsMapping() || ledWithoutRoom.contains(group);
  }

  /** Drops what no longer fits, takes at most one long step, and says whether it did. */
  boolean review(Collection<StoredGroup> groups, long nowNanos) {
    if (isSettled
        && nowNanos - reviewedNanos < REST_NANOS
        && groups.stream().noneMatch(StoredGroup::awaitsMaps)
        && expected.stream().noneMatch(StoredGroup::needsMapping)) {
      return false;
    }
    reviewedNanos = nowNanos;
    long room =
        budgetBytes
            - limit(
                groups,
                budgetBytes / 2,
                StoredGroup::openIndexBytes,
                StoredGroup::sealOpenFilesSoon)
            - limit(
                groups,
                budgetBytes / 4,
                StoredGroup::rowLogIndexBytes,
                StoredGroup::emptyRowLogSoon);
    // Of two equal claims the one that has its maps keeps them, so that they never take turns.
    List<Claim> claims =
        groups.stream()
            .map(group -> claimOf(group, nowNanos))
            .sorted(
                Comparator.comparing(Claim::inUse)
                    .thenComparing(Claim::led)
                    .thenComparing(Claim::mapped)
                    .reversed())
            .toList();
    long indexBytes = budgetBytes - room;
    Set<StoredGroup> withoutRoom = new HashSet<>();
    Set<StoredGroup> onlyFiltered = new HashSet<>();
    long promised = claims.stream().mapToLong(Claim::promisedBytes).sum();
    Runnable step = null;
    for (Claim claim : claims) {
      promised -= claim.promisedBytes;
      if (step == null && claim.needsCount) {
        step = claim.group::countKeys;
      }
      if (claim.bytes > room - promised) {
        if (claim.inUse) {
          withoutRoom.add(claim.group);
        }
        if (claim.mapped) {
          claim.group.unmap();
        }
        long filterBytes = claim.group.expiringKeyBytes();
        boolean isFiltered = claim.led && filterBytes <= room;
        // What it was promised goes to no other group's maps, which the next review would drop.
        room -= Math.max(claim.promisedBytes, isFiltered ? filterBytes : 0);
        if (isFiltered) {
          onlyFiltered.add(claim.group);
          if (step == null && claim.group.needsExpiringKeys()) {
            step = claim.group::filterExpiringKeys;
          }
        }
        continue;
      }
      room -= claim.bytes;
      if (step == null && claim.needsMapping) {
        step = claim.group::map;
      }
    }
    for (Claim claim : claims) {
      StoredGroup group = claim.group;
      if (onlyFiltered.contains(group)) {
        continue;
      }
      long bytes = claim.led && claim.mapped ? group.expiringKeyBytes() : Long.MAX_VALUE;
      if (bytes > room) {
        group.dropExpiringKeys();
        continue;
      }
      room -= bytes;
      if (step == null && group.needsExpiringKeys()) {
        step = group::filterExpiringKeys;
      }
    }
    ledWithoutRoom = withoutRoom;
    use =
        new KeyMapUse(
            indexBytes,
            claims.stream()
                .filter(claim -> claim.group.committed() != null)
                .map(Claim::bytes)
                .sorted(Comparator.reverseOrder())
                .toList(),
            withoutRoom.size());
    if (step != null) {
      step.run();
    }
    isSettled = step == null;
    return !isSettled;
  }

  /** Has the largest indexes of one kind freed, and returns the bytes that the others take. */
  private static long limit(
      Collection<StoredGroup> groups,
      long mostBytes,
      ToLongFunction<StoredGroup> size,
      Consumer<StoredGroup> free) {
    long bytes;
    while ((bytes = groups.stream().mapToLong(size).sum()) > mostBytes) {
      free.accept(Collections.max(groups, Comparator.comparingLong(size)));
    }
    return bytes;
  }

  private Claim claimOf(StoredGroup group, long nowNanos) {
    boolean isExpected = expected.remove(group);
    if (group.takePeeked() || isExpected) {
      peekedNanos.put(group, nowNanos);
    }
    Long peeked = peekedNanos.get(group);
    long idleNanos = peeked == null ? Long.MAX_VALUE : nowNanos - peeked;
    boolean inUse = idleNanos < IN_USE_NANOS;
    // In this order, a write that comes between cannot get a filter built that was never priced.
    boolean needsMapping = group.needsMapping();
    long bytes = group.mapBytes();
    return new Claim(
        group,
        inUse,
        idleNanos < LED_NANOS,
        group.isMapped(),
        needsMapping,
        group.needsCount(),
        bytes,
        inUse ? group.leastBytesToLead() : 0);
  }
}
