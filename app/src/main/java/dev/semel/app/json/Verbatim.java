package dev.semel.app.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Any JSON value, passed on with its numbers spelled as they came. A tree would turn an amount such
 * as 0.10 into the nearest double.
 */
public record Verbatim(@JsonValue @JsonRawValue String json) {
  public static final Verbatim NULL = new Verbatim("null");

  private static final JsonFactory GENERATORS = new JsonFactory();

  /** An escaped backslash, which must be passed over, or an escaped surrogate pair. */
  private static final Pattern ESCAPES =
      Pattern.compile("\\\\(?:\\\\|u(D[89AB]..)\\\\u(D[C-F]..))");

  /** Empty unless the text is exactly one JSON value, after any byte-order mark. */
  public static Optional<Verbatim> parse(String text) {
    String unmarked = text.startsWith("\uFEFF") ? text.substring(1) : text;
    try (JsonParser parser = JsonSource.ANSWER.factoryFor(text.length()).createParser(unmarked)) {
      if (parser.nextToken() == null) {
        return Optional.empty();
      }
      Verbatim value = copy(parser);
      return parser.nextToken() == null ? Optional.of(value) : Optional.empty();
    } catch (IOException notJson) {
      return Optional.empty();
    }
  }

  public byte[] bytes() {
    return json.getBytes(UTF_8);
  }

  /** As {@link #bytes}, but an emoji takes its four bytes, and not the twelve of its escapes. */
  public byte[] shortestBytes() {
    return ESCAPES
        .matcher(json)
        .replaceAll(
            it ->
                it.group(1) == null
                    ? "$0"
                    : Character.toString(HexFormat.fromHexDigits(it.group(1)))
                        + Character.toString(HexFormat.fromHexDigits(it.group(2))))
        .getBytes(UTF_8);
  }

  /**
   * As {@link #bytes}, unless its escapes alone take it over a limit. Idempotency keys may hash
   * those bytes, so what has always fitted must stay as it was.
   */
  public byte[] bytesWithin(int limit) {
    byte[] escaped = bytes();
    return escaped.length <= limit ? escaped : shortestBytes();
  }

  private static Verbatim copy(JsonParser parser) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = GENERATORS.createGenerator(bytes)) {
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()) {
          out.writeNumber(parser.getText());
        } else {
          out.copyCurrentEvent(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      } while (depth > 0 && parser.nextToken() != null);
    }
    return new Verbatim(bytes.toString(UTF_8));
  }

  static final class Reader extends JsonDeserializer<Verbatim> {
    @Override
    public Verbatim deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return copy(parser);
    }
  }
}
