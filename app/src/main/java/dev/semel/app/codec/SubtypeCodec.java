package dev.semel.app.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import dev.semel.app.codec.RecordFields.Role;
import dev.semel.app.json.ApplicationTypes;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records of a type with {@code @JsonTypeInfo}, so that each reads back as its class.
 */
final class SubtypeCodec implements ValueCodec {
  private static final String CURE =
      "Use @JsonTypeInfo(use = Id.SIMPLE_NAME), with no option but property";

  private record Subtype(String id, RecordCodec record) {}

  private final Class<?> base;

  /** The name of the type ID's field, or null if a reader deduces the class from the fields. */
  private final @Nullable String property;

  private final Map<Class<?>, Subtype> subtypes = new HashMap<>();

  private SubtypeCodec(Class<?> base, @Nullable String property) {
    this.base = base;
    this.property = property;
  }

  /** Null if the type has no {@code @JsonTypeInfo}. */
  static @Nullable SubtypeCodec of(
      JavaType type, ObjectMapper mapper, Function<JavaType, RecordCodec> records) {
    DeserializationConfig config = mapper.getDeserializationConfig();
    AnnotatedClass annotated = config.introspectClassAnnotations(type).getClassInfo();
    JsonTypeInfo info = annotated.getAnnotation(JsonTypeInfo.class);
    if (info == null || info.use() == JsonTypeInfo.Id.NONE) {
      return null;
    }
    boolean isDeduced = info.use() == JsonTypeInfo.Id.DEDUCTION;
    if ((!isDeduced
            && info.use() != JsonTypeInfo.Id.NAME
            && info.use() != JsonTypeInfo.Id.SIMPLE_NAME)
        || info.include() != JsonTypeInfo.As.PROPERTY
        || info.visible()) {
      throw new NotStorable("has type IDs that are not plain names", CURE).at(annotated.getName());
    }
    try {
      TypeDeserializer reader = config.findTypeDeserializer(type);
      var codec = new SubtypeCodec(type.getRawClass(), isDeduced ? null : reader.getPropertyName());
      for (NamedType named :
          config.getSubtypeResolver().collectAndResolveSubtypesByTypeId(config, annotated)) {
        Class<?> kind = named.getType();
        if (!kind.isInterface() && type.isTypeOrSuperTypeOf(kind)) {
          JavaType subtype = config.constructSpecializedType(type, kind);
          RecordCodec record = records.apply(subtype);
          // A record is stored under its own class's rules, and may be read under its interface's.
          if (!info.equals(
              config
                  .introspectClassAnnotations(kind)
                  .getClassInfo()
                  .getAnnotation(JsonTypeInfo.class))) {
            throw new NotStorable("has another @JsonTypeInfo than its interface", "Keep one")
                .at(kind.getName());
          }
          codec.subtypes.put(kind, new Subtype(isDeduced ? "" : idOf(subtype, mapper), record));
        }
      }
      return codec;
    } catch (IOException e) {
      throw new NotStorable("has type IDs that could not be read (" + e.getMessage() + ")", CURE);
    }
  }

  /** Refuses a record that could not be told from the others of its sealed interface. */
  static void requireTypeIdIfSealed(Class<?> type) {
    List<Class<?>> types = type.isRecord() ? ApplicationTypes.of(type) : List.of();
    for (Class<?> each : types) {
      if (each.isSealed()
          && types.stream().noneMatch(it -> it.isAnnotationPresent(JsonTypeInfo.class))) {
        throw new NotStorable("has kinds that would be stored alike", CURE).at(each.getName());
      }
    }
  }

  /** Whether another record of one of its sealed interfaces has the same fields. */
  static boolean hasLookalike(Class<?> type) {
    return type.isRecord()
        && ApplicationTypes.of(type).stream()
            .filter(Class::isSealed)
            .flatMap(it -> Stream.of(it.getPermittedSubclasses()))
            .anyMatch(it -> it != type && it.isRecord() && namesOf(it).equals(namesOf(type)));
  }

  private static List<String> namesOf(Class<?> record) {
    return Stream.of(record.getRecordComponents()).map(RecordComponent::getName).sorted().toList();
  }

  /** The ID that a record writes. Each of its types must take that for this record. */
  private static String idOf(JavaType record, ObjectMapper mapper) throws IOException {
    Class<?> kind = record.getRawClass();
    SerializerProvider context = mapper.getSerializerProviderInstance();
    String id =
        context.findTypeSerializer(record).getTypeIdResolver().idFromValueAndType(null, kind);
    for (Class<?> each : ApplicationTypes.of(kind)) {
      var reader =
          mapper.getDeserializationConfig().findTypeDeserializer(mapper.constructType(each));
      JavaType read = reader == null ? record : reader.getTypeIdResolver().typeFromId(context, id);
      if (read == null || !read.hasRawClass(kind)) {
        throw new NotStorable(
                "has the type ID %s, which %s does not read as that class"
                    .formatted(id, each.getName()),
                "List it in @JsonSubTypes, under a name of its own")
            .at(kind.getName());
      }
    }
    return id;
  }

  /** Called once its records know their names. */
  void checkNames() {
    subtypes.forEach(
        (kind, it) -> {
          if (!it.record.isObject() || (property != null && it.record.hasName(property))) {
            throw new NotStorable(
                    "leaves no room for its type ID",
                    "Use no @JsonValue, and no field named " + property)
                .at(kind.getName());
          } else if (property == null && !isDeducible(it.record)) {
            throw new NotStorable("has no field from which to deduce its class", CURE)
                .at(kind.getName());
          }
        });
  }

  /**
   * Jackson decides at the first field that leaves one candidate, and knows neither unwrapped nor
   * carried names. So a name of the record's own must come before any that could be another's.
   */
  private boolean isDeducible(RecordCodec record) {
    return record.components().stream()
        .takeWhile(
            it ->
                it.role() != Role.REST
                    && !(it.role() == Role.UNWRAPPED && misleads((RecordCodec) it.codec())))
        .anyMatch(it -> it.role() == Role.ALWAYS && isOfOne(it.name()));
  }

  private boolean misleads(RecordCodec unwrapped) {
    return subtypes.values().stream()
        .flatMap(it -> it.record.components().stream())
        .anyMatch(it -> it.namesRead().stream().anyMatch(unwrapped::hasName));
  }

  private boolean isOfOne(String name) {
    return subtypes.values().stream().filter(it -> it.record.hasName(name)).count() == 1;
  }

  boolean hasTypeIds() {
    return property != null;
  }

  @Override
  public Object read(JsonInput in) {
    JsonInput.require(in.open('{', '}') && in.name().equals(property));
    String id = in.text();
    for (Subtype subtype : subtypes.values()) {
      if (subtype.id.equals(id)) {
        return subtype.record.readFields(in, in.next('}'));
      }
    }
    throw JsonInput.unusual();
  }

  @Override
  public void write(Object value, JsonOutput out) {
    Subtype subtype = subtypes.get(value.getClass());
    if (subtype == null) {
      throw new NotStorable(
          "has a " + value.getClass().getName(),
          "List that in the @JsonSubTypes of " + base.getName());
    }
    out.open('{');
    if (property != null) {
      out.name(property);
      out.text(subtype.id);
    }
    subtype.record.writeFields(value, out);
    out.close('}');
  }
}
