package dev.semel.app.codec;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.semel.app.json.ApplicationTypes;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.Times;
import java.lang.annotation.Annotation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How a class's values fare otherwise than they did before feature level 12. Each sentence names
 * the use that is affected, and the cure.
 */
public final class ValueChanges {
  private static final Set<JsonInclude.Include> OMITTING =
      Set.of(JsonInclude.Include.NON_EMPTY, JsonInclude.Include.NON_DEFAULT);

  private ValueChanges() {}

  public static List<String> whenStoredOrRead(Class<?> type) {
    List<String> changes = new ArrayList<>();
    if (annotationsOf(type, JsonFormat.class).findAny().isPresent()) {
      changes.addAll(timesWithNoUnit(type));
    }
    if (type.isRecord() && Codecs.prepare(type)) {
      List<String> getters = RecordFields.namesOfGetters(type, StoredJson.newMapper());
      if (!getters.isEmpty()) {
        changes.add(
            "%s is stored without its getters' fields %s. If an export, the feed or another class reads those, make them components"
                .formatted(type.getName(), getters));
      }
    }
    if (annotationsOf(type, JsonAlias.class).findAny().isPresent() && !type.isEnum()) {
      changes.add(
          "%s has @JsonAlias, so it cannot read a record with different values under two names of a field. A class with @JsonAnySetter and only one name may have stored such records, as after a rollback. Read those as a Map, and put them back with one name"
              .formatted(type.getName()));
    }
    return changes;
  }

  public static List<String> whenPassedToAnotherClass(Class<?> type) {
    return annotationsOf(type, JsonInclude.class).anyMatch(it -> OMITTING.contains(it.value()))
        ? List.of(
            "%s omits empty fields by @JsonInclude, but a timer or a message holds them. If its command takes another class, declare those fields there"
                .formatted(type.getName()))
        : List.of();
  }

  public static List<String> whenPassedToItsCommand(Class<?> input) {
    String refusal = InputShapes.faultsOf(input).isEmpty() ? Codecs.refusalOf(input) : null;
    return refusal == null
        ? List.of()
        : List.of(
            "a timer or a message whose input is a %s fails its sender, as put does: %s"
                .formatted(input.getName(), refusal));
  }

  private static List<String> timesWithNoUnit(Class<?> type) {
    DeserializationConfig config = StoredJson.newMapper().getDeserializationConfig();
    BeanDescription description = config.introspect(config.constructType(type));
    List<String> changes = new ArrayList<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      AnnotatedMember member = property.getPrimaryMember();
      JsonFormat format = member == null ? null : member.getAnnotation(JsonFormat.class);
      JavaType held = property.getPrimaryType();
      while (held.getContentType() != null) {
        held = held.getContentType();
      }
      if (format != null && Times.lacksUnit(held.getRawClass(), JsonFormat.Value.from(format))) {
        changes.add(
            "an outcome cannot be read as %s, because its %s %s"
                .formatted(type.getName(), property.getName(), Times.UNIT_FAULT));
      }
    }
    return changes;
  }

  private static <A extends Annotation> Stream<A> annotationsOf(Class<?> type, Class<A> kind) {
    return ApplicationTypes.of(type).stream()
        .flatMap(it -> ApplicationTypes.partsOf(it).stream())
        .map(it -> it.getAnnotation(kind))
        .filter(Objects::nonNull);
  }
}
