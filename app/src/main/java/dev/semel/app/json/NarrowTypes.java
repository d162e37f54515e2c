package dev.semel.app.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.IOException;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells {@link UndeclaredFields} of each stored value that Jackson reads into a type which holds
 * only a part of it. JSON that is not stored is never written back, so there only lost entries
 * count, and they fail the binding.
 */
public final class NarrowTypes extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final Set<Class<?>> LENIENT_TYPES =
      Set.of(Boolean.class, Instant.class, LocalDate.class, LocalTime.class, LocalDateTime.class);

  private static final Pattern OFFSET = Pattern.compile("T.*[-+][0:]*[1-9]");

  /** Text such as "007" or "+44", which a number does not give back. */
  private static final Pattern PADDED_NUMERAL = Pattern.compile("\\s*(\\+|-?0[0-9])");

  private static final Set<Class<?>> WHOLE_ARRAYS =
      Set.of(short[].class, int[].class, long[].class);

  /** For each constant of an enum, the texts that name it, in lower case. */
  private static final ClassValue<Map<Object, Set<String>>> SPELLINGS =
      new ClassValue<>() {
        @Override
        protected Map<Object, Set<String>> computeValue(Class<?> type) {
          ObjectMapper mapper = new ObjectMapper();
          return Stream.of((Enum<?>[]) type.getEnumConstants())
              .collect(Collectors.toMap(it -> it, it -> spellingsOf(it, mapper)));
        }
      };

  private final JsonSource source;

  NarrowTypes(JsonSource source) {
    this.source = source;
  }

  /** Whether a finite float or double is written as the number that it was read from. */
  public static boolean hasAllDigits(Number fraction, String stored) {
    return new BigDecimal(fraction.toString()).compareTo(new BigDecimal(stored)) == 0;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> standard) {
    Class<?> type = ExactNumbers.boxOf(description);
    return source == JsonSource.RECORD
            && (LENIENT_TYPES.contains(type) || Number.class.isAssignableFrom(type))
        ? checked(standard)
        : standard;
  }

  /** An enum's own creator may give a fallback for any text. */
  @Override
  public JsonDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    boolean hasCreator =
        description.getFactoryMethods().stream()
            .anyMatch(it -> it.hasAnnotation(JsonCreator.class));
    return source == JsonSource.RECORD && hasCreator ? checked(standard) : standard;
  }

  @Override
  public JsonDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    if (source != JsonSource.RECORD || !WHOLE_ARRAYS.contains(type.getRawClass())) {
      return standard;
    }
    return Wrapped.tokens(
        standard,
        (parser, context) -> {
          if (PADDED_NUMERAL.matcher(parser.getText()).lookingAt()) {
            UndeclaredFields.of(context).onNarrowed(parser, type.getRawClass());
          }
        });
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    if (source != JsonSource.RECORD || type.isTypeOrSuperTypeOf(String.class)) {
      return standard;
    }
    return Wrapped.keys(
        standard,
        (key, text, context) -> {
          if (!holdsText(key, text)) {
            UndeclaredFields.of(context).onNarrowed(context.getParser(), type.getRawClass());
          }
          return key;
        });
  }

  @Override
  public JsonDeserializer<?> modifyCollectionDeserializer(
      DeserializationConfig config,
      CollectionType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    return type.isTypeOrSubTypeOf(Set.class)
            && (source.requiresFields() || source == JsonSource.RECORD)
        ? checked(standard)
        : standard;
  }

  @Override
  public JsonDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription description,
      JsonDeserializer<?> standard) {
    return type.getKeyType().isTypeOrSuperTypeOf(String.class) ? standard : checked(standard);
  }

  private static boolean holdsText(@Nullable Object value, String stored) {
    return switch (value) {
      case LocalDate _, LocalTime _ -> !stored.contains("T");
      case LocalDateTime _ -> !stored.endsWith("Z");
      case Instant _ -> !OFFSET.matcher(stored).find();
      case Boolean truth -> !truth || stored.equals("1") || Boolean.parseBoolean(stored);
      case Number number ->
          !PADDED_NUMERAL.matcher(stored).lookingAt() && !isRounded(number, stored);
      case Enum<?> constant ->
          requireNonNull(SPELLINGS.get(constant.getDeclaringClass()).get(constant))
              .contains(stored.toLowerCase(Locale.ROOT));
      case null -> stored.isEmpty();
      default -> true;
    };
  }

  private static Set<String> spellingsOf(Enum<?> constant, ObjectMapper mapper) {
    List<String> texts = new ArrayList<>(List.of(constant.name()));
    texts.add(String.valueOf(mapper.convertValue(constant, Object.class)));
    for (Field field : constant.getDeclaringClass().getFields()) {
      if (field.getName().equals(constant.name()) && field.isAnnotationPresent(JsonAlias.class)) {
        Collections.addAll(texts, field.getAnnotation(JsonAlias.class).value());
      }
    }
    return texts.stream()
        .map(it -> it.strip().toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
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

  /** A pattern is the application's own word on what the text holds. */
  private static Wrapped checked(JsonDeserializer<?> standard) {
    return Wrapped.byFormat(standard, format -> format.hasPattern() ? null : NarrowTypes::read);
  }

  private static @Nullable Object read(
      JsonDeserializer<?> inner, JsonParser parser, DeserializationContext context)
      throws IOException {
    JsonStreamContext entries = parser.getParsingContext();
    String text = parser.currentToken().isStructStart() ? null : parser.getText().strip();
    Object value = inner.deserialize(parser, context);
    if (!(text == null ? holdsEntries(value, entries.getEntryCount()) : holdsText(value, text))) {
      UndeclaredFields.of(context).onNarrowed(parser, inner.handledType());
    }
    return value;
  }
}
