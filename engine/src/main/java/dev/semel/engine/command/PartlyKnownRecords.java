package dev.semel.engine.command;

import dev.semel.engine.json.StoredRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The records that one run has read, as types that may lack some of their fields. If it writes one
 * back, those fields stay, so an older jar does not drop what a newer one has added.
 */
final class PartlyKnownRecords {
  /** By name, and then by class, since a handler may read one record as several types. */
  private final Map<String, Map<Class<?>, StoredRecord<?>>> records = new HashMap<>();

  synchronized void note(String name, StoredRecord<?> record) {
    records
        .computeIfAbsent(name, _ -> new LinkedHashMap<>())
        .put(record.value().getClass(), record);
  }

  synchronized void forget(String name) {
    records.remove(name);
  }

  /**
   * The JSON of a value that is to be stored, with the fields that its type did not know. This runs
   * the application's code, so it holds no lock.
   */
  byte[] complete(String name, Object value, byte[] json) {
    List<StoredRecord<?>> reads = readsOf(name);
    for (int i = 0; i < reads.size(); i++) {
      if (reads.get(i).hasUnknownFields() && reads.get(i).isRewrittenBy(value)) {
        return reads.remove(i).carryInto(json, reads);
      }
    }
    return json;
  }

  private synchronized List<StoredRecord<?>> readsOf(String name) {
    return new ArrayList<>(records.getOrDefault(name, Map.of()).values());
  }
}
