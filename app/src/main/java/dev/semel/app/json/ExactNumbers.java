package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.EnumDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.type.ArrayType;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Fails a binding wherever Jackson would give a handler another value than the JSON's: it would cut
 * a fraction off, wrap a byte, overflow to infinity, or guess what a number counts. It also holds
 * every type that can carry a number to {@link NumberBounds}.
 */
final class ExactNumbers extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  static final Set<Class<?>> WHOLE =
      Set.of(Byte.class, Short.class, Integer.class, Long.class, BigInteger.class);

  /**
   * Jackson reads the numbers in an {@code Object}, a bare map or a bare list as {@code Number}.
   */
  private static final Set<Class<?>> BOUNDED =
      Set.of(Byte.class, Float.class, Double.class, BigDecimal.class, Number.class);

  private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  private final JsonSource source;

  private ExactNumbers(JsonSource source) {
    this.source = source;
  }

  /**
   * The rules, for a mapper that has {@code ACCEPT_FLOAT_AS_INT} disabled and {@code
   * FAIL_ON_NUMBERS_FOR_ENUMS} enabled. Anything but an input may also hold what has one meaning:
   * 20.0 as a whole number, and seconds since 1970 as an instant.
   */
  static Module module(JsonSource source) {
    return new SimpleModule("exact-numbers")
        .setDeserializerModifier(new ExactNumbers(source))
        .setSerializerModifier(new BoundedDecimals())
        .addDeserializer(double[].class, new Fractions<>(double[].class, Double[].class))
        .addDeserializer(float[].class, new Fractions<>(float[].class, Float[].class));
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    Class<?> type = boxOf(description);
    if (BOUNDED.contains(type) || WHOLE.contains(type)) {
      return new Quantity(standard, type, source, false);
    } else if (Times.isTime(type, source)) {
      return Wrapped.byFormat(
          standard, format -> new Times(standard.handledType(), source, format));
    }
    return type == Boolean.class ? zeroOrOne(standard) : standard;
  }

  @Override
  public JsonDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    // A provider may write bytes with no sign, and their bits are kept.
    if (type.hasRawClass(byte[].class) && !source.converts()) {
      return inRange(standard, Byte.MIN_VALUE, Byte.MAX_VALUE);
    }
    return type.hasRawClass(boolean[].class) ? zeroOrOne(standard) : standard;
  }

  static Class<?> boxOf(BeanDescription description) {
    return MethodType.methodType(description.getBeanClass()).wrap().returnType();
  }

  /** An input's boolean is never a number. */
  private JsonDeserializer<?> zeroOrOne(JsonDeserializer<?> standard) {
    return source == JsonSource.INPUT ? standard : inRange(standard, 0, 1);
  }

  /** A record must read as it did in earlier releases, so there it only bars the write. */
  private JsonDeserializer<?> inRange(JsonDeserializer<?> standard, int least, int most) {
    return Wrapped.tokens(
        standard,
        (parser, context) -> {
          if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
              && (parser.getDoubleValue() < least || parser.getDoubleValue() > most)) {
            if (source != JsonSource.RECORD) {
              throw NumberBounds.outOfRange(parser, standard.handledType());
            }
            UndeclaredFields.of(context).onNarrowed(parser, standard.handledType());
          }
        });
  }

  @Override
  public JsonDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    return standard instanceof EnumDeserializer && description.findJsonValueAccessor() == null
        ? new EnumPositions(standard, description.findExpectedFormat().getShape())
        : standard;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    if (!BOUNDED.contains(type.getRawClass())) {
      return standard;
    }
    return Wrapped.keys(
        standard,
        (parsed, text, context) -> {
          // Jackson rounds a float key twice: to a double, and then to a float.
          Object key = parsed instanceof Float ? Float.valueOf(text) : parsed;
          if (!NumberBounds.fits(key, text)
              || (source.requiresFields() && !source.isOwn() && isNotFinite(key))) {
            throw NumberBounds.outOfRange(context.getParser(), type.getRawClass());
          }
          return key;
        });
  }

  /** NaN passes any check for being too large or too small, so no outsider may give it. */
  private static boolean isNotFinite(@Nullable Object value) {
    return (value instanceof Double wide && !Double.isFinite(wide))
        || (value instanceof Float narrow && !Float.isFinite(narrow));
  }

  /** A number that must fit its type. */
  private static final class Quantity extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final Class<?> type;
    private final JsonSource source;

    /** Whether {@code @JsonFormat} has it written as a string. */
    private final boolean quoted;

    Quantity(JsonDeserializer<?> standard, Class<?> type, JsonSource source, boolean quoted) {
      super(standard);
      this.type = type;
      this.source = source;
      this.quoted = quoted;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Quantity(standard, type, source, quoted);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonFormat.Shape shape = findFormatOverrides(context, property, type).getShape();
      JsonDeserializer<?> standard = super.createContextual(context, property).getDelegatee();
      return new Quantity(standard, type, source, shape == JsonFormat.Shape.STRING);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!source.converts()
          && parser.hasToken(JsonToken.VALUE_STRING)
          && !(source.isOwn() && NOT_FINITE.contains(parser.getText()))) {
        // Jackson takes "NaN" for a number even here.
        if (!quoted || !JSON_NUMBER.matcher(parser.getText()).matches()) {
          return context.reportInputMismatch(this, "a string is not a number");
        }
        try (JsonParser unquoted = JsonSource.INPUT.factoryFor(0).createParser(parser.getText())) {
          unquoted.nextToken();
          return deserialize(unquoted, context);
        }
      }
      try {
        Object value = read(parser, context);
        if (source == JsonSource.EVENT
            && isNotFinite(value)
            && parser.hasToken(JsonToken.VALUE_STRING)) {
          return context.reportInputMismatch(this, "a string is not a number");
        }
        if (value instanceof Long
            || value instanceof Integer
            || NumberBounds.fits(value, parser.getText())) {
          return value;
        }
        throw NumberBounds.outOfRange(parser, type);
      } catch (NumberFormatException exponentBeyondAnInt) {
        throw NumberBounds.outOfRange(parser, type);
      }
    }

    private @Nullable Object read(JsonParser parser, DeserializationContext context)
        throws IOException {
      boolean isFraction = parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT);
      if (isFraction && type == Float.class) {
        // Jackson rounds a number that it has buffered twice: to a double, and then to a float.
        return Float.valueOf(parser.getText());
      }
      return isFraction && source.converts() && WHOLE.contains(type)
          ? whole(parser, context)
          : super.deserialize(parser, context);
    }

    private Object whole(JsonParser parser, DeserializationContext context) throws IOException {
      BigDecimal number = parser.getDecimalValue();
      try {
        if (type == Byte.class) {
          return number.byteValueExact();
        } else if (type == Short.class) {
          return number.shortValueExact();
        } else if (type == Integer.class) {
          return number.intValueExact();
        }
        long value = number.longValueExact();
        return type == Long.class ? Long.valueOf(value) : BigInteger.valueOf(value);
      } catch (ArithmeticException inexact) {
        return context.reportInputMismatch(
            this, "%s is not a whole number in the range of %s", number, type.getSimpleName());
      }
    }
  }

  /** Refuses to write a decimal that could not be read back. */
  private static final class BoundedDecimals extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription description, JsonSerializer<?> standard) {
      if (description.getBeanClass() != BigDecimal.class) {
        return standard;
      }
      CheckOnly check =
          new CheckOnly(
              decimal -> {
                if (!NumberBounds.fits((BigDecimal) decimal)) {
                  throw new IllegalArgumentException("a BigDecimal's exponent is out of range");
                }
              });
      return new StdDelegatingSerializer(check, description.getType(), standard);
    }
  }

  /** An array of primitive fractions. Jackson would not read its elements as {@link Quantity}s. */
  private static final class Fractions<T> extends StdDeserializer<T> {
    private static final long serialVersionUID = 1;

    private final Class<T> type;
    private final Class<? extends Number[]> boxedType;

    Fractions(Class<T> type, Class<? extends Number[]> boxedType) {
      super(type);
      this.type = type;
      this.boxedType = boxedType;
    }

    @Override
    public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      Number[] boxed = context.readValue(parser, boxedType);
      Object array = Array.newInstance(type.componentType(), boxed.length);
      for (int i = 0; i < boxed.length; i++) {
        if (boxed[i] != null) {
          Array.set(array, i, boxed[i]);
        } else {
          context.reportInputMismatch(type.componentType(), "null is not a number");
        }
      }
      return type.cast(array);
    }
  }
}
