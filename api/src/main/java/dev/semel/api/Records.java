package dev.semel.api;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One key's named records. Valid only until the handler that was given it returns.
 *
 * <p>Read few records in one run. Each of the first 16 that must come from disk restarts the run,
 * and up to 256 more are read while other keys' requests wait. Take names from the input or from
 * other records. A name that differs at each run, such as a random one, costs several runs and a
 * disk read, and a run with over 256 of those gets 429.
 */
public interface Records {
  int MOST_NAMES = 1000;

  /** What a piece of JSON is, which decides the rules by which it is {@linkplain #bind bound}. */
  enum Json {
    /** A record's value. */
    RECORD,
    /** A value that must have each field of its class which is not {@code @Nullable}. */
    EVENT,
    /** A service's answer to a call. */
    ANSWER,
    /** What a message's command has returned. */
    REPLY
  }

  /** The key that these records belong to. */
  String key();

  /**
   * Reads a record, seeing this handler's own writes. Stored fields that {@code type} lacks are
   * ignored, and the run then cannot replace, copy or delete the record. A primitive that is
   * missing throws, unless it has {@code @JsonProperty(defaultValue)}. {@code byte[].class} gives a
   * copy of the stored bytes.
   *
   * <p>A field that is null, or is named in {@code @JsonIgnoreProperties}, may be dropped; {@code
   * ignoreUnknown} is not enough. A constant or subtype that reads as a fallback, or a value wider
   * than its type, bars writes as a lacking field does. A record with different values under two
   * names of one field throws. Every record can be read as a {@code Map}.
   *
   * <p>Here and in a write, a name with half of a surrogate pair fails the run: a command gets 400.
   */
  <T> Optional<T> get(String name, Class<T> type);

  /**
   * For a library that keeps JSON for a later run, as {@link Workflow} keeps an answer: binds it.
   * Fields that {@code type} lacks are ignored, and bar no write.
   */
  default <T> T bind(byte[] json, Json kind, Class<T> type) {
    throw new UnsupportedOperationException("this class has no bind; test with Sandbox");
  }

  /**
   * The names of the first {@code limit} records that start with a prefix, in the order of their
   * code points. It sees this handler's own writes. Fewer names than the limit are all that there
   * are.
   *
   * <p>Its cost grows with the number of the key's records that have a lifetime, and not with that
   * of its permanent ones. The first listing of a range reads the disk and restarts the run. A run
   * that lists over 100,000 names gets 413.
   *
   * @param after the last name of the page before, or null for the first page
   * @param limit from 1 to {@value #MOST_NAMES}
   */
  default List<String> names(String prefix, @Nullable String after, int limit) {
    throw new UnsupportedOperationException(getClass().getName() + " does not list records");
  }
}
