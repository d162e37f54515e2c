package dev.semel.app.json;

import com.fasterxml.jackson.annotation.JsonRootName;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.semel.app.stack.HandlerStack;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Binds an application's values to JSON. A {@code byte[]} is not bound, but copied, so that a
 * handler never shares an array with the engine. Thread-safe.
 */
public final class ValueJson {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private ValueJson() {}

  /**
   * A command's body as handlers see it: with no byte-order mark, and {@code {}} if it is empty.
   */
  public static byte[] normalize(byte[] body) {
    int mark = BYTE_ORDER_MARK.length;
    boolean marked = body.length >= mark && Arrays.equals(body, 0, mark, BYTE_ORDER_MARK, 0, mark);
    byte[] text = marked ? Arrays.copyOfRange(body, mark, body.length) : body;
    return text.length == 0 ? EMPTY_OBJECT : text;
  }

  /**
   * Binds a client's input strictly. Every field of a record must be there with the right type,
   * unless it is {@code @Nullable}, and no other field may be. {@code byte[].class} gives the array
   * itself, which is the handler's own copy.
   *
   * @throws MalformedInput if the input does not fit
   */
  public static <T> T readInput(byte[] json, Class<T> type) {
    return readAsInput(json, type, JsonSource.INPUT, Mappers.INPUTS);
  }

  /** As {@link #readInput}, but ignores unknown fields, and takes what an answer may hold. */
  public static <T> T readEvent(byte[] json, Class<T> type) {
    return readAsInput(json, type, JsonSource.EVENT, Mappers.EVENTS);
  }

  /** As {@link #readInput}, but takes whatever an object of that class is sent as by a handler. */
  public static <T> T readCarried(byte[] json, Class<T> type) {
    return readAsInput(json, type, JsonSource.CARRIED, Mappers.CARRIED);
  }

  /** As {@link #readInput}, for JSON that may hold inputs, and so be nested more deeply. */
  public static <T> T readStrictly(byte[] json, Class<T> type) {
    return readAsInput(json, type, JsonSource.ANSWER, Mappers.INPUTS);
  }

  private static <T> T readAsInput(byte[] json, Class<T> type, JsonSource syntax, Binder binder) {
    if (type == byte[].class) {
      return type.cast(json);
    }
    HandlerStack.requireRoom();
    refuseRootName(type);
    try {
      T input = binder.read(json, type, syntax);
      if (input == null) {
        throw new MalformedInput("the body must not be null");
      } else if (hasNullElement(input)) {
        throw new MalformedInput("the body's elements must not be null");
      }
      return input;
    } catch (IOException e) {
      if (e instanceof InvalidDefinitionException bad && !MalformedInput.isTextForAContainer(bad)) {
        throw new IllegalStateException(
            type.getName() + " cannot be bound to JSON: " + reason(e), e);
      }
      throw MalformedInput.explaining(e);
    }
  }

  /**
   * An array that is a whole input has no place for {@code @Nullable}. Free-form JSON needs none.
   */
  private static boolean hasNullElement(Object input) {
    return input instanceof Object[] array
        && array.getClass() != Object[].class
        && Arrays.stream(array).anyMatch(it -> it == null || hasNullElement(it));
  }

  /**
   * Builds the reader of a command's input now, so that the first command need not wait for that.
   */
  public static void expectInput(Class<?> type) {
    var _ = Mappers.INPUTS.reader(type);
  }

  /** Empties the caches that would keep a jar's classes loaded after it has been replaced. */
  public static void forgetApplicationClasses() {
    Mappers.ANSWERS.forgetElementClasses();
    Mappers.CARRIED.forgetElementClasses();
    TypeFactory.defaultInstance().clearCache();
  }

  /** Binds an outcome's body, ignoring the fields that {@code type} lacks. */
  public static <T> T readAnswer(byte[] json, Class<T> type) {
    refuseRootName(type);
    return read(json, type, Mappers.ANSWERS);
  }

  /** As {@link #readAnswer}, for what a message's command has returned. */
  public static <T> T readReply(byte[] json, Class<T> type) {
    refuseRootName(type);
    return read(json, type, Mappers.REPLIES);
  }

  /** Binds as {@link #readAnswer} does, for code outside a handler, which shares this Jackson. */
  public static <T> T read(byte[] json, Class<T> type) {
    return read(json, type, Mappers.PLAIN);
  }

  /** Writes a reply or an effect's body. */
  public static byte[] write(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return bytes.clone();
    }
    HandlerStack.requireRoom();
    if (value != null) {
      refuseRootName(value.getClass());
    }
    return write(value, Mappers.ANSWERS);
  }

  /**
   * Writes a value that no codec takes, for a handler that may read another class. It keeps zeros.
   *
   * @throws UncheckedIOException if it has a time with a region, or cannot be written
   */
  public static byte[] writeCarried(Object value) {
    HandlerStack.requireRoom();
    return write(value, Mappers.CARRIED);
  }

  /** Writes as {@link #write} does, for code outside a handler, which shares this Jackson. */
  public static byte[] writePlain(Object value) {
    return write(value, Mappers.PLAIN);
  }

  /** Obeying it would change what jars already send. It never applies to a field's value. */
  public static void refuseRootName(Class<?> type) {
    for (Class<?> each : ApplicationTypes.of(type)) {
      if (each.isAnnotationPresent(JsonRootName.class)) {
        throw new IllegalStateException(
            each.getName()
                + " has @JsonRootName, which Semel does not obey; remove it, or bind a record with one field of that name");
      }
    }
  }

  private static <T> T read(byte[] json, Class<T> type, Binder binder) {
    if (type == byte[].class) {
      return type.cast(json.clone());
    }
    try {
      return binder.read(json, type, binder.source);
    } catch (IOException e) {
      throw doesNotFit(type, e);
    }
  }

  static UncheckedIOException doesNotFit(Class<?> type, IOException failure) {
    return new UncheckedIOException(
        "the JSON does not fit " + type.getName() + ": " + reason(failure), failure);
  }

  private static byte[] write(@Nullable Object value, Binder binder) {
    if (value instanceof byte[] bytes) {
      return bytes.clone();
    }
    try {
      return binder.write(value);
    } catch (IOException e) {
      throw new UncheckedIOException("a value cannot be written as JSON: " + reason(e), e);
    }
  }

  /**
   * The cause's message, to repeat in the wrapper's, since an operator sees only the outermost one.
   */
  static @Nullable String reason(IOException failure) {
    return failure instanceof JacksonException json
        ? json.getOriginalMessage()
        : failure.getMessage();
  }
}
