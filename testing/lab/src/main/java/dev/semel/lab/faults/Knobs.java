package dev.semel.lab.faults;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;

/** Sets the static fields behind which an experiment has put its changes. The product has none. */
public final class Knobs {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Map<Field, Object> originals = new HashMap<>();

  /** Throws an {@link IllegalArgumentException} that names a field which cannot take its value. */
  public static void check(Map<String, String> knobs) {
    Knobs trial = new Knobs();
    try {
      trial.set(knobs);
    } finally {
      trial.set(Map.of());
    }
  }

  /** Gives each {@code CLASS.FIELD} its value, as JSON, and all others their original ones. */
  void set(Map<String, String> knobs) {
    try {
      Map<Field, Object> values = new HashMap<>(originals);
      for (Map.Entry<String, String> knob : knobs.entrySet()) {
        Field field = fieldNamed(knob.getKey());
        values.put(field, JSON.readValue(knob.getValue(), field.getType()));
      }
      for (Map.Entry<Field, Object> value : values.entrySet()) {
        Object before = value.getKey().get(this); // This fails unless the field is static.
        value.getKey().set(this, value.getValue());
        originals.putIfAbsent(value.getKey(), before);
      }
    } catch (ReflectiveOperationException | JsonProcessingException e) {
      throw new IllegalArgumentException("cannot set " + knobs + ": " + e, e);
    }
  }

  private static Field fieldNamed(String name) throws ReflectiveOperationException {
    int dot = Math.max(0, name.lastIndexOf('.'));
    Field field = Class.forName(name.substring(0, dot)).getDeclaredField(name.substring(dot + 1));
    field.setAccessible(true);
    return field;
  }
}
