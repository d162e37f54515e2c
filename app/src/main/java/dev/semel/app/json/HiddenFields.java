package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.impl.UnknownSerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to write an object of which Jackson sees no field, although it has some. It would be
 * stored or sent as {@code {}}. An object that really is empty is still written that way.
 */
final class HiddenFields extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  private record OwnState(List<Field> fields, List<Property> nearestFirst) {}

  private static final ClassValue<OwnState> OWN_STATE =
      new ClassValue<>() {
        @Override
        protected OwnState computeValue(Class<?> type) {
          List<Property> own =
              ApplicationTypes.of(type).isEmpty()
                  ? List.of()
                  : state(type).stream()
                      .filter(it -> !ApplicationTypes.of(it.field.getDeclaringClass()).isEmpty())
                      .filter(it -> it.field.trySetAccessible())
                      .toList();
          return new OwnState(
              own.stream().map(it -> it.field).toList(),
              own.stream().sorted(Comparator.comparingInt(Property::reach)).toList());
        }
      };

  /** The fields that the application's classes declare, and have not said to leave out. */
  static List<Field> ownState(Class<?> type) {
    return OWN_STATE.get(type).fields;
  }

  /**
   * The same fields, with those first that tell two objects apart without a look at many others.
   */
  static List<Property> ownProperties(Class<?> type) {
    return OWN_STATE.get(type).nearestFirst;
  }

  /** Reads a field of {@link #ownState}. */
  static @Nullable Object valueOf(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("an application's fields are open to Semel", e);
    }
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

  private static List<Property> state(Class<?> type) {
    Set<String> ignored = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Class<?> each : ApplicationTypes.of(type)) {
      JsonIgnoreProperties listed = each.getAnnotation(JsonIgnoreProperties.class);
      Collections.addAll(ignored, listed == null ? new String[0] : listed.value());
    }
    JsonIncludeProperties only = type.getAnnotation(JsonIncludeProperties.class);
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(each -> Stream.of(each.getDeclaredFields()))
        .filter(HiddenFields::holdsState)
        .map(field -> new Property(type, field))
        .filter(it -> !it.isIgnored())
        .filter(it -> !ignored.contains(it.name) && !ignored.contains(it.field.getName()))
        .filter(it -> only == null || List.of(only.value()).contains(it.name))
        .toList();
  }

  private static boolean holdsState(Field field) {
    int modifiers = field.getModifiers();
    return !field.isSynthetic()
        && !Modifier.isStatic(modifiers)
        && !Modifier.isTransient(modifiers);
  }
}
