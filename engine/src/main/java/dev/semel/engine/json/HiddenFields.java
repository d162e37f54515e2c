package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Refuses to write an object whose fields Jackson does not see. A reply or an effect may leave some
 * out, but not all. A record may leave out only those that are marked as transient or ignored.
 */
final class HiddenFields extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;

  private final boolean forRecords;

  HiddenFields(boolean forRecords) {
    this.forRecords = forRecords;
  }

  @Override
  public JsonSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
    if (description.isRecordType()
        || !(standard instanceof UnknownSerializer || standard instanceof BeanSerializerBase)
        || description.getClassAnnotations().has(JsonIncludeProperties.class)) {
      return standard;
    }
    List<String> hidden = fieldsWithState(config, description);
    int written = description.findAnyGetter() == null ? 0 : 1;
    int unmatched = written;
    for (BeanPropertyDefinition property : description.findProperties()) {
      if (property.couldSerialize()) {
        written++;
        // A getter with another name than any field's is taken to stand for one of them.
        unmatched += hidden.remove(property.getInternalName()) ? 0 : 1;
      }
    }
    String type = description.getBeanClass().getName();
    if (written == 0 && !hidden.isEmpty()) {
      throw new IllegalArgumentException(
          type + " would lose all its fields; make it a record, or give it getters");
    } else if (forRecords && hidden.size() > unmatched) {
      throw new IllegalArgumentException(
          type
              + " would lose fields among "
              + hidden
              + "; give each a getter, or make it transient");
    }
    return standard;
  }

  /** Inherited fields count too, but not those that the application has said to leave out. */
  private static List<String> fieldsWithState(
      SerializationConfig config, BeanDescription description) {
    Set<String> ignored = new HashSet<>();
    for (AnnotatedMethod method : description.getClassInfo().memberMethods()) {
      if (method.hasAnnotation(JsonIgnore.class)) {
        ignored.add(method.getName().replaceFirst("^(get|is|set)", "").toLowerCase(Locale.ROOT));
      }
    }
    var ignorals =
        config.getDefaultPropertyIgnorals(description.getBeanClass(), description.getClassInfo());
    if (ignorals != null) {
      ignorals.getIgnored().forEach(name -> ignored.add(name.toLowerCase(Locale.ROOT)));
    }
    List<String> names = new ArrayList<>();
    for (Class<?> type = description.getBeanClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (holdsState(field) && !ignored.contains(field.getName().toLowerCase(Locale.ROOT))) {
          names.add(field.getName());
        }
      }
    }
    return names;
  }

  private static boolean holdsState(Field field) {
    int modifiers = field.getModifiers();
    return !field.isAnnotationPresent(JsonIgnore.class)
        && !field.isAnnotationPresent(JsonBackReference.class)
        && !field.isAnnotationPresent(JacksonInject.class)
        && !field.isSynthetic()
        && !Modifier.isStatic(modifiers)
        && !Modifier.isTransient(modifiers);
  }
}
