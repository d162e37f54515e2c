package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A field of a class, with its annotations. Jackson also takes those from its getter, its setter
 * and its constructor's parameter, and from annotations that bundle others.
 */
final class Property {
  final Field field;

  /** Its name in JSON. */
  final String name;

  private final Map<Class<?>, Annotation> annotations = new HashMap<>();
  private final @Nullable Method getter;

  Property(Class<?> owner, Field field) {
    List<Method> accessors =
        ApplicationTypes.of(owner).stream()
            .flatMap(type -> Stream.of(type.getDeclaredMethods()))
            .filter(it -> isNamedAfter(it, field, "") || isBeanAccessor(it, field, owner))
            .toList();
    this.field = field;
    getter =
        accessors.stream()
            .filter(it -> it.getParameterCount() == 0 && !isNamedAfter(it, field, "set"))
            .filter(Method::trySetAccessible)
            .findFirst()
            .orElse(null);
    accessors.forEach(this::addAnnotationsOf);
    addAnnotationsOf(field);
    name = nameIn(find(JsonProperty.class), field.getName());
    for (Constructor<?> constructor : owner.getDeclaredConstructors()) {
      for (Parameter parameter : constructor.getParameters()) {
        if (nameIn(parameter.getAnnotation(JsonProperty.class), "").equals(name)) {
          addAnnotationsOf(parameter);
        }
      }
    }
  }

  static String nameIn(@Nullable JsonProperty named, String otherwise) {
    return named == null || named.value().isEmpty() ? otherwise : named.value();
  }

  @Nullable JsonFormat format() {
    return find(JsonFormat.class);
  }

  /** Whether it says that it is not to be stored. */
  boolean isIgnored() {
    return Stream.of(JsonIgnore.class, JsonBackReference.class, JacksonInject.class)
            .anyMatch(annotations::containsKey)
        || field.getType().isAnnotationPresent(JsonIgnoreType.class);
  }

  /** Whether it says to store its value, or its value's elements, without that field. */
  boolean leavesOut(Property part) {
    JsonIgnoreProperties ignored = find(JsonIgnoreProperties.class);
    JsonIncludeProperties included = find(JsonIncludeProperties.class);
    return (ignored != null && List.of(ignored.value()).contains(part.name))
        || (included != null && !List.of(included.value()).contains(part.name));
  }

  boolean sortsMaps() {
    JsonPropertyOrder order = find(JsonPropertyOrder.class);
    JsonFormat format = format();
    return (order != null && order.alphabetic())
        || (format != null
            && List.of(format.with()).contains(JsonFormat.Feature.WRITE_SORTED_MAP_ENTRIES));
  }

  /** Whether it says to read a null as an empty value, or as the field's default. */
  boolean replacesNulls() {
    JsonSetter setter = find(JsonSetter.class);
    return setter != null
        && Stream.of(setter.nulls(), setter.contentNulls())
            .anyMatch(it -> it == Nulls.AS_EMPTY || it == Nulls.SKIP);
  }

  /** Whether its type is a simple one, whose values refer to none of the application's objects. */
  boolean isScalar() {
    Class<?> type = field.getType();
    return type.isPrimitive()
        || type.isEnum()
        || (Comparable.class.isAssignableFrom(type) && ApplicationTypes.of(type).isEmpty());
  }

  /** The field's own value, if it has no getter. */
  @Nullable Object throughGetter(Object owner) {
    try {
      return getter == null ? field.get(owner) : getter.invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(getter + " failed", e);
    }
  }

  private static boolean isBeanAccessor(Method method, Field field, Class<?> owner) {
    return !owner.isRecord()
        && Stream.of("get", "is", "set").anyMatch(prefix -> isNamedAfter(method, field, prefix));
  }

  private static boolean isNamedAfter(Method method, Field field, String prefix) {
    return method.getName().equalsIgnoreCase(prefix + field.getName());
  }

  private void addAnnotationsOf(AnnotatedElement place) {
    List<Class<?>> bundles = new ArrayList<>();
    for (Annotation annotation : place.getDeclaredAnnotations()) {
      Class<?> kind = annotation.annotationType();
      if (annotations.putIfAbsent(kind, annotation) == null
          && kind.isAnnotationPresent(JacksonAnnotationsInside.class)) {
        bundles.add(kind);
      }
    }
    bundles.forEach(this::addAnnotationsOf);
  }

  private <A extends Annotation> @Nullable A find(Class<A> kind) {
    return kind.cast(annotations.get(kind));
  }
}
