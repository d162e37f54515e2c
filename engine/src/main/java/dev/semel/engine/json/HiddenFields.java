package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.impl.UnknownSerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to write an object of which Jackson sees no field, although it has some. It would be
 * stored or sent as {@code {}}. An object that really is empty is still written that way.
 */
final class HiddenFields extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  private static final ClassValue<List<Field>> OWN_STATE =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return state(type).stream()
              .filter(field -> !ApplicationTypes.of(field.getDeclaringClass()).isEmpty())
              .filter(Field::trySetAccessible)
              .toList();
        }
      };

  /** The fields that the application's classes declare, and have not said to leave out. */
  static List<Field> ownState(Class<?> type) {
    return OWN_STATE.get(type);
  }

  /** Reads a field of {@link #ownState}. */
  static @Nullable Object valueOf(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("an application's fields are open to Semel", e);
    }
  }

  /** The field that a method would be the getter or setter of, in any case of its letters. */
  static String fieldOf(Method method, Class<?> owner) {
    String name = method.getName();
    return owner.isRecord() ? name : name.replaceFirst("^(get|is|set)", "");
  }

  /**
   * Whether its class extends one of the JDK's whole collections, and has fields. Those of any
   * other collection are taken to hold its elements.
   */
  static boolean addsStateToACollection(Object collection) {
    Class<?> base = collection.getClass();
    while (!ownState(base).isEmpty()) {
      base = base.getSuperclass();
    }
    return base != collection.getClass()
        && base != Object.class
        && !Modifier.isAbstract(base.getModifiers());
  }

  @Override
  public JsonSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
    Class<?> type = description.getBeanClass();
    if ((standard instanceof UnknownSerializer || standard instanceof BeanSerializerBase)
        && description.findAnyGetter() == null
        && description.findProperties().stream().noneMatch(BeanPropertyDefinition::couldSerialize)
        && !state(type).isEmpty()) {
      throw new IllegalArgumentException(
          type.getName() + " would lose all its fields; make it a record, or give it getters");
    }
    return standard;
  }

  private static List<Field> state(Class<?> type) {
    Set<String> ignored = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Class<?> each : ApplicationTypes.of(type)) {
      JsonIgnoreProperties listed = each.getAnnotation(JsonIgnoreProperties.class);
      Collections.addAll(ignored, listed == null ? new String[0] : listed.value());
      for (Method method : each.getDeclaredMethods()) {
        if (method.isAnnotationPresent(JsonIgnore.class)) {
          ignored.add(fieldOf(method, type));
        }
      }
    }
    JsonIncludeProperties only = type.getAnnotation(JsonIncludeProperties.class);
    List<Field> fields = new ArrayList<>();
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      for (Field field : each.getDeclaredFields()) {
        JsonProperty named = field.getAnnotation(JsonProperty.class);
        if (holdsState(field)
            && !ignored.contains(field.getName())
            && !ignored.contains(Property.nameIn(named, field.getName()))
            && (only == null || List.of(only.value()).contains(field.getName()))) {
          fields.add(field);
        }
      }
    }
    return fields;
  }

  private static boolean holdsState(Field field) {
    int modifiers = field.getModifiers();
    return !field.isAnnotationPresent(JsonIgnore.class)
        && !field.isAnnotationPresent(JsonBackReference.class)
        && !field.isAnnotationPresent(JacksonInject.class)
        && !field.getType().isAnnotationPresent(JsonIgnoreType.class)
        && !field.isSynthetic()
        && !Modifier.isStatic(modifiers)
        && !Modifier.isTransient(modifiers);
  }
}
