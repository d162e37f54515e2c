package dev.semel.api;

/**
 * The {@code once} names that one saga's stored undos {@linkplain OnceMarks#watch watch}. They have
 * a stack of their own, so that forgetting the undos need not read their bodies.
 */
final class UndoNames {
  /** That of the record with their count. Each name's record adds its number. */
  private final String record;

  UndoNames(String saga) {
    record = OnceMarks.RECORDS + "-of/" + saga;
  }

  void push(Transaction tx, WaitingEffect undo) {
    String name = undo.onceName();
    if (name != null) {
      int count = count(tx);
      tx.put(record, count + 1);
      tx.put(record + "/" + count, name);
      OnceMarks.watch(tx, name);
    }
  }

  /** The undos that an earlier release stored come last, when the stack is empty. */
  void pop(Transaction tx, WaitingEffect undo) {
    String name = undo.onceName();
    int left = name == null ? -1 : count(tx) - 1;
    if (name != null && left >= 0) {
      tx.delete(record + "/" + left);
      if (left == 0) {
        tx.delete(record);
      } else {
        tx.put(record, left);
      }
      OnceMarks.unwatch(tx, name);
    }
  }

  void clear(Transaction tx) {
    for (int number = count(tx) - 1; number >= 0; number--) {
      tx.get(record + "/" + number, String.class).ifPresent(it -> OnceMarks.unwatch(tx, it));
      tx.delete(record + "/" + number);
      tx.delete(record);
    }
  }

  private int count(Records records) {
    return records.get(record, Integer.class).orElse(0);
  }
}
