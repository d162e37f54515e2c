package dev.semel.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An item of a workflow's stage, as it was when the stage began. Other code, or another JVM, may
 * list the items in another order or leave some out, so a later run finds one by its value.
 *
 * @param type its class, if it has {@code json}
 * @param json null unless it is short and binds to an equal item, which a {@code Map.Entry} does
 *     not. Without it, only code that still lists the item can go on.
 */
record StoredItem(String digest, @Nullable String type, @Nullable String json) {
  /** A stage's items then take about 64 KiB at most, of the 1 MiB that a run may decide. */
  private static final int LONGEST_JSON = 2 << 10;

  static List<StoredItem> ofAll(Transaction tx, List<?> items) {
    Map<String, Object> byDigest = new HashMap<>();
    List<StoredItem> stored = new ArrayList<>();
    for (Object item : items) {
      String digest = Values.digest(tx, item);
      if (!Objects.equals(byDigest.computeIfAbsent(digest, it -> item), item)) {
        throw new IllegalArgumentException(
            "two items of a stage look alike and are not equal; make a record of "
                + item.getClass().getName());
      }
      String json = item == null ? null : exactJson(tx, item);
      stored.add(new StoredItem(digest, json == null ? null : item.getClass().getName(), json));
    }
    return stored;
  }

  private static @Nullable String exactJson(Transaction tx, Object item) {
    if (item.getClass().getTypeParameters().length > 0) {
      return null;
    }
    try {
      byte[] json = tx.toJson(item);
      return json.length <= LONGEST_JSON
              && item.equals(tx.bind(json, Records.Json.EVENT, item.getClass()))
          ? new String(json, UTF_8)
          : null;
    } catch (RuntimeException doesNotBind) {
      return null;
    }
  }

  /**
   * The equal one of the items that the present code gives, or else a copy.
   *
   * @param code loads the application's classes
   */
  @SuppressWarnings("unchecked") // An action that takes another class fails its run.
  <T> T among(Transaction tx, List<T> present, ClassLoader code, String stage) {
    for (T item : present) {
      if (Values.digest(tx, item).equals(digest)) {
        return item;
      }
    }
    try {
      Class<?> own = Class.forName(Optional.ofNullable(type).orElseThrow(), false, code);
      return (T) tx.bind(Objects.requireNonNull(json).getBytes(UTF_8), Records.Json.EVENT, own);
    } catch (ClassNotFoundException | RuntimeException unfit) {
      throw new IllegalStateException(
          "the stage %s no longer gives an item with which it began; deploy code that does"
              .formatted(stage),
          unfit);
    }
  }
}
