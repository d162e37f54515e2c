package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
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
          JsonSource.INPUT,
          forHandlers(JsonSource.INPUT).disable(MapperFeature.ALLOW_COERCION_OF_SCALARS));

  static final Binder EVENTS = strict(JsonSource.EVENT, forHandlers(JsonSource.EVENT));

  /**
   * Reads the inputs of timers and messages, and writes what no codec does for those and replies.
   */
  static final Binder CARRIED = strict(JsonSource.CARRIED, forHandlers(JsonSource.CARRIED));

  static final Binder REPLIES = strict(JsonSource.REPLY, forHandlers(JsonSource.REPLY));

  /** Reads providers' answers, and writes replies and effects' bodies. */
  static final Binder ANSWERS = strict(JsonSource.ANSWER, forHandlers(JsonSource.ANSWER));

  /**
   * Reads records. They keep a time's zone ID, so that they read back as written. Replies and
   * effects leave it out, because their readers expect plain ISO 8601.
   */
  static final Binder RECORDS = records(new NoFallbacks());

  /** Reads the records that {@link #RECORDS} cannot, if their annotations say how. */
  static final Binder RECORDS_WITH_FALLBACKS = records(new RecordAnnotations());

  /** For JSON that no handler binds, so it takes trees and all of Jackson's annotations. */
  static final Binder PLAIN =
      strict(
          JsonSource.ANSWER,
          common(JsonSource.ANSWER, new ValueAnnotations())
              .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES));

  private Mappers() {}

  private static Binder records(RecordAnnotations annotations) {
    return strict(JsonSource.RECORD, forHandlers(JsonSource.RECORD, annotations));
  }

  private static JsonMapper.Builder forHandlers(JsonSource source) {
    return forHandlers(
        source, source.requiresFields() ? new RequiredFields(source) : new ValueAnnotations());
  }

  /** The modifier that is added first is applied last. */
  private static JsonMapper.Builder forHandlers(JsonSource source, ValueAnnotations annotations) {
    JsonMapper.Builder builder =
        common(source, annotations).addModule(OwnJackson.module(source != JsonSource.RECORD));
    if (source == JsonSource.RECORD) {
      builder.addModule(moduleOf(new StoredNames()));
    } else if (source == JsonSource.CARRIED) {
      builder.addModule(new SimpleModule("regions").setSerializerModifier(new Regions()));
    }
    if (source == JsonSource.CARRIED || source == JsonSource.REPLY) {
      builder.addModule(moduleOf(new QuotedAmounts()));
    }
    if (!source.converts()) {
      builder
          .withCoercionConfig(
              LogicalType.Integer,
              it -> it.setCoercion(CoercionInputShape.String, CoercionAction.Fail))
          .withCoercionConfig(
              LogicalType.Boolean,
              it ->
                  it.setCoercion(CoercionInputShape.String, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail))
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail));
    }
    if (source.refusesUndeclared() || source == JsonSource.REPLY) {
      builder.addModule(moduleOf(new NamelessParts(Aliases::of)));
    }
    if (!source.isPickedFrom()) {
      builder.addModule(moduleOf(new Aliases(source)));
    }
    if (source.refusesUndeclared() || source.isOwn()) {
      builder.addModule(moduleOf(new UndeclaredFields.Watching()));
    }
    return builder;
  }

  private static SimpleModule moduleOf(BeanDeserializerModifier modifier) {
    return new SimpleModule(modifier.getClass().getName()).setDeserializerModifier(modifier);
  }

  /** A binder that gives no primitive that nobody wrote. */
  private static Binder strict(JsonSource source, JsonMapper.Builder rules) {
    JsonMapper mapper = rules.enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();
    mapper.setConfig(
        mapper
            .getDeserializationConfig()
            .withInsertedAnnotationIntrospector(new NamelessParts.Names()));
    return new Binder(source, mapper);
  }

  private static JsonMapper.Builder common(JsonSource source, ValueAnnotations annotations) {
    JsonMapper.Builder builder = JsonMapper.builder();
    builder
        .annotationIntrospector(annotations)
        .addModule(moduleOf(new NarrowTypes(source)))
        .accessorNaming(new RecordComponents.Naming())
        .addModule(new JavaTimeModule())
        .addModule(new ValueAnnotations.Keys())
        .addModule(moduleOf(new MissingPrimitives()))
        .addModule(ExactNumbers.module(source))
        .addModule(
            new SimpleModule("objects")
                .addAbstractTypeMapping(Set.class, LinkedHashSet.class)
                .addDeserializer(Verbatim.class, new Verbatim.Reader())
                .setDeserializerModifier(new RecordComponents(source.isOwn()))
                .setSerializerModifier(new HiddenFields()))
        .addModule(new SimpleModule("type-ids").setSerializerModifier(new TypeIds()))
        .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
        .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
        .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .configure(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, source.refusesUndeclared())
        .configure(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, source.requiresFields())
        .configure(SerializationFeature.WRITE_DATES_WITH_ZONE_ID, source == JsonSource.RECORD)
        .configure(MapperFeature.REQUIRE_TYPE_ID_FOR_SUBTYPES, !source.isOwn())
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
        DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE, source.isPickedFrom());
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
