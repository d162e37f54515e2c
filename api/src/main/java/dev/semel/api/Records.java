package dev.semel.api;

import java.util.Optional;

/** One key's named records. Valid only until the handler that was given it returns. */
public interface Records {
  /** The key that these records belong to. */
  String key();

  /**
   * Reads a record, seeing this handler's own writes. Stored fields that {@code type} lacks are
   * ignored, so that old and new code can run side by side. {@code byte[].class} gives a copy of
   * the stored bytes.
   *
   * @throws IllegalArgumentException if the name has half of a surrogate pair, as for a write
   */
  <T> Optional<T> get(String name, Class<T> type);
}
