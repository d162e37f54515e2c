package dev.semel.api;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One key's named records. Valid only until the handler that was given it returns. */
public interface Records {
  int MOST_NAMES = 1000;

  /** The key that these records belong to. */
  String key();

  /**
   * Reads a record, seeing this handler's own writes. Stored fields that {@code type} lacks are
   * ignored, and the run then cannot replace, copy or delete the record. A primitive that is
   * missing throws, unless it has {@code @JsonProperty(defaultValue)}. {@code byte[].class} gives a
   * copy of the stored bytes.
   *
   * <p>Here and in a write, a name with half of a surrogate pair fails the run: a command gets 400.
   */
  <T> Optional<T> get(String name, Class<T> type);

  /**
   * The names of the first {@code limit} records that start with a prefix, in the order of their
   * code points. It sees this handler's own writes. Fewer names than the limit are all that there
   * are.
   *
   * <p>Its cost grows with the number of the key's records that have a lifetime, and not with that
   * of its permanent ones.
   *
   * @param after the last name of the page before, or null for the first page
   * @param limit from 1 to {@value #MOST_NAMES}
   */
  default List<String> names(String prefix, @Nullable String after, int limit) {
    throw new UnsupportedOperationException(getClass().getName() + " does not list records");
  }
}
