package dev.semel.app;

import dev.semel.app.json.PartlyKnownRecords;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the objects that a run holds for the sake of their unknown fields. Later records are bound
 * and let go, so a write that might need their objects is refused.
 */
final class ReadLimit {
  /** Small maps take about this much. Most classes take less. */
  private static final int OBJECT_BYTES_PER_STORED_BYTE = 16;

  /**
   * What is still known of the records that are not held.
   *
   * @param narrowClasses by name, the classes that a partly known record was read as
   */
  private record NotHeld(Set<Class<?>> classes, Map<String, Set<Class<?>>> narrowClasses) {}

  private final PartlyKnownRecords held;
  private final long mostHeldBytes;
  private long heldBytes;
  private @Nullable NotHeld notHeld;

  ReadLimit(PartlyKnownRecords held, long mostRunBytes) {
    this.held = held;
    mostHeldBytes = mostRunBytes / OBJECT_BYTES_PER_STORED_BYTE;
  }

  <T> T read(String name, byte[] json, Class<T> type) {
    boolean isHeld = held.holds(name);
    if (isHeld || heldBytes < mostHeldBytes) {
      heldBytes += isHeld ? 0 : json.length;
      return held.read(name, json, type);
    }
    NotHeld rest = notHeld == null ? new NotHeld(new HashSet<>(), new HashMap<>()) : notHeld;
    notHeld = rest;
    PartlyKnownRecords.Unheld<T> record = PartlyKnownRecords.bindOnly(json, type);
    rest.classes.addAll(record.classes());
    if (record.isPartlyKnown()) {
      Set<Class<?>> narrow = rest.narrowClasses.computeIfAbsent(name, _ -> new HashSet<>());
      narrow.addAll(record.classes());
      narrow.add(record.value().getClass());
    }
    return record.value();
  }

  void onDeleted(String name) {
    held.onDeleted(name);
    if (notHeld != null) {
      notHeld.narrowClasses.remove(name);
    }
  }

  /** Throws if storing this value could drop an unknown field, or give it to the wrong object. */
  void checkWrite(String name, Object value) {
    if (notHeld == null || value instanceof byte[]) {
      return;
    }
    Set<Class<?>> narrow = notHeld.narrowClasses.get(name);
    if ((narrow != null && PartlyKnownRecords.mayContinue(value, narrow))
        || (held.isPartlyKnown(name) && PartlyKnownRecords.hasObjectOf(value, notHeld.classes))) {
      throw new OverLimit(
          "with this node's heap, a record with unknown fields can be written back only from the"
              + " first "
              + mostHeldBytes
              + " bytes that a handler reads");
    }
  }
}
