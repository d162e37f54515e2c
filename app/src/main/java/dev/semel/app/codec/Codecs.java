package dev.semel.app.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.app.json.ApplicationTypes;
import dev.semel.app.json.StoredJson;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Vets a class and all that its fields can hold, once, and writes its values. Thread-safe. */
public final class Codecs {
  private static final ClassValue<ValueCodec> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          return vet(type);
        }
      };

  /** For a place whose type is {@code Object}, as in a collection that is in no record's field. */
  private static final ClassValue<ValueCodec> UNDECLARED =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          SubtypeCodec.requireTypeIdIfSealed(type);
          return BY_CLASS.get(type);
        }
      };

  private final ObjectMapper mapper = StoredJson.newMapper();

  /** The records that have been begun, since a record may hold others of its own type. */
  private final Map<JavaType, RecordCodec> records = new HashMap<>();

  private final List<SubtypeCodec> subtypes = new ArrayList<>();

  private Codecs() {}

  /**
   * The bytes to store for a value. A {@code byte[]} is copied.
   *
   * @throws IllegalArgumentException if the value would not read back as it is
   */
  public static byte[] write(Object value) {
    if (requireNonNull(value, "value") instanceof byte[] bytes) {
      return bytes.clone();
    }
    try {
      return BY_CLASS.get(value.getClass()).toJson(value);
    } catch (NotStorable e) {
      throw e.at(value.getClass().getTypeName());
    }
  }

  private static ValueCodec vet(Class<?> actual) {
    Codecs codecs = new Codecs();
    JavaType type = codecs.mapper.constructType(nameOf(actual));
    ValueCodec codec = codecs.of(type, null);
    if (actual.isRecord()) {
      // A reader may ask for the record's interface, so that must be able to tell it from the
      // others.
      ApplicationTypes.of(actual).stream()
          .filter(each -> each.isAnnotationPresent(JsonTypeInfo.class))
          .forEach(each -> codecs.of(codecs.mapper.constructType(each), null));
    }
    codecs.records.values().forEach(RecordCodec::checkNames);
    codecs.subtypes.forEach(SubtypeCodec::checkNames);
    try {
      var _ = codecs.mapper.readValue("null", type);
    } catch (IOException e) {
      throw new NotStorable("could not be read (" + e.getMessage() + ")", "Change its annotations");
    }
    return codec;
  }

  /** The class that a reader would ask for, to get an object of this one. */
  private static Class<?> nameOf(Class<?> actual) {
    if (Enum.class.isAssignableFrom(actual) && !actual.isEnum()) {
      return actual.getSuperclass();
    }
    return Stream.of(Map.class, Collection.class, ZoneId.class, actual)
        .filter(kind -> kind.isAssignableFrom(actual))
        .findFirst()
        .orElseThrow();
  }

  private ValueCodec of(JavaType type, @Nullable JsonFormat format) {
    Class<?> raw = type.getRawClass();
    ValueCodec scalar = raw.isEnum() ? Scalars.ofEnum(raw, mapper) : Scalars.of(raw);
    if (scalar != null) {
      return format == null ? scalar : Scalars.formatted(raw, format);
    } else if (type.isArrayType()) {
      return Containers.array(of(type.getContentType(), format));
    } else if (Containers.isKnown(raw)) {
      ValueCodec elements = of(type.getContentType(), format);
      return type.isMapLikeType() ? map(type, elements) : Containers.collection(elements);
    } else if (raw == Object.class || raw == Number.class) {
      requireNoFormat(format);
      return (value, out) -> UNDECLARED.get(value.getClass()).write(value, out);
    }
    SubtypeCodec typed = SubtypeCodec.of(type, mapper, this::record);
    if (typed != null) {
      requireNoFormat(format);
      subtypes.add(typed);
      return typed;
    }
    RecordCodec record = record(type);
    requireNoFormat(format);
    return record;
  }

  private ValueCodec map(JavaType type, ValueCodec values) {
    Class<?> key = type.getKeyType().getRawClass();
    return new Containers.Entries(MapKeys.of(key), key == Object.class, values);
  }

  private RecordCodec record(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (!raw.isRecord() || type.isContainerType() || ApplicationTypes.of(raw).isEmpty()) {
      throw new NotStorable("has the type " + raw.getName(), cureFor(raw));
    }
    RecordCodec codec = records.get(type);
    if (codec == null) {
      codec = new RecordCodec(raw);
      records.put(type, codec);
      codec.define(RecordFields.of(type, mapper, this::of));
    }
    return codec;
  }

  private static void requireNoFormat(@Nullable JsonFormat format) {
    if (format != null) {
      throw new NotStorable("has @JsonFormat", "Use that only on times, numbers and enums");
    }
  }

  private static String cureFor(Class<?> type) {
    if (type.getName().startsWith(Optional.class.getName())) {
      return "Use a @Nullable field";
    } else if (Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type)) {
      return "Use a type of java.time, such as Instant";
    } else if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
      return "Declare it as a List, a Set or a Map";
    } else if (type.isInterface()) {
      return "Use a sealed interface of records, with @JsonTypeInfo(use = Id.SIMPLE_NAME)";
    }
    return "Use a Java record, or put the byte[] that tx.toJson(value) gives";
  }
}
