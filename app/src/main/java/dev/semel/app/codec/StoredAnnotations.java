package dev.semel.app.codec;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonClassDescription;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonRootName;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.OptBoolean;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import dev.semel.app.json.ApplicationTypes;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The annotations of one record component, and the list of those that a stored class may have. */
record StoredAnnotations(Field field, AnnotatedMethod accessor, Parameter parameter) {
  private static final String CURE =
      "Remove the annotation, or put the byte[] that tx.toJson(value) gives";

  /**
   * Jackson writes by the accessor's annotations and reads by the parameter's, so all must agree.
   */
  <A extends Annotation> @Nullable A get(Class<A> kind) {
    List<A> found =
        Stream.of(
                field.getAnnotation(kind),
                accessor.getAnnotation(kind),
                parameter.getAnnotation(kind))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (found.size() > 1) {
      throw new NotStorable("has two different @" + kind.getSimpleName(), "Keep one");
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  /**
   * Refuses each of Jackson's annotations that is not known to leave a record as it was written.
   */
  static void check(Class<?> record, Constructor<?> canonical) {
    for (Class<?> each : ApplicationTypes.of(record)) {
      for (AnnotatedElement part : ApplicationTypes.partsOf(each)) {
        for (Annotation annotation : part.getDeclaredAnnotations()) {
          Class<?> kind = annotation.annotationType();
          boolean isJacksons =
              kind.getPackageName().contains("jackson")
                  || kind.isAnnotationPresent(JacksonAnnotationsInside.class);
          if (isJacksons && !isAllowed(annotation, part, canonical)) {
            throw new NotStorable("has @" + kind.getName() + ", which could change it there", CURE)
                .at(
                    each.getName()
                        + (part instanceof Member it && !(it instanceof Constructor)
                            ? "." + it.getName()
                            : ""));
          }
        }
      }
    }
  }

  /** Whether a vetted record has no annotation under which Jackson binds it unlike its codec. */
  static boolean arePlain(Class<?> record) {
    return ApplicationTypes.of(record).stream()
        .flatMap(each -> ApplicationTypes.partsOf(each).stream())
        .flatMap(part -> Stream.of(part.getDeclaredAnnotations()))
        .allMatch(StoredAnnotations::isPlain);
  }

  private static boolean isPlain(Annotation annotation) {
    return switch (annotation) {
      case JsonProperty it ->
          !it.required() && it.isRequired() == OptBoolean.DEFAULT && it.index() < 0;
      case JsonInclude it ->
          it.value() == JsonInclude.Include.NON_NULL && it.content() == JsonInclude.Include.ALWAYS;
      case JsonIgnoreProperties it -> !it.allowGetters();
      case JsonAlias _,
          JsonUnwrapped _,
          JsonValue _,
          JsonTypeInfo _,
          JsonTypeName _,
          JsonSubTypes _ ->
          true;
      default -> !annotation.annotationType().getPackageName().contains("jackson");
    };
  }

  private static boolean isAllowed(Annotation it, AnnotatedElement part, Constructor<?> canonical) {
    return switch (part) {
      case Class<?> _ -> isAllowedOnClass(it);
      case Parameter parameter ->
          parameter.getDeclaringExecutable().equals(canonical)
              && isAllowedOnComponent(it, canonical);
      case Constructor<?> constructor ->
          constructor.equals(canonical)
              && it instanceof JsonCreator creator
              && (creator.mode() == JsonCreator.Mode.DEFAULT
                  || creator.mode() == modeOf(canonical));
      case Method method when method.getParameterCount() > 0 -> false;
      case Member member when Modifier.isStatic(member.getModifiers()) -> it instanceof JsonIgnore;
      case Member member when isComponent(member.getName(), canonical) ->
          isAllowedOnComponent(it, canonical);
      default ->
          it instanceof JsonIgnore || it instanceof JsonProperty || it instanceof JsonInclude;
    };
  }

  private static boolean isAllowedOnClass(Annotation annotation) {
    return switch (annotation) {
      case JsonIgnoreProperties _,
          JsonInclude _,
          JsonPropertyOrder _,
          JsonRootName _,
          JsonClassDescription _,
          JsonTypeInfo _,
          JsonTypeName _,
          JsonSubTypes _ ->
          true;
      default -> false;
    };
  }

  private static boolean isAllowedOnComponent(Annotation annotation, Constructor<?> canonical) {
    return switch (annotation) {
      case JsonAlias _,
          JsonFormat _,
          JsonIgnore _,
          JsonInclude _,
          JsonPropertyDescription _,
          JsonPropertyOrder _ ->
          true;
      case JsonProperty it ->
          it.access() == JsonProperty.Access.AUTO || it.access() == JsonProperty.Access.READ_WRITE;
      case JsonSetter it ->
          it.value().isEmpty() && it.nulls() != Nulls.FAIL && it.contentNulls() == Nulls.DEFAULT;
      case JsonUnwrapped it -> it.enabled() && it.prefix().isEmpty() && it.suffix().isEmpty();
      case JsonValue it -> it.value() && canonical.getParameterCount() == 1;
      case JsonAnySetter it -> it.enabled();
      case JsonAnyGetter it -> it.enabled();
      default -> false;
    };
  }

  private static JsonCreator.Mode modeOf(Constructor<?> canonical) {
    return components(canonical)
            .anyMatch(it -> it.getAccessor().isAnnotationPresent(JsonValue.class))
        ? JsonCreator.Mode.DELEGATING
        : JsonCreator.Mode.PROPERTIES;
  }

  private static boolean isComponent(String name, Constructor<?> canonical) {
    return components(canonical).anyMatch(it -> it.getName().equals(name));
  }

  private static Stream<RecordComponent> components(Constructor<?> canonical) {
    return Stream.of(canonical.getDeclaringClass().getRecordComponents());
  }
}
