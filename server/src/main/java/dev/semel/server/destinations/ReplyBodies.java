package dev.semel.server.destinations;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ContentCoding;
import java.io.IOException;

/** Gets a reply's body ready to be judged and kept. */
final class ReplyBodies {
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private ReplyBodies() {}

  /**
   * Decodes the body. Many TLS servers end one just by closing, which could hide a cut, but a JSON
   * object or list shows its own end.
   */
  static HttpResponse decode(HttpResponse response, int maxBytes) {
    if (!response.truncated() || response.body().length >= maxBytes) {
      return ContentCoding.decode(response, maxBytes);
    }
    HttpResponse decoded = ContentCoding.decode(flagged(response, false), maxBytes);
    return flagged(decoded, decoded.truncated() || !isWholeJson(decoded.body()));
  }

  private static HttpResponse flagged(HttpResponse response, boolean truncated) {
    return new HttpResponse(response.status(), response.headers(), response.body(), truncated);
  }

  private static boolean isWholeJson(byte[] body) {
    try (JsonParser json = JSON.createParser(body)) {
      JsonToken first = json.nextToken();
      return first != null && first.isStructStart() && json.skipChildren().nextToken() == null;
    } catch (IOException notJson) {
      return false;
    }
  }
}
