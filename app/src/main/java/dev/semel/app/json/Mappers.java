package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.util.Calendar;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Jackson's mappers, each with the rules for one use. */
final class Mappers {
  /** Reads commands' inputs. */
  static final Binder INPUTS =
      strict(
          common(JsonSource.INPUT)
              .annotationIntrospector(new RequiredFields())
              .addModule(OwnJackson.module(true))
              .addModule(
                  new SimpleModule("aliases")
                      .setDeserializerModifier(new Aliases(JsonSource.INPUT)))
              .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
              .withCoercionConfig(
                  LogicalType.Textual,
                  text ->
                      text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                          .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                          .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail)));

  /** Reads providers' answers, and writes replies and effects' bodies. */
  static final Binder MESSAGES =
      strict(common(JsonSource.ANSWER).addModule(OwnJackson.module(true)));

  /**
   * Reads records. They keep a time's zone ID, so that they read back as written. Replies and
   * effects leave it out, because their readers expect plain ISO 8601.
   */
  static final Binder RECORDS = records(new NoFallbacks());

  /** Reads the records that {@link #RECORDS} cannot, if their annotations say how. */
  static final Binder RECORDS_WITH_FALLBACKS = records(new RecordAnnotations());

  /** For JSON that no handler binds, so it takes trees and all of Jackson's annotations. */
  static final Binder PLAIN =
      new Binder(
          common(JsonSource.ANSWER)
              .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
              .build());

  private Mappers() {}

  private static Binder records(RecordAnnotations annotations) {
    return strict(
        common(JsonSource.RECORD)
            .annotationIntrospector(annotations)
            .addModule(OwnJackson.module(false))
            // The modifier that is added first is applied last.
            .addModule(
                new SimpleModule("aliases").setDeserializerModifier(new Aliases(JsonSource.RECORD)))
            .addModule(
                new SimpleModule("undeclared-fields")
                    .setDeserializerModifier(new UndeclaredFields.Watching()))
            .addModule(
                new SimpleModule("sets").addAbstractTypeMapping(Set.class, LinkedHashSet.class))
            .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
            .disable(MapperFeature.REQUIRE_TYPE_ID_FOR_SUBTYPES));
  }

  /** A binder for handlers, which get no primitive that nobody wrote. */
  private static Binder strict(JsonMapper.Builder rules) {
    return new Binder(rules.enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build());
  }

  private static JsonMapper.Builder common(JsonSource source) {
    JsonMapper.Builder builder = JsonMapper.builder();
    if (source == JsonSource.RECORD) {
      builder.addModule(
          new SimpleModule("narrow-types").setDeserializerModifier(new NarrowTypes()));
    }
    builder
        .accessorNaming(new RecordComponents.Naming())
        .addModule(new JavaTimeModule())
        .addModule(new SimpleModule("primitives").setDeserializerModifier(new MissingPrimitives()))
        .addModule(ExactNumbers.module(source))
        .addModule(
            new SimpleModule("objects")
                .addDeserializer(Verbatim.class, new Verbatim.Reader())
                .setDeserializerModifier(new RecordComponents(source == JsonSource.RECORD))
                .setSerializerModifier(new HiddenFields()))
        .addModule(new SimpleModule("type-ids").setSerializerModifier(new TypeIds()))
        .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
        .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    for (Class<?> primitive :
        List.of(
            boolean.class,
            byte.class,
            short.class,
            int.class,
            long.class,
            float.class,
            double.class)) {
      builder.withCoercionConfig(
          primitive,
          config -> config.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail));
    }
    // A record would be written back with the default in the place of a newer jar's constant.
    builder.configure(
        DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE,
        source == JsonSource.ANSWER);
    // A record may hold an input that an earlier release took, and must read as it did then.
    if (source != JsonSource.RECORD) {
      for (Class<?> date : List.of(Date.class, Calendar.class)) {
        builder.withConfigOverride(
            date, config -> config.setFormat(JsonFormat.Value.forLeniency(false)));
      }
      for (Class<?> letter : List.of(char.class, Character.class)) {
        builder.withCoercionConfig(
            letter, config -> config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail));
      }
    }
    return builder;
  }
}
