package dev.semel.engine.command;

import dev.semel.engine.json.PartlyKnownRecords;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits the objects that a run holds for the sake of their unknown fields. Later records are bound
 * and let go, so a write that might need their objects is refused.
 */
final class ReadLimit {
  /** Small maps take about this much. Most classes take less. */
  private static final int OBJECT_BYTES_PER_STORED_BYTE = 16;

  /** What is still known of the records that are not held. */
  private record NotHeld(Set<Class<?>> classes, Set<String> partlyKnownNames) {}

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
    NotHeld rest = notHeld == null ? new NotHeld(new HashSet<>(), new HashSet<>()) : notHeld;
    notHeld = rest;
    return PartlyKnownRecords.bindOnly(
        json, type, it -> rest.classes.add(it.getClass()), () -> rest.partlyKnownNames.add(name));
  }

  void onDeleted(String name) {
    held.onDeleted(name);
    if (notHeld != null) {
      notHeld.partlyKnownNames.remove(name);
    }
  }

  /** Throws if storing this value could drop an unknown field, or give it to the wrong object. */
  void checkWrite(String name, Object value) {
    if (notHeld == null || value instanceof byte[]) {
      return;
    }
    if (notHeld.partlyKnownNames.contains(name)
        || (held.isPartlyKnown(name) && PartlyKnownRecords.hasObjectOf(value, notHeld.classes))) {
      throw new OverLimit(
          "with this node's heap, a record with unknown fields can be written back only from the"
              + " first "
              + mostHeldBytes
              + " bytes that a handler reads");
    }
  }
}
