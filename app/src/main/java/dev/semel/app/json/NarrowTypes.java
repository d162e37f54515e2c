package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells {@link UndeclaredFields} of each stored value that Jackson reads into a type which holds
 * only a part of it.
 */
public final class NarrowTypes extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final Set<Class<?>> LENIENT_TYPES =
      Set.of(Boolean.class, Instant.class, LocalDate.class, LocalTime.class, LocalDateTime.class);

  private static final Pattern OFFSET = Pattern.compile("T.*[-+][0:]*[1-9]");

  /** Text such as "007" or "+44", which a number does not give back. */
  private static final Pattern PADDED_NUMERAL = Pattern.compile("\\s*(\\+|-?0[0-9])");

  NarrowTypes() {}

  /** Whether a finite float or double is written as the number that it was read from. */
  public static boolean hasAllDigits(Number fraction, String stored) {
    return new BigDecimal(fraction.toString()).compareTo(new BigDecimal(stored)) == 0;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    Class<?> declared = description.getBeanClass();
    Class<?> type = declared.isPrimitive() ? ClassUtil.wrapperType(declared) : declared;
    return LENIENT_TYPES.contains(type) || Number.class.isAssignableFrom(type)
        ? new Checked(standard)
        : standard;
  }

  @Override
  public JsonDeserializer<?> modifyCollectionDeserializer(
      DeserializationConfig config,
      CollectionType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    return type.isTypeOrSubTypeOf(Set.class) ? new Checked(standard) : standard;
  }

  @Override
  public JsonDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    return type.getKeyType().isTypeOrSuperTypeOf(String.class) ? standard : new Checked(standard);
  }

  private static boolean holdsText(@Nullable Object value, String stored) {
    return switch (value) {
      case LocalDate _, LocalTime _ -> !stored.contains("T");
      case LocalDateTime _ -> !stored.endsWith("Z");
      case Instant _ -> !OFFSET.matcher(stored).find();
      case Boolean truth -> !truth || stored.equals("1") || Boolean.parseBoolean(stored);
      case Number number ->
          !PADDED_NUMERAL.matcher(stored).lookingAt() && !isRounded(number, stored);
      case null, default -> true;
    };
  }

  private static boolean isRounded(Number number, String stored) {
    try {
      return (number instanceof Float || number instanceof Double)
          && Double.isFinite(number.doubleValue())
          && !hasAllDigits(number, stored);
    } catch (NumberFormatException textThatOnlyJavaTakesForANumber) {
      return true;
    }
  }

  private static boolean holdsEntries(@Nullable Object value, int stored) {
    return switch (value) {
      case Set<?> set -> set.size() >= stored;
      case Map<?, ?> map -> map.size() >= stored;
      case null, default -> true;
    };
  }

  private static final class Checked extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    Checked(JsonDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
      return new Checked(standard);
    }

    /** A pattern is the application's own word on what the text holds. */
    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonDeserializer<?> checked = super.createContextual(context, property);
      return findFormatOverrides(context, property, handledType()).hasPattern()
          ? checked.getDelegatee()
          : checked;
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      JsonStreamContext entries = parser.getParsingContext();
      String text = parser.currentToken().isStructStart() ? null : parser.getText().strip();
      Object value = super.deserialize(parser, context);
      if (!(text == null ? holdsEntries(value, entries.getEntryCount()) : holdsText(value, text))) {
        UndeclaredFields.of(context)
            .onNarrowed(parser.getParsingContext().pathAsPointer().toString(), handledType());
      }
      return value;
    }
  }
}
