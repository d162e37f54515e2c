package dev.semel.engine.command;

/**
 * Knows which commands have certainly left no work to a sequence or a saga, and so are settled once
 * their own effects are. It takes the same memory however many have.
 */
final class StoringCommands {
  private static final int BUCKETS = 1024;

  private final long lastInheritedId;

  /** By a hash of the key, the latest command whose chain has stored an effect. */
  private long[] latest = {};

  StoringCommands(long lastInheritedId) {
    this.lastInheritedId = lastInheritedId;
  }

  void add(long sharedId, long commandId) {
    if (latest.length == 0) {
      latest = new long[BUCKETS];
    }
    int bucket = Math.floorMod(sharedId, BUCKETS);
    latest[bucket] = Math.max(latest[bucket], commandId);
  }

  boolean mayInclude(long sharedId, long commandId) {
    return commandId <= lastInheritedId
        || (latest.length > 0 && commandId <= latest[Math.floorMod(sharedId, BUCKETS)]);
  }
}
