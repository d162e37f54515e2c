package dev.semel.api;

/**
 * For libraries and the node: the records by which stored effects say that they need their {@code
 * once} names. A call that is <i>queued</i> is sure to be emitted, so its name counts as taken. An
 * undo or a follower may never be, so it only <i>watches</i> its name: that blocks nothing, but if
 * another call takes the name, it stays taken for good. The TypeScript package has the same marks.
 */
public final class OnceMarks {
  /** What every record of this class starts with. A node stores none below feature level 13. */
  public static final String RECORDS = "~once";

  /** A name's mark is the sum of these. */
  private static final int QUEUED = 1;

  private static final int WATCHER = 2;

  /** What the name of a mark starts with. The once name follows. */
  public static final String MARK = RECORDS + "/";

  private OnceMarks() {}

  public static boolean isQueued(Records records, String name) {
    return (markOf(records, name) & QUEUED) != 0;
  }

  public static boolean isWatched(Records records, String name) {
    return markOf(records, name) >= WATCHER;
  }

  static void queue(Transaction tx, String name) {
    set(tx, name, markOf(tx, name) | QUEUED);
  }

  public static void dequeue(Transaction tx, String name) {
    if (isQueued(tx, name)) {
      set(tx, name, markOf(tx, name) - QUEUED);
    }
  }

  public static void watch(Transaction tx, String name) {
    set(tx, name, markOf(tx, name) + WATCHER);
  }

  /** An effect that an earlier release stored has no mark. */
  public static void unwatch(Transaction tx, String name) {
    if (isWatched(tx, name)) {
      set(tx, name, markOf(tx, name) - WATCHER);
    }
  }

  private static int markOf(Records records, String name) {
    return records.get(MARK + name, Integer.class).orElse(0);
  }

  private static void set(Transaction tx, String name, int mark) {
    if (mark == 0) {
      tx.delete(MARK + name);
    } else {
      tx.put(MARK + name, mark);
    }
  }
}
