package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Holds the whole numbers in a value to a range. It watches the parser, because Jackson reads the
 * elements of a primitive array with no deserializer of their own.
 */
final class WholeRange extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  private final int least;
  private final int most;

  WholeRange(JsonDeserializer<?> standard, int least, int most) {
    super(standard);
    this.least = least;
    this.most = most;
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
    return new WholeRange(standard, least, most);
  }

  @Override
  public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    check(parser);
    JsonParser watched =
        new JsonParserDelegate(parser) {
          @Override
          public @Nullable JsonToken nextToken() throws IOException {
            JsonToken next = super.nextToken();
            check(parser);
            return next;
          }
        };
    return super.deserialize(watched, context);
  }

  private void check(JsonParser parser) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
        && (parser.getDoubleValue() < least || parser.getDoubleValue() > most)) {
      throw NumberBounds.outOfRange(parser, handledType());
    }
  }
}
