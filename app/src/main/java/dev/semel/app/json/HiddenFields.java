package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.impl.UnknownSerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses to write an object of which Jackson sees no field, although it has some. It would be sent
 * as {@code {}}. An object that really is empty is still written that way.
 */
final class HiddenFields extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public JsonSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
    Class<?> type = description.getBeanClass();
    if ((standard instanceof UnknownSerializer || standard instanceof BeanSerializerBase)
        && description.findAnyGetter() == null
        && description.findProperties().stream().noneMatch(BeanPropertyDefinition::couldSerialize)
        && stateOf(config, description).findAny().isPresent()) {
      throw new IllegalArgumentException(
          type.getName() + " would lose all its fields; make it a record, or give it getters");
    }
    return standard;
  }

  /** The fields that hold an object's value, but for those that an annotation leaves out. */
  private static Stream<Field> stateOf(SerializationConfig config, BeanDescription description) {
    var listed =
        config.getDefaultPropertyIgnorals(description.getBeanClass(), description.getClassInfo());
    Set<String> ignored = new HashSet<>(listed == null ? Set.of() : listed.getIgnored());
    for (AnnotatedMethod method : description.getClassInfo().memberMethods()) {
      if (method.hasAnnotation(JsonIgnore.class)) {
        ignored.add(method.getName());
        ignored.add(method.getName().replaceFirst("^(get|set|is)", ""));
      }
    }
    return Stream.<Class<?>>iterate(
            description.getBeanClass(), Objects::nonNull, Class::getSuperclass)
        .flatMap(each -> Stream.of(each.getDeclaredFields()))
        .filter(field -> holdsState(field) && !field.isAnnotationPresent(JsonIgnore.class))
        .filter(field -> ignored.stream().noneMatch(field.getName()::equalsIgnoreCase));
  }

  private static boolean holdsState(Field field) {
    int modifiers = field.getModifiers();
    return !field.isSynthetic()
        && !Modifier.isStatic(modifiers)
        && !Modifier.isTransient(modifiers);
  }
}
