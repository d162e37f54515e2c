package dev.semel.engine.command;

import dev.semel.engine.json.StoredRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The records that one run has read as a type which lacks some of their fields. If it writes one
 * back, those fields stay, so an older jar does not drop what a newer one has added.
 */
final class PartlyKnownRecords {
  /** By name, and then by class, since a handler may read one record as several types. */
  private final Map<String, Map<Class<?>, StoredRecord<?>>> records = new HashMap<>();

  synchronized void note(String name, StoredRecord<?> record) {
    if (record.hasUnknownFields()) {
      records
          .computeIfAbsent(name, _ -> new LinkedHashMap<>())
          .put(record.value().getClass(), record);
    }
  }

  synchronized void forget(String name) {
    records.remove(name);
  }

  /** The JSON of a value that is to be stored, with the fields that its type did not know. */
  byte[] complete(String name, Object value, byte[] json) {
    StoredRecord<?> earlier = rewrittenBy(name, value);
    // This runs the application's code, so it holds no lock.
    return earlier == null ? json : earlier.carryInto(json);
  }

  private synchronized @Nullable StoredRecord<?> rewrittenBy(String name, Object value) {
    for (StoredRecord<?> record : records.getOrDefault(name, Map.of()).values()) {
      if (record.isRewrittenBy(value)) {
        return record;
      }
    }
    return null;
  }
}
