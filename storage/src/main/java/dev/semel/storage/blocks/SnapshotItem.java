package dev.semel.storage.blocks;

/**
 * A snapshot's chunk is a run of items, each starting with its tag. The source first gives every
 * file of the group in order, and then the permanent rows. A {@link FollowingSnapshot} gives rows
 * before the files too. The last mention of a row holds.
 */
enum SnapshotItem {
  /** A sealed file that the receiver has already: the receiver's ID for it. */
  KEPT_FILE,

  /**
   * Starts a file: the source's description of it, and then 1 plus the ID of a receiver's file
   * whose frames it starts with, or 0.
   */
  FILE,

  /** The file's next frame. */
  FRAME,

  END_OF_FILE,

  /** Permanent rows: their plain length, and then as bytes a zstd frame of keys and values. */
  ROWS,

  /** The last item: the expiry watermark. */
  END,
  /** A list of keys of permanent rows that were sent and are now gone. */
  DELETED_ROWS
}
