package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.annotation.Annotation;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A field of a class, with its annotations. Jackson also takes those from its getter, its setter
 * and its creator's parameter, and from annotations that bundle others.
 */
final class Property {
  final Field field;

  /** Its name in JSON. */
  final String name;

  private final Map<Class<?>, Annotation> annotations = new HashMap<>();
  private final @Nullable Method getter;

  Property(Class<?> owner, Field field) {
    List<Method> methods =
        ApplicationTypes.of(owner).stream()
            .flatMap(type -> Stream.of(type.getDeclaredMethods()))
            .toList();
    this.field = field;
    List<Method> named = methods.stream().filter(it -> isAccessor(it, field, owner)).toList();
    List<Method> accessors = named.stream().filter(it -> !isIgnoredRival(it, named)).toList();
    getter =
        accessors.stream()
            .filter(it -> it.getParameterCount() == 0 && it.trySetAccessible())
            .findFirst()
            .orElse(null);
    accessors.forEach(this::addAnnotationsOf);
    addAnnotationsOf(field);
    name = nameIn(find(JsonProperty.class), field.getName());
    List<Executable> creators = new ArrayList<>(List.of(owner.getDeclaredConstructors()));
    methods.stream().filter(it -> it.isAnnotationPresent(JsonCreator.class)).forEach(creators::add);
    for (Executable creator : creators) {
      for (Parameter parameter : creator.getParameters()) {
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

  /** How far its value may lead: to no other object, to its own parts, or to any object. */
  int reach() {
    Class<?> type = field.getType();
    if (type.isPrimitive()
        || type.isEnum()
        || (Comparable.class.isAssignableFrom(type) && ApplicationTypes.of(type).isEmpty())) {
      return 0;
    }
    return ApplicationTypes.of(type).isEmpty() || hasAnIdentity(type) ? 2 : 1;
  }

  static boolean hasAnIdentity(Class<?> type) {
    return ApplicationTypes.of(type).stream()
        .anyMatch(it -> it.isAnnotationPresent(JsonIdentityInfo.class));
  }

  /** The field's own value, if it has no getter. */
  @Nullable Object throughGetter(Object owner) {
    try {
      return getter == null ? field.get(owner) : getter.invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(getter + " failed", e);
    }
  }

  /**
   * A helper such as {@code isPaid()} for a time {@code paid} does not speak for the field,
   * although Jackson drops the field if that helper is ignored.
   */
  private static boolean isAccessor(Method method, Field field, Class<?> owner) {
    String name = method.getName().replace("_", "");
    String own = field.getName().replace("_", "");
    boolean isGetter = method.getParameterCount() == 0;
    List<String> prefixes =
        owner.isRecord() ? List.of("") : isGetter ? List.of("", "get", "is") : List.of("", "set");
    if (prefixes.stream().noneMatch(prefix -> name.equalsIgnoreCase(prefix + own))) {
      return false;
    }
    if (Modifier.isPublic(field.getModifiers())) {
      // It needs no accessor, so a method of another type is a helper.
      return field.getType() == (isGetter ? method.getReturnType() : method.getParameterTypes()[0]);
    }
    Class<?> type = boxed(field.getType());
    if (isGetter) {
      return boxed(method.getReturnType()) != Boolean.class
          || type == Boolean.class
          || type == AtomicBoolean.class;
    }
    Class<?> taken = boxed(method.getParameterTypes()[0]);
    return method.getParameterCount() == 1
        && (type.isAssignableFrom(taken) || taken.isAssignableFrom(type));
  }

  /** Of two getters, or two setters, one that is ignored while the other is not is a helper too. */
  private static boolean isIgnoredRival(Method method, List<Method> all) {
    return isIgnored(method, all)
        && all.stream()
            .filter(it -> it.getParameterCount() == method.getParameterCount() && !it.isBridge())
            .anyMatch(it -> it.getName().matches("(get|is|set)\\p{Lu}.*") && !isIgnored(it, all));
  }

  /** A method shares its annotations with those that it overrides. */
  private static boolean isIgnored(Method method, List<Method> all) {
    return all.stream()
        .filter(it -> it.getName().equals(method.getName()))
        .filter(it -> Arrays.equals(it.getParameterTypes(), method.getParameterTypes()))
        .anyMatch(it -> it.isAnnotationPresent(JsonIgnore.class));
  }

  private static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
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
