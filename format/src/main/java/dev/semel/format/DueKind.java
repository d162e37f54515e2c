package dev.semel.format;

/** What waits in the index by due time. Each kind has its own clock, and its own IDs. */
public enum DueKind {
  /** Timers, by the wall clock. */
  TIMER(1),
  /** Pending outcomes that have left memory. This kind and the next two go by the group's clock. */
  OUTCOME(2),
  /** Effects that have left memory after their first few failed calls. */
  EARLY_RETRY(3),
  /** Effects that have left memory, and keep failing. */
  LATE_RETRY(4),
  /** Effects' deadlines, by the wall clock. */
  DEADLINE(5),
  ;

  private final int id;

  /** An ID is one byte. One that a release has stored never gets another meaning. */
  DueKind(int id) {
    this.id = id;
  }

  /** What the keys of one queue of this kind start with, in one of the index's tables. */
  public byte[] prefix(SystemTable table, int part) {
    return table.key().int8(id).varint(part).toArray();
  }
}
