package dev.semel.api;

import java.util.Optional;

/** One key's named records. Valid only until the handler that was given it returns. */
public interface Records {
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
}
