package dev.semel.app.json;

import static java.util.stream.Collectors.groupingBy;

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
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A field of a class, with its annotations. Jackson also takes those from its getter, its setter
 * and its creator's parameter, and from annotations that bundle others.
 */
final class Property {
  /** A class's methods by their plain names, and its creators' parameters by their JSON names. */
  private record Members(
      Map<String, List<Method>> methods, Map<String, List<Parameter>> parameters) {
    static Members of(Class<?> owner) {
      List<Method> methods =
          ApplicationTypes.of(owner).stream()
              .flatMap(type -> Stream.of(type.getDeclaredMethods()))
              .toList();
      return new Members(
          methods.stream().collect(groupingBy(it -> plain(it.getName()))),
          Stream.<Executable>concat(
                  Stream.of(owner.getDeclaredConstructors()),
                  methods.stream().filter(it -> it.isAnnotationPresent(JsonCreator.class)))
              .flatMap(creator -> Stream.of(creator.getParameters()))
              .collect(groupingBy(it -> nameIn(it.getAnnotation(JsonProperty.class), ""))));
    }

    List<Method> namedAfter(Field field, Class<?> owner) {
      List<Method> named = new ArrayList<>();
      for (String prefix : owner.isRecord() ? List.of("") : List.of("get", "is", "set", "")) {
        for (Method method : methods.getOrDefault(prefix + plain(field.getName()), List.of())) {
          int count = method.getParameterCount();
          if (prefix.isEmpty() ? count <= 1 : count == (prefix.equals("set") ? 1 : 0)) {
            named.add(method);
          }
        }
      }
      // Those of a field "id" are not those of a field "_id" that has its own.
      boolean hasUnderscore = field.getName().contains("_");
      List<Method> exact =
          named.stream().filter(it -> it.getName().contains("_") == hasUnderscore).toList();
      return exact.isEmpty() ? named : exact;
    }

    private static String plain(String name) {
      return name.replace("_", "").toLowerCase(Locale.ROOT);
    }
  }

  private static final ClassValue<Members> MEMBERS =
      new ClassValue<>() {
        @Override
        protected Members computeValue(Class<?> type) {
          return Members.of(type);
        }
      };

  final Field field;

  /** Its name in JSON. */
  final String name;

  private final Map<Class<?>, List<Annotation>> annotations = new HashMap<>();
  private final @Nullable Method getter;

  Property(Class<?> owner, Field field) {
    Members members = MEMBERS.get(owner);
    this.field = field;
    List<Method> named = members.namedAfter(field, owner);
    List<Method> accessors = named.stream().filter(it -> !isIgnoredHelper(it, named)).toList();
    getter =
        accessors.stream()
            .filter(it -> it.getParameterCount() == 0 && it.trySetAccessible())
            .findFirst()
            .orElse(null);
    // Jackson takes them in this order for writing, and in the reverse one for reading.
    accessors.stream().filter(it -> it.getParameterCount() == 0).forEach(this::addAnnotationsOf);
    addAnnotationsOf(field);
    accessors.stream().filter(it -> it.getParameterCount() == 1).forEach(this::addAnnotationsOf);
    name = nameIn(find(JsonProperty.class), field.getName());
    members.parameters.getOrDefault(name, List.of()).forEach(this::addAnnotationsOf);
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
    return !annotations.isEmpty()
        && (all(JsonIgnoreProperties.class).anyMatch(it -> List.of(it.value()).contains(part.name))
            || all(JsonIncludeProperties.class)
                .anyMatch(it -> !List.of(it.value()).contains(part.name)));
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
    return all(JsonSetter.class)
        .anyMatch(it -> it.nulls() == Nulls.AS_EMPTY || it.nulls() == Nulls.SKIP);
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
  private boolean isIgnoredHelper(Method method, List<Method> named) {
    return isIgnored(method, named) && (!hasTheFieldsType(method) || hasARival(method, named));
  }

  /** A private field's getter may convert it, unless to a boolean. */
  private boolean hasTheFieldsType(Method method) {
    boolean isPublic = Modifier.isPublic(field.getModifiers());
    Class<?> type = boxed(field.getType());
    if (method.getParameterCount() == 1) {
      Class<?> taken = boxed(method.getParameterTypes()[0]);
      return isPublic
          ? taken == type
          : type.isAssignableFrom(taken) || taken.isAssignableFrom(type);
    } else if (isPublic) {
      return method.getReturnType().isAssignableFrom(field.getType());
    }
    return boxed(method.getReturnType()) != Boolean.class
        || type == Boolean.class
        || type == AtomicBoolean.class
        || isLazy();
  }

  /** Lombok keeps the result of a lazy getter in such a field. */
  private boolean isLazy() {
    return field
        .getGenericType()
        .getTypeName()
        .equals(AtomicReference.class.getName() + "<java.lang.Object>");
  }

  /** Whether the field has another getter, or another setter, that is not ignored. */
  private static boolean hasARival(Method method, List<Method> all) {
    return all.stream()
        .filter(it -> it.getParameterCount() == method.getParameterCount() && !it.isBridge())
        .anyMatch(it -> it.getName().matches("(get|is|set)\\p{Lu}.*") && !isIgnored(it, all));
  }

  /** A method shares its annotations with those that it overrides. */
  private static boolean isIgnored(Method method, List<Method> all) {
    return all.stream()
        .filter(it -> it.getName().equals(method.getName()))
        .filter(it -> Arrays.equals(it.getParameterTypes(), method.getParameterTypes()))
        .flatMap(it -> Stream.of(it.getDeclaredAnnotations()))
        .anyMatch(
            it ->
                it instanceof JsonIgnore
                    || it.annotationType().isAnnotationPresent(JsonIgnore.class));
  }

  private static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  private void addAnnotationsOf(AnnotatedElement place) {
    List<Class<?>> bundles = new ArrayList<>();
    for (Annotation annotation : place.getDeclaredAnnotations()) {
      Class<?> kind = annotation.annotationType();
      List<Annotation> ofItsKind = annotations.computeIfAbsent(kind, _ -> new ArrayList<>());
      ofItsKind.add(annotation);
      if (ofItsKind.size() == 1 && kind.isAnnotationPresent(JacksonAnnotationsInside.class)) {
        bundles.add(kind);
      }
    }
    bundles.forEach(this::addAnnotationsOf);
  }

  private <A extends Annotation> @Nullable A find(Class<A> kind) {
    List<Annotation> found = annotations.get(kind);
    return found == null ? null : kind.cast(found.getFirst());
  }

  private <A extends Annotation> Stream<A> all(Class<A> kind) {
    return annotations.getOrDefault(kind, List.of()).stream().map(kind::cast);
  }
}
