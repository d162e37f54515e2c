package dev.semel.peers.app;

import org.jspecify.annotations.Nullable;

/** A group's records, by {@link #row}. Nothing expires: a run is shorter than the retention. */
public interface RecordStore {
  byte @Nullable [] get(String row);

  void put(String row, byte[] value);

  /** The row of one of a key's named records. */
  static String row(String key, String name) {
    return key + '\n' + name;
  }

  /** The row of a command's first answer. */
  static String idempotencyRow(String key, String idempotencyKey) {
    return key + '\t' + idempotencyKey;
  }
}
