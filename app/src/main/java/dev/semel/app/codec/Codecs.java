package dev.semel.app.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.app.json.ApplicationTypes;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.StoredJson;
import dev.semel.app.json.ValueJson;
import dev.semel.app.json.WriterNotes;
import dev.semel.base.ByteWriter;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Vets a class and all that its fields can hold, once, and binds its values. The codecs are the
 * only writers of stored records. For a plain class they also stand in for Jackson elsewhere, and
 * leave to it whatever is unusual. Thread-safe.
 */
public final class Codecs {
  /**
   * What vetting a class has shown.
   *
   * @param codec it throws if the class cannot be stored
   * @param isPlain whether Jackson binds it in the same way
   */
  private record Vetted(ValueCodec codec, boolean isPlain) {}

  /** The codec of a class that cannot be stored. It spares each write the cost of vetting. */
  private record Refusing(NotStorable why) implements ValueCodec {
    @Override
    public void write(Object value, JsonOutput out) {
      throw why.copy();
    }
  }

  /** Most sets are small, and are read only to be written again. */
  private static final int FIRST_SET_CAPACITY = 4;

  private static final ClassValue<Vetted> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Vetted computeValue(Class<?> type) {
          try {
            return new Codecs().vet(type);
          } catch (NotStorable why) {
            return new Vetted(new Refusing(why), false);
          }
        }
      };

  /** For a whole record, which is often read as its own class. */
  private static final ClassValue<ValueCodec> OUTERMOST =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          if (SubtypeCodec.hasLookalike(type)) {
            SubtypeCodec.requireTypeIdIfSealed(type);
          }
          return BY_CLASS.get(type).codec;
        }
      };

  /** For a place whose type is {@code Object}, as in a collection that is in no record's field. */
  private static final ClassValue<ValueCodec> UNDECLARED =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          SubtypeCodec.requireTypeIdIfSealed(type);
          return BY_CLASS.get(type).codec;
        }
      };

  /** The codec of a class that Jackson binds in the same way. */
  private static final ClassValue<Optional<ValueCodec>> PLAIN =
      new ClassValue<>() {
        @Override
        protected Optional<ValueCodec> computeValue(Class<?> type) {
          try {
            return Optional.of(BY_CLASS.get(type)).filter(Vetted::isPlain).map(Vetted::codec);
          } catch (IllegalArgumentException notStorable) {
            return Optional.empty();
          }
        }
      };

  private final ObjectMapper mapper = StoredJson.newMapper();

  /** The records that have been begun, since a record may hold others of its own type. */
  private final Map<JavaType, RecordCodec> records = new HashMap<>();

  private final List<SubtypeCodec> subtypes = new ArrayList<>();

  private boolean isPlain = true;

  private Codecs() {}

  /**
   * The bytes to store for a value. A {@code byte[]} is copied.
   *
   * @throws IllegalArgumentException if the value would not read back as it is
   */
  public static byte[] write(Object value) {
    ByteWriter out = new ByteWriter();
    write(value, out);
    return out.toArray();
  }

  /** Appends those bytes once they are whole, and returns their count. */
  public static int write(Object value, ByteWriter into) {
    return write(value, Map.of(), WriterNotes.NONE, into);
  }

  /**
   * Also refuses a value that holds one of these classes, each of which is given with why.
   *
   * @param kept the notes of the record that it replaces
   */
  public static int write(
      Object value, Map<Class<?>, String> refused, WriterNotes kept, ByteWriter into) {
    if (requireNonNull(value, "value") instanceof byte[] bytes) {
      into.raw(bytes, 0, bytes.length);
      return bytes.length;
    }
    try {
      JsonOutput out = JsonOutput.toStore(refused);
      OUTERMOST.get(value.getClass()).write(value, out);
      out.omitsGetters |= kept.omitsGetters();
      if (!kept.renames().isEmpty() && PLAIN.get(value.getClass()).isEmpty()) {
        kept.renames().forEach(out::addRename);
      }
      return out.appendStored(into);
    } catch (NotStorable e) {
      throw e.at(value.getClass().getTypeName());
    }
  }

  /** Builds a class's codecs ahead of their first use, and returns whether it can be stored. */
  public static boolean prepare(Class<?> type) {
    try {
      var _ = PLAIN.get(type);
      return !(BY_CLASS.get(type).codec instanceof Refusing);
    } catch (IllegalArgumentException notStorable) {
      return false;
    }
  }

  /** Why no value of a class can be stored, or null. */
  static @Nullable String refusalOf(Class<?> type) {
    return BY_CLASS.get(type).codec instanceof Refusing it
        ? it.why.copy().at(type.getTypeName()).getMessage()
        : null;
  }

  /** As {@link StoredJson#read}. */
  public static <T> StoredJson.Bound<T> read(byte[] json, Class<T> type) {
    T value = readIfOrdinary(json, type, true);
    return value == null ? StoredJson.read(json, type) : new StoredJson.Bound<>(value);
  }

  /** As {@link ValueJson#readInput}. */
  public static <T> T readInput(byte[] json, Class<T> type) {
    T value = readIfOrdinary(json, type, false);
    return value == null ? ValueJson.readInput(json, type) : value;
  }

  /** As {@link ValueJson#readCarried}. */
  public static <T> T readCarried(byte[] json, Class<T> type) {
    T value = readIfOrdinary(json, type, false);
    return value == null ? ValueJson.readCarried(json, type) : value;
  }

  /**
   * Writes the input of a timer or a message.
   *
   * @param target the class that its command takes, or null if that is not known
   * @throws IllegalArgumentException if that is the value's, and would not get it as it is
   */
  public static byte[] writeInput(@Nullable Object value, @Nullable Class<?> target) {
    if (value == null
        || value instanceof byte[]
        || (target != value.getClass()
            && !ApplicationTypes.of(value.getClass()).contains(target))) {
      return writeReply(value);
    }
    try {
      JsonOutput out = JsonOutput.begin(true);
      BY_CLASS.get(value.getClass()).codec.write(value, out);
      byte[] json = out.toArray();
      return out.mayLackAValue ? orFromAccessors(json, value) : json;
    } catch (NotStorable e) {
      throw cannotBePassed(value, e.at(value.getClass().getTypeName()));
    }
  }

  /** An accessor may give a default in the place of a null that the command would refuse. */
  private static byte[] orFromAccessors(byte[] ofFields, Object value) {
    try {
      var _ = readCarried(ofFields, value.getClass());
      return ofFields;
    } catch (MalformedInput | IllegalStateException unfit) {
      try {
        byte[] given = writeReply(value);
        if (Arrays.equals(given, writeReply(readCarried(given, value.getClass())))) {
          return given;
        }
      } catch (RuntimeException alsoUnfit) {
        unfit.addSuppressed(alsoUnfit);
      }
      throw cannotBePassed(value, unfit);
    }
  }

  private static IllegalArgumentException cannotBePassed(Object value, RuntimeException why) {
    return new IllegalArgumentException(
        "%s would not reach its command as it is (%s). Mend it, or pass the byte[] that tx.toJson(value) gives"
            .formatted(value.getClass().getTypeName(), why.getMessage()),
        why);
  }

  /**
   * Writes for a jar's handler that may read another class, such as what a message's command has
   * returned. It gets what the accessors give, as a client would, but with every zero and carried
   * field.
   *
   * @throws RuntimeException if the value has a time with a region
   */
  public static byte[] writeReply(@Nullable Object value) {
    if (value == null || value instanceof byte[]) {
      return writeMessage(value);
    }
    ValueJson.refuseRootName(value.getClass());
    try {
      return BY_CLASS.get(value.getClass()).codec.toJson(value, false);
    } catch (NotStorable butMayBeSent) {
      return ValueJson.writeCarried(value);
    }
  }

  /** As {@link ValueJson#write}, for a reply or an effect's body. */
  public static byte[] writeMessage(@Nullable Object value) {
    Optional<ValueCodec> codec = value == null ? Optional.empty() : PLAIN.get(value.getClass());
    try {
      return codec.isEmpty() ? ValueJson.write(value) : codec.get().toJson(value, false);
    } catch (NotStorable butMayBeSent) {
      return ValueJson.write(value);
    }
  }

  /** Null if Jackson must decide what the JSON means. */
  public static <T> @Nullable T readIfOrdinary(byte[] json, Class<T> type, boolean isRecord) {
    return readIfOrdinary(json, 0, json.length, type, isRecord);
  }

  /** The same within an array, which must end with the JSON or have a zero byte after it. */
  @SuppressWarnings("unchecked") // Class.cast refuses a primitive's box.
  public static <T> @Nullable T readIfOrdinary(
      byte[] json, int start, int end, Class<T> type, boolean isRecord) {
    Optional<ValueCodec> codec = PLAIN.get(type);
    if (codec.isEmpty()) {
      return null;
    }
    try {
      JsonInput in = new JsonInput(json, start, isRecord);
      Object value = codec.get().read(in);
      in.end(end);
      return (T) value;
    } catch (Exception forJacksonToWord) {
      return null;
    }
  }

  private Vetted vet(Class<?> actual) {
    JavaType type = mapper.constructType(nameOf(actual));
    ValueCodec codec = of(type, null);
    if (actual.isRecord()) {
      // A reader may ask for the record's interface, so that must be able to tell it from the
      // others.
      ApplicationTypes.of(actual).stream()
          .filter(each -> each.isAnnotationPresent(JsonTypeInfo.class))
          .filter(each -> each.getAnnotation(JsonTypeInfo.class).use() != JsonTypeInfo.Id.NONE)
          .forEach(each -> of(mapper.constructType(each), null));
    }
    records.values().forEach(RecordCodec::checkNames);
    subtypes.forEach(SubtypeCodec::checkNames);
    try {
      var _ = mapper.readValue("null", type);
    } catch (IOException e) {
      throw new NotStorable("could not be read (" + e.getMessage() + ")", "Change its annotations");
    }
    records.values().forEach(RecordCodec::compile);
    records.values().forEach(RecordCodec::share);
    return new Vetted(codec, isPlain);
  }

  /** The class that a reader would ask for, to get an object of this one. */
  private static Class<?> nameOf(Class<?> actual) {
    if (actual.isPrimitive()) {
      return MethodType.methodType(actual).wrap().returnType();
    } else if (Enum.class.isAssignableFrom(actual) && !actual.isEnum()) {
      return actual.getSuperclass();
    }
    return Stream.of(Map.class, Collection.class, ZoneId.class, actual)
        .filter(kind -> kind.isAssignableFrom(actual))
        .findFirst()
        .orElseThrow();
  }

  private ValueCodec of(JavaType type, @Nullable JsonFormat format) {
    ValueCodec codec = choose(type, format);
    isPlain &=
        codec instanceof ValueCodec.WithReader
            || codec instanceof RecordCodec
            || (codec instanceof SubtypeCodec typed && typed.hasTypeIds());
    return codec;
  }

  private ValueCodec choose(JavaType type, @Nullable JsonFormat format) {
    Class<?> raw = type.getRawClass();
    ValueCodec scalar = raw.isEnum() ? Scalars.ofEnum(raw, mapper) : Scalars.of(raw);
    if (scalar != null) {
      return format == null ? scalar : formatted(raw, format);
    } else if (type.isArrayType()) {
      return Containers.array(of(type.getContentType(), format));
    } else if (Containers.isKnown(raw)) {
      requireOrderOfOneClass(type);
      ValueCodec elements = of(type.getContentType(), format);
      Class<?> element = type.getContentType().getRawClass();
      boolean mayClash =
          type.isTypeOrSubTypeOf(Set.class) && !element.isEnum() && Scalars.of(element) == null;
      if (raw == List.class || raw == Set.class) {
        return Containers.readable(
            elements,
            mayClash,
            raw == List.class ? ArrayList::new : () -> new LinkedHashSet<>(FIRST_SET_CAPACITY));
      }
      return type.isMapLikeType() ? map(type, elements) : Containers.collection(elements, mayClash);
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

  private static ValueCodec formatted(Class<?> scalar, JsonFormat format) {
    ValueCodec codec = Scalars.formatted(scalar, format);
    if (scalar != boolean.class && scalar != Boolean.class) {
      return codec;
    }
    return (value, out) -> {
      out.mayLackAValue = true;
      codec.write(value, out);
    };
  }

  private ValueCodec map(JavaType type, ValueCodec values) {
    Class<?> key = type.getKeyType().getRawClass();
    var entries = new Containers.Entries(MapKeys.of(key), key == Object.class, values);
    return type.hasRawClass(Map.class) && key == String.class
        ? new ValueCodec.WithReader(entries, entries::readMap)
        : entries;
  }

  private RecordCodec record(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (!raw.isRecord() || type.isContainerType() || ApplicationTypes.of(raw).isEmpty()) {
      throw new NotStorable(
          "has the type " + raw.getName(),
          replacementFor(raw) + ", or put the byte[] that tx.toJson(value) gives");
    }
    RecordCodec codec = records.get(type);
    if (codec == null) {
      codec = new RecordCodec(raw);
      records.put(type, codec);
      RecordFields fields = RecordFields.of(type, mapper, this::of);
      codec.define(fields);
      isPlain &= fields.all().size() == fields.components() && StoredAnnotations.arePlain(raw);
    }
    return codec;
  }

  /** Longs would read back as integers and longs, which cannot be compared, or as keys of text. */
  private static void requireOrderOfOneClass(JavaType type) {
    JavaType sorted = type.isMapLikeType() ? type.getKeyType() : type.getContentType();
    if ((type.isTypeOrSubTypeOf(SortedSet.class) || type.isTypeOrSubTypeOf(SortedMap.class))
        && (sorted.isJavaLangObject() || sorted.hasRawClass(Number.class))) {
      throw new NotStorable("is sorted by values of no declared class", "Declare their class");
    }
  }

  private static void requireNoFormat(@Nullable JsonFormat format) {
    if (format != null) {
      throw new NotStorable("has @JsonFormat", "Use that only on times, numbers and enums");
    }
  }

  static String replacementFor(Class<?> type) {
    if (type.getName().startsWith(Optional.class.getName())) {
      return "Use a @Nullable field";
    } else if (Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type)) {
      return "Use a type of java.time, such as Instant";
    } else if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
      return "Declare it as a List, a Set or a Map";
    } else if (type.isInterface()) {
      return "Use a sealed interface of records, with @JsonTypeInfo(use = Id.SIMPLE_NAME)";
    }
    return "Use a Java record";
  }
}
