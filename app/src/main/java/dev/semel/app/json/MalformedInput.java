package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import dev.semel.api.Refusal;
import java.io.IOException;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.EnumMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A client's input does not fit. The message names the field, and no Java class. */
public final class MalformedInput extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int LONGEST_NAME = 64;
  private static final Set<Class<?>> WHOLE_NUMBERS =
      Set.of(
          byte.class,
          short.class,
          int.class,
          long.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          BigInteger.class);

  public MalformedInput(String detail) {
    super(detail, null, false, false);
  }

  static MalformedInput explaining(IOException failure) {
    if (!(failure instanceof JsonMappingException mapping)) {
      return new MalformedInput(syntax("the body", failure));
    }
    String field = field(mapping);
    return new MalformedInput(
        switch (mapping) {
          case UnrecognizedPropertyException _ -> field + " is not a known field";
          case InvalidNullException _ -> field + " must not be null";
          case MismatchedInputException mismatch -> mismatch(field, mismatch);
          case InvalidDefinitionException text ->
              field + " must be " + expected(text.getType().getRawClass());
          case ValueInstantiationException _
              when mapping.getCause() instanceof IllegalArgumentException rule ->
              (mapping.getPath().isEmpty() ? "" : field + ": ") + rule.getMessage();
          case ValueInstantiationException _ when mapping.getCause() instanceof Refusal rule ->
              (mapping.getPath().isEmpty() ? "" : field + ": ") + rule.detail();
          case JsonMappingException _ when mapping.getCause() instanceof IOException cause ->
              syntax(field, cause);
          case JsonMappingException _
              when mapping.getCause() instanceof DateTimeException
                  && !(mapping instanceof ValueInstantiationException) ->
              field + " is out of range";
          default -> throw new IllegalStateException("the input's constructor failed", mapping);
        });
  }

  /** Jackson blames the class, and not the input, if an array or an EnumMap is given a string. */
  static boolean isTextForAContainer(InvalidDefinitionException failure) {
    JavaType type = failure.getType();
    return type != null && (type.isArrayType() || type.hasRawClass(EnumMap.class));
  }

  private static String syntax(String field, IOException failure) {
    return switch (failure) {
      case StreamConstraintsException limit when limit.getOriginalMessage().contains("nesting") ->
          "the body is nested more than " + JsonSource.MAX_INPUT_DEPTH + " levels deep";
      case StreamConstraintsException _ -> field + " holds a number or a name that is too long";
      case InputCoercionException _ -> field + " is out of range";
      case JsonProcessingException json when json.getOriginalMessage().startsWith("Duplicate") ->
          "the body has the same field twice" + place(json.getLocation());
      case JsonProcessingException json ->
          "the body is not valid JSON in UTF-8" + place(json.getLocation());
      default -> "the body is not valid JSON in UTF-8";
    };
  }

  /** Jackson tells these cases apart only in its message. */
  private static String mismatch(String field, MismatchedInputException mismatch) {
    String message = mismatch.getOriginalMessage();
    if (message.startsWith("Missing required")) {
      return field + " is required";
    } else if (message.startsWith("Repeated entries")) {
      return field + " has two entries that mean the same";
    } else if (message.endsWith("would be dropped")) {
      return field
          + " must be "
          + expected(mismatch.getTargetType())
          + " of its own kind; "
          + message;
    } else if (message.endsWith(QuotedAmounts.CURE)) {
      return field + ": " + message;
    } else if (message.startsWith("Trailing token")) {
      return "the body has more after its JSON value";
    }
    return field + " must be " + expected(mismatch.getTargetType());
  }

  private static String expected(@Nullable Class<?> type) {
    if (type == null) {
      return "of another type";
    } else if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants());
    } else if (type.getPackageName().equals("java.time")
        || type == Date.class
        || type == Calendar.class) {
      return "a date, time or duration in ISO 8601";
    } else if (type == String.class) {
      return "a string";
    } else if (type == boolean.class || type == Boolean.class) {
      return "true or false";
    } else if (WHOLE_NUMBERS.contains(type)) {
      return "a whole number";
    } else if (type == double.class || type == float.class || Number.class.isAssignableFrom(type)) {
      return "a number";
    }
    return type.isArray() || Collection.class.isAssignableFrom(type) ? "an array" : "an object";
  }

  private static String field(JsonMappingException mapping) {
    StringBuilder path = new StringBuilder();
    for (JsonMappingException.Reference step : mapping.getPath()) {
      String name = step.getFieldName();
      if (name == null) {
        path.append('[').append(step.getIndex()).append(']');
      } else {
        path.append(path.isEmpty() ? "" : ".")
            .append(name, 0, Math.min(name.length(), LONGEST_NAME));
      }
    }
    return path.isEmpty() ? "the body" : path.toString();
  }

  private static String place(@Nullable JsonLocation location) {
    return location == null
        ? ""
        : ", at line " + location.getLineNr() + ", column " + location.getColumnNr();
  }
}
