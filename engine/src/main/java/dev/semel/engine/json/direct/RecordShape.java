package dev.semel.engine.json.direct;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.OptBoolean;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides whether Jackson would treat a record as just its components, in order. Only three of its
 * annotations are understood, each in its plainest form.
 */
final class RecordShape {
  private RecordShape() {}

  /** Throws {@link Unusual} if anything about the record could make Jackson act otherwise. */
  static void check(Class<?> type, ObjectMapper jackson) throws NoSuchMethodException {
    RecordComponent[] components = type.getRecordComponents();
    Unusual.unless(components.length <= RecordCodec.MOST_FIELDS);
    Unusual.unless(Arrays.stream(type.getInterfaces()).allMatch(RecordShape::isMarker));
    Unusual.unless(jacksons(type).stream().allMatch(RecordShape::isNonNull));

    List<AnnotatedElement> others = new ArrayList<>(List.of(type.getDeclaredFields()));
    Stream.<Executable[]>of(type.getDeclaredMethods(), type.getDeclaredConstructors())
        .flatMap(Arrays::stream)
        .forEach(
            code -> {
              others.add(code);
              others.addAll(List.of(code.getParameters()));
            });
    for (int i = 0; i < components.length; i++) {
      // The compiler copies a component's annotations to each of these.
      List<AnnotatedElement> copies =
          List.of(
              components[i].getAccessor(),
              field(type, components[i]),
              constructor(type).getParameters()[i]);
      List<Annotation> annotations = jacksons(copies.getFirst());
      Unusual.unless(
          annotations.size() <= 1 && annotations.stream().allMatch(RecordShape::isPlain));
      Unusual.unless(copies.stream().allMatch(copy -> jacksons(copy).equals(annotations)));
      others.removeAll(copies);
    }
    Unusual.unless(others.stream().allMatch(other -> jacksons(other).isEmpty()));

    // Jackson also sees any method that is named like a getter or a setter.
    List<String> names = Arrays.stream(components).map(RecordShape::name).toList();
    JavaType seen = jackson.constructType(type);
    Unusual.unless(names(jackson.getSerializationConfig().introspect(seen)).equals(names));
    Unusual.unless(names(jackson.getDeserializationConfig().introspect(seen)).equals(names));
    for (Method method : type.getMethods()) {
      Unusual.unless(names.contains(method.getName()) || !isGetterOfComponent(method, components));
    }
  }

  static Constructor<?> constructor(Class<?> type) throws NoSuchMethodException {
    return type.getDeclaredConstructor(
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new));
  }

  static String name(RecordComponent component) {
    JsonProperty renamed = component.getAccessor().getAnnotation(JsonProperty.class);
    return renamed == null || renamed.value().isEmpty() ? component.getName() : renamed.value();
  }

  static boolean isUnwrapped(RecordComponent component) {
    return component.getAccessor().isAnnotationPresent(JsonUnwrapped.class);
  }

  static boolean writesNulls(Class<?> type) {
    return !type.isAnnotationPresent(JsonInclude.class);
  }

  /** Jackson prefers {@code getName()} or {@code isName()} to the accessor {@code name()}. */
  private static boolean isGetterOfComponent(Method method, RecordComponent[] components) {
    String property = method.getName().replaceFirst("^(get|is)", "");
    return !property.equals(method.getName())
        && Arrays.stream(components).anyMatch(it -> it.getName().equalsIgnoreCase(property));
  }

  private static AnnotatedElement field(Class<?> type, RecordComponent component) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> field.getName().equals(component.getName()))
        .findAny()
        .orElseThrow(Unusual::new);
  }

  private static List<String> names(BeanDescription description) {
    return description.findProperties().stream().map(BeanPropertyDefinition::getName).toList();
  }

  private static boolean isMarker(Class<?> type) {
    return type.getMethods().length == 0
        && type.getInterfaces().length == 0
        && jacksons(type).isEmpty();
  }

  private static boolean isNonNull(Annotation annotation) {
    return annotation instanceof JsonInclude include
        && include.value() == JsonInclude.Include.NON_NULL
        && include.content() == JsonInclude.Include.ALWAYS;
  }

  private static boolean isPlain(Annotation annotation) {
    return switch (annotation) {
      case JsonUnwrapped it -> it.enabled() && it.prefix().isEmpty() && it.suffix().isEmpty();
      case JsonProperty it ->
          !it.required()
              && it.isRequired() == OptBoolean.DEFAULT
              && it.access() == JsonProperty.Access.AUTO
              && it.index() == JsonProperty.INDEX_UNKNOWN;
      default -> false;
    };
  }

  /** The annotations that Jackson may act on. */
  private static List<Annotation> jacksons(AnnotatedElement element) {
    return Arrays.stream(element.getAnnotations())
        .filter(
            annotation -> {
              Class<?> kind = annotation.annotationType();
              return kind.isAnnotationPresent(JacksonAnnotation.class)
                  || kind.isAnnotationPresent(JacksonAnnotationsInside.class)
                  || kind.getName().startsWith("com.fasterxml.")
                  || kind.getName().startsWith("java.beans.");
            })
        .toList();
  }
}
