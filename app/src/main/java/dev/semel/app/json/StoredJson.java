package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import dev.semel.app.stack.HandlerStack;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads stored records as any class that Jackson can bind, so that all that jars stored opens. */
public final class StoredJson {
  /**
   * A stored record, bound to a class.
   *
   * @param lacks the first thing in the record that the value does not hold, and the cure; or null
   * @param narrow the classes in the value that hold less than the record has for them
   * @param notes the record's, less the renames whose fields the value has under their old names
   */
  public record Bound<T>(T value, @Nullable String lacks, Set<Class<?>> narrow, WriterNotes notes) {
    /** A value that holds all of its record, and carries no field that its class does not know. */
    public Bound(T value) {
      this(value, null, Set.of(), WriterNotes.NONE);
    }

    /** Whether a later write of its run must heed this read. */
    public boolean bindsWrites() {
      return lacks != null || notes.omitsGetters() || !notes.renames().isEmpty();
    }
  }

  /** An escaped backslash, which must be passed over, or an escaped surrogate. */
  private static final Pattern ESCAPES =
      Pattern.compile("\\\\(?:\\\\|u([dD][89a-fA-F]\\p{XDigit}{2}))");

  private StoredJson() {}

  public static <T> Bound<T> read(byte[] json, Class<T> type) {
    HandlerStack.requireRoom();
    try {
      try {
        return bind(json, Mappers.RECORDS.reader(type));
      } catch (MismatchedInputException misfit) {
        Bound<T> fallback = bind(json, Mappers.RECORDS_WITH_FALLBACKS.reader(type));
        Set<Class<?>> narrow = new HashSet<>(fallback.narrow);
        narrow.add(type);
        return new Bound<>(
            fallback.value,
            "%s has only a fallback for one of its values (%s). Declare that constant or subtype"
                .formatted(type.getName(), misfit.getOriginalMessage()),
            narrow,
            fallback.notes);
      }
    } catch (IOException e) {
      throw ValueJson.doesNotFit(type, e);
    }
  }

  /** A mapper with the rules for records, which tells how a class's values would be read. */
  public static ObjectMapper newMapper() {
    HandlerStack.requireRoom();
    return Mappers.RECORDS.newMapper();
  }

  private static <T> Bound<T> bind(byte[] json, ObjectReader reader) throws IOException {
    try {
      return bind(JsonSource.RECORD.factoryFor(json.length).createParser(json), reader, json);
    } catch (IOException e) {
      // Jackson tells this failure from others only in its message.
      if (String.valueOf(e.getMessage()).contains("surrogate")) {
        return bind(parserOfText(json), reader, json);
      }
      throw e;
    }
  }

  private static <T> Bound<T> bind(JsonParser parser, ObjectReader reader, byte[] json)
      throws IOException {
    try (parser) {
      UndeclaredFields undeclared = new UndeclaredFields(JsonSource.RECORD);
      undeclared.notes = WriterNotes.in(json);
      T value = reader.withHandler(undeclared).readValue(parser);
      undeclared.notes.renames().removeAll(undeclared.undone);
      return new Bound<>(value, undeclared.first(), undeclared.narrow, undeclared.notes);
    }
  }

  /**
   * A parser that also takes a map's key with half of a surrogate pair, which earlier releases
   * stored. Jackson refuses that as an escape, so it is given the character itself.
   */
  private static JsonParser parserOfText(byte[] record) throws IOException {
    String text =
        ESCAPES
            .matcher(new String(record, UTF_8).replaceFirst("^\uFEFF", ""))
            .replaceAll(
                it ->
                    it.group(1) == null
                        ? "$0"
                        : Character.toString(HexFormat.fromHexDigits(it.group(1))));
    return JsonSource.RECORD.factoryFor(record.length).createParser(text);
  }
}
