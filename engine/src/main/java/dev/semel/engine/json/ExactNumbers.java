package dev.semel.engine.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.EnumDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Fails a binding wherever Jackson would give a handler another value than the JSON's: it would cut
 * a fraction off, wrap a byte, overflow to infinity, or guess what a number counts.
 */
final class ExactNumbers extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final Set<Class<?>> WHOLE =
      Set.of(Byte.class, Short.class, Integer.class, Long.class, BigInteger.class);
  private static final Set<Class<?>> INSTANTS =
      Set.of(Instant.class, OffsetDateTime.class, ZonedDateTime.class);
  private static final Set<Class<?>> OTHER_TIMES =
      Set.of(Duration.class, LocalDate.class, LocalDateTime.class, Date.class);
  private static final Pattern NUMERAL = Pattern.compile("\\s*[-+]?[0-9]+(\\.[0-9]*)?\\s*");

  /** As seconds this is the year 5138, and as milliseconds 1973. */
  private static final double MOST_EPOCH_SECONDS = 1e11;

  private final boolean lenient;

  private ExactNumbers(boolean lenient) {
    this.lenient = lenient;
  }

  /**
   * The rules, for a mapper that has {@code ACCEPT_FLOAT_AS_INT} disabled.
   *
   * @param lenient also to take what providers write and has one meaning: 20.0 as a whole number,
   *     and seconds since 1970 as an instant
   */
  static Module module(boolean lenient) {
    return new SimpleModule("exact-numbers").setDeserializerModifier(new ExactNumbers(lenient));
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    Class<?> declared = description.getBeanClass();
    Class<?> type = declared.isPrimitive() ? ClassUtil.wrapperType(declared) : declared;
    if (type == Byte.class || type == Double.class || type == Float.class) {
      return new Quantity(standard, type, lenient);
    } else if (lenient && WHOLE.contains(type)) {
      return new Quantity(standard, type, true);
    } else if (INSTANTS.contains(type) || OTHER_TIMES.contains(type)) {
      return new Textual(standard, lenient);
    }
    return standard;
  }

  @Override
  public JsonDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    boolean byName =
        standard instanceof EnumDeserializer
            && description.findJsonValueAccessor() == null
            && !saysHow(description.findExpectedFormat());
    return lenient && byName ? new Textual(standard, true) : standard;
  }

  /** Whether the application's own {@code @JsonFormat} says what a number means. */
  private static boolean saysHow(JsonFormat.Value format) {
    return format.hasPattern()
        || format.getShape().isNumeric()
        || format.getShape() == JsonFormat.Shape.ARRAY
        || !format.getFeatures().equals(JsonFormat.Features.empty());
  }

  /** A number that must fit its type. */
  private static final class Quantity extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final Class<?> type;
    private final boolean lenient;

    Quantity(JsonDeserializer<?> standard, Class<?> type, boolean lenient) {
      super(standard);
      this.type = type;
      this.lenient = lenient;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Quantity(standard, type, lenient);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!lenient && parser.hasToken(JsonToken.VALUE_STRING)) {
        // Jackson takes "NaN" for a number even here, and NaN passes any check for being too large.
        return context.reportInputMismatch(this, "a string is not a number");
      }
      Object value =
          lenient && parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && WHOLE.contains(type)
              ? whole(parser, context)
              : super.deserialize(parser, context);
      boolean overflowed =
          switch (value) {
            case Byte small -> small < 0 && !parser.getText().strip().startsWith("-");
            case Double wide -> wide.isInfinite() && parser.currentToken().isNumeric();
            case Float narrow -> narrow.isInfinite() && parser.currentToken().isNumeric();
            case null, default -> false;
          };
      if (overflowed) {
        throw new InputCoercionException(
            parser, parser.getText() + " is out of range", parser.currentToken(), type);
      }
      return value;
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

  /** A time or an enum constant, for which a bare number does not say what it counts. */
  private static final class Textual extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    private final boolean lenient;

    Textual(JsonDeserializer<?> standard, boolean lenient) {
      super(standard);
      this.lenient = lenient;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Textual(standard, lenient);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonDeserializer<?> bound = super.createContextual(context, property);
      return saysHow(findFormatOverrides(context, property, handledType()))
          ? bound.getDelegatee()
          : bound;
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      boolean numeric =
          parser.currentToken().isNumeric()
              || (parser.hasToken(JsonToken.VALUE_STRING)
                  && !handledType().isEnum()
                  && NUMERAL.matcher(parser.getText()).matches());
      if (numeric && !isEpochSeconds(parser)) {
        return context.reportInputMismatch(
            this,
            "the number %s could mean more than one %s; bind it as a number, or use @JsonFormat",
            parser.getText(),
            handledType().getSimpleName());
      }
      if (!lenient && saysMoreThanItsType(parser.getText().strip())) {
        return context.reportInputMismatch(this, "a zone or a time of day would be dropped");
      }
      return super.deserialize(parser, context);
    }

    private boolean isEpochSeconds(JsonParser parser) throws IOException {
      return lenient
          && INSTANTS.contains(handledType())
          && Math.abs(parser.getValueAsDouble()) < MOST_EPOCH_SECONDS;
    }

    private boolean saysMoreThanItsType(String text) {
      return (handledType() == LocalDate.class && text.contains("T"))
          || (handledType() == LocalDateTime.class && text.endsWith("Z"));
    }
  }
}
