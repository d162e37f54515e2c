package dev.semel.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An item of a workflow's stage, as it was when the stage began. Other code, or another JVM, may
 * list the items in another order or leave some out, so a later run finds one by its value.
 *
 * @param copy null if it is long or cannot be made. Only code that still lists the item can then go
 *     on.
 */
record StoredItem(String digest, @Nullable ItemCopy copy) {
  /** What the copies of one stage's items may take, of the 1 MiB that a run may decide. */
  private static final int LENGTH_OF_COPIES = 64 << 10;

  static List<StoredItem> ofAll(Transaction tx, List<?> items) {
    Map<String, Object> byDigest = new HashMap<>();
    List<StoredItem> stored = new ArrayList<>();
    for (Object item : items) {
      String digest = Values.digest(tx, item);
      if (!Values.areEqual(byDigest.computeIfAbsent(digest, it -> item), item)) {
        throw new IllegalArgumentException(
            "two items of a stage look alike and are not equal; make a record of "
                + item.getClass().getName());
      }
      ItemCopy copy = ItemCopy.of(tx, item);
      boolean fits = copy != null && copy.length() <= LENGTH_OF_COPIES / items.size();
      stored.add(new StoredItem(digest, fits ? copy : null));
    }
    return stored;
  }

  /**
   * The equal one of the items that the present code gives, or else a copy.
   *
   * @param place where it was, and where the search begins, since one run may look for all items
   * @param code loads the application's classes
   */
  @SuppressWarnings("unchecked") // An action that takes another class fails its run.
  <T> T among(Transaction tx, List<T> present, int place, ClassLoader code, String stage) {
    for (int tried = 0; tried < present.size(); tried++) {
      T item = present.get((place + tried) % present.size());
      if (Values.digest(tx, item).equals(digest)) {
        return item;
      }
    }
    try {
      return (T) Objects.requireNonNull(copy, "it has no copy").bind(tx, code);
    } catch (ClassNotFoundException | RuntimeException unfit) {
      throw new IllegalStateException(
          "the stage %s no longer gives an item with which it began; deploy code that does"
              .formatted(stage),
          unfit);
    }
  }
}
