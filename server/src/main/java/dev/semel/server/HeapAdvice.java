package dev.semel.server;

import dev.semel.storage.KeyMapUse;
import java.util.Optional;

/**
 * Whether a node's heap would hold the key maps of all that it must lead once as many members are
 * down as its groups can bear. See journal/decisions/storage/large-stores.md.
 *
 * @param groupSize the members of each group
 */
record HeapAdvice(Budget budget, KeyMapUse use, int groupSize) {
  /** The warning comes while the data can still grow by a ninth. */
  private static final double WARNED_SHARE = 0.9;

  /** The heap that it names lets the data grow by half. */
  private static final double GROWTH = 1.5;

  /** How much of the room for key maps such a failure would take. */
  int percentAfterFailures() {
    return (int) (100 * bytesAfterFailures() / budget.keyMapBytes());
  }

  Optional<String> warning() {
    if (use.ledWithoutMaps() == 0 && percentAfterFailures() <= 100 * WARNED_SHARE) {
      return Optional.empty();
    }
    long gibibytes = (budget.heapBytes() >> 30) + 1;
    while (new Budget(gibibytes << 30, 0).keyMapBytes() < GROWTH * bytesAfterFailures()) {
      gibibytes++;
    }
    String trouble =
        use.ledWithoutMaps() > 0
            ? "its heap has no room for the key maps of %d groups that it leads, so they read the disk more"
                .formatted(use.ledWithoutMaps())
            : "with %d members of each group down, its groups' key maps would take %d%% of the heap's room for them, and beyond that they read the disk more"
                .formatted(groupSize - majority(), percentAfterFailures());
    return Optional.of(
        trouble + "; restart it with SEMEL_JAVA_OPTS=-Xmx%dg, or add nodes".formatted(gibibytes));
  }

  private long bytesAfterFailures() {
    return use.bytesToLead(Math.ceilDiv(use.groupBytes().size(), majority()));
  }

  private int majority() {
    return groupSize / 2 + 1;
  }
}
