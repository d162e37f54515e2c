package dev.semel.engine.json.direct;

import static java.lang.invoke.MethodType.genericMethodType;
import static java.lang.invoke.MethodType.methodType;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes values as one of Jackson's mappers would, or returns null. Whatever goes wrong,
 * in an application's constructor or accessor too, is left for Jackson to meet again and to report.
 * Thread-safe.
 */
public final class DirectCodecs {
  /** It also keeps out a type that contains itself, whose values have no bound on their depth. */
  private static final int MOST_DEPTH = 12;

  private final ObjectMapper jackson;
  private final boolean strict;
  private final Predicate<RecordComponent> isNullable;

  private final ClassValue<Optional<ValueCodec>> codecs =
      new ClassValue<>() {
        @Override
        protected Optional<ValueCodec> computeValue(Class<?> type) {
          try {
            return Optional.of(codecOf(type, 0));
          } catch (IOException | ReflectiveOperationException | RuntimeException unusual) {
            return Optional.empty();
          }
        }
      };

  /**
   * Imitates a mapper.
   *
   * @param strict whether it refuses unknown fields, and missing ones that are not nullable
   */
  public DirectCodecs(ObjectMapper jackson, boolean strict, Predicate<RecordComponent> isNullable) {
    this.jackson = jackson;
    this.strict = strict;
    this.isNullable = isNullable;
  }

  /** Whether the type has a codec, which is built now if need be. */
  public boolean covers(Class<?> type) {
    return codecs.get(type).isPresent();
  }

  @SuppressWarnings("unchecked") // A primitive type's class cannot cast its own wrapper.
  public <T> @Nullable T tryRead(byte[] json, Class<T> type) {
    ValueCodec codec = codecs.get(type).orElse(null);
    if (codec == null) {
      return null;
    }
    try {
      JsonInput in = new JsonInput(json, strict);
      Object value = codec.read(in);
      in.takeEnd();
      return (T) value;
    } catch (Throwable unusual) {
      return null;
    }
  }

  public byte @Nullable [] tryWrite(Object value) {
    ValueCodec codec = codecs.get(value.getClass()).orElse(null);
    if (codec == null) {
      return null;
    }
    try {
      JsonOutput out = new JsonOutput(codec.usualBytes());
      codec.write(value, out);
      return out.toArray();
    } catch (Throwable unusual) {
      return null;
    }
  }

  private ValueCodec codecOf(Type type, int depth)
      throws IOException, ReflectiveOperationException {
    Unusual.unless(depth < MOST_DEPTH);
    if (type instanceof ParameterizedType generic) {
      Type raw = generic.getRawType();
      Unusual.unless(raw == List.class || raw == Set.class);
      return new CollectionCodec(
          codecOf(generic.getActualTypeArguments()[0], depth + 1), raw == Set.class);
    }
    if (!(type instanceof Class<?> plain)) {
      throw new Unusual();
    }
    ValueCodec scalar = ScalarCodec.of(plain);
    if (scalar != null) {
      return scalar;
    }
    Unusual.unless(plain.isEnum() || plain.isRecord());
    return plain.isEnum() ? new EnumCodec(plain, jackson) : recordCodec(plain, depth);
  }

  private ValueCodec recordCodec(Class<?> type, int depth)
      throws IOException, ReflectiveOperationException {
    RecordShape.check(type, jackson);
    List<RecordCodec.Field> fields = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Class<?> declared = component.getType();
      boolean unwrapped = RecordShape.isUnwrapped(component);
      Unusual.unless(!unwrapped || declared.isRecord());
      fields.add(
          new RecordCodec.Field(
              jackson.writeValueAsBytes(RecordShape.name(component)),
              codecOf(component.getGenericType(), depth + 1),
              declared.isPrimitive() ? Array.get(Array.newInstance(declared, 1), 0) : null,
              isNullable.test(component),
              unwrapped));
    }
    return new RecordCodec(
        constructor(type), accessors(type), fields, RecordShape.writesNulls(type));
  }

  private static MethodHandle constructor(Class<?> type) throws ReflectiveOperationException {
    int count = type.getRecordComponents().length;
    return MethodHandles.lookup()
        .unreflectConstructor(opened(RecordShape.constructor(type)))
        .asType(genericMethodType(count))
        .asSpreader(Object[].class, count);
  }

  private static MethodHandle accessors(Class<?> type) throws IllegalAccessException {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandle[] each = new MethodHandle[components.length];
    for (int i = 0; i < each.length; i++) {
      each[i] =
          MethodHandles.lookup()
              .unreflect(opened(components[i].getAccessor()))
              .asType(genericMethodType(1));
    }
    MethodHandle toArray =
        MethodHandles.identity(Object[].class).asCollector(Object[].class, each.length);
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(toArray, 0, each),
        methodType(Object[].class, Object.class),
        new int[each.length]);
  }

  private static <T extends AccessibleObject> T opened(T member) {
    member.setAccessible(true);
    return member;
  }
}
