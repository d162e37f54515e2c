package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.impl.UnknownSerializer;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;

/**
 * Refuses to write an object of which Jackson sees no field, although it has some. It would be
 * stored or sent as {@code {}}. An object that really is empty is still written that way.
 */
final class HiddenFields extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
    Class<?> type = description.getBeanClass();
    if (standard instanceof UnknownSerializer
        && Arrays.stream(type.getDeclaredFields()).anyMatch(HiddenFields::holdsState)) {
      throw new IllegalArgumentException(
          type.getName() + " would lose all its fields; make it a record, or give it getters");
    }
    return standard;
  }

  private static boolean holdsState(Field field) {
    int modifiers = field.getModifiers();
    return !field.isAnnotationPresent(JsonIgnore.class)
        && !field.isSynthetic()
        && !Modifier.isStatic(modifiers)
        && !Modifier.isTransient(modifiers);
  }
}
