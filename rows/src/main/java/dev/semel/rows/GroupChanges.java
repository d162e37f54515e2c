package dev.semel.rows;

import java.util.List;

/**
 * What a run of committed entries does to a group's store.
 *
 * @param permanent the changes to permanent rows, at most one for each key, in no order
 * @param blocks the changes to rows with a lifetime, oldest first. None has expired.
 * @param watermarkSeconds rows whose bucket is at or below it have expired
 * @param repeated some of the blocks, in their order, whose payloads are also in the new value of
 *     the {@linkplain Row#transientKey transient row}. A store may use this to write them once.
 */
public record GroupChanges(
    List<Change> permanent, List<Block> blocks, long watermarkSeconds, List<Repeat> repeated) {
  /** That value has the block's payload at this offset. */
  public record Repeat(Block block, int offset) {
    @SuppressWarnings("ReferenceEquality") // It names one element of the list.
    public boolean isOf(Block other) {
      return block == other;
    }
  }

  public GroupChanges(List<Change> permanent, List<Block> blocks, long watermarkSeconds) {
    this(permanent, blocks, watermarkSeconds, List.of());
  }
}
