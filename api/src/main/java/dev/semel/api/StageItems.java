package dev.semel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a workflow's stage gets its items from the input, and finds one of them again.
 *
 * @param isStep whether the input is its one item, so that none is stored
 * @param code loads the application's classes
 */
record StageItems<I, T>(
    String stage, Function<I, List<T>> listing, boolean isStep, ClassLoader code) {

  List<StoredItem> store(Transaction tx, List<T> items) {
    return isStep ? List.of() : StoredItem.ofAll(tx, items);
  }

  /**
   * The item that had this place when the stage began.
   *
   * @param stored null if the library of feature level 12 began it, which stored only places
   */
  T at(Transaction tx, I input, @Nullable List<StoredItem> stored, int place) {
    if (stored != null && stored.isEmpty() != isStep) {
      throw new IllegalStateException(
          "this key began the stage %s as %s; deploy code that declares it so"
              .formatted(stage, isStep ? "an each" : "a step"));
    }
    List<T> present = listing.apply(input);
    return stored == null || isStep
        ? present.get(place)
        : stored.get(place).among(tx, present, place, code, stage);
  }

  /** Whether the stored input fixes the items' places, since they are one of its own lists. */
  boolean areInStoredOrder(Transaction tx, I input, byte[] storedInput) {
    if (isStep) {
      return true;
    }
    List<T> items = listing.apply(input);
    return Values.holds(input, items)
        && (new String(storedInput, UTF_8).contains(new String(tx.toJson(items), UTF_8))
            || hasListOf(tx, tx.bind(storedInput, Records.Json.RECORD, Object.class), items));
  }

  /** Whether some list in this JSON binds to the items, whose own JSON may be another by now. */
  private static boolean hasListOf(Transaction tx, @Nullable Object json, List<?> items) {
    if (json instanceof Map<?, ?> fields) {
      return fields.values().stream().anyMatch(it -> hasListOf(tx, it, items));
    }
    return json instanceof List<?> list
        && list.size() == items.size()
        && IntStream.range(0, list.size()).allMatch(at -> bindsTo(tx, list.get(at), items.get(at)));
  }

  private static boolean bindsTo(Transaction tx, Object json, Object item) {
    try {
      return Values.areEqual(tx.bind(tx.toJson(json), Records.Json.RECORD, item.getClass()), item);
    } catch (RuntimeException doesNotBind) {
      return false;
    }
  }
}
