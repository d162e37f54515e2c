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
 * Shows a check each token of a value, because Jackson reads the elements of a primitive array with
 * no deserializer of their own.
 */
final class WatchedTokens extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  interface Check {
    void at(JsonParser parser, DeserializationContext context) throws IOException;
  }

  private final transient Check check;

  WatchedTokens(JsonDeserializer<?> standard, Check check) {
    super(standard);
    this.check = check;
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
    return new WatchedTokens(standard, check);
  }

  @Override
  public @Nullable Object deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    check.at(parser, context);
    JsonParser watched =
        new JsonParserDelegate(parser) {
          @Override
          public @Nullable JsonToken nextToken() throws IOException {
            JsonToken next = super.nextToken();
            check.at(parser, context);
            return next;
          }
        };
    return super.deserialize(watched, context);
  }
}
