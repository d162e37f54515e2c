package dev.semel.cli.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.ValueJson;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.Responder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Adyen's {@code /payments}, as its pages on idempotency and result codes describe it. A payment's
 * reference is a result code and a mishap, such as {@code Refused slow}. Use it on one event loop.
 */
final class AdyenMock implements HttpHandler {
  static final String API_KEY = "adyen-test-key";
  private static final int MAX_KEY_LENGTH = 64;

  /** The reference of each payment that was processed. */
  final List<String> payments = new CopyOnWriteArrayList<>();

  private final Map<String, Integer> callsByKey = new HashMap<>();
  private final Map<String, HttpResponse> resultsByKey = new HashMap<>();

  @Override
  public void handle(HttpRequest request, Responder responder) {
    String key = request.headers().get("idempotency-key");
    if (!API_KEY.equals(request.headers().get("x-api-key"))) {
      responder.respond(error(401, "000", "security", false));
      return;
    }
    String reference = ValueJson.read(request.body(), JsonNode.class).path("reference").asText();
    if (reference.equals("invalid") || key == null || key.length() > MAX_KEY_LENGTH) {
      responder.respond(error(422, "137", "validation", false));
      return;
    }
    int call = callsByKey.merge(key, 1, Integer::sum);
    if (reference.endsWith("unavailable") && call == 1) {
      responder.respond(error(503, "703", "internal", true));
      return;
    }
    HttpResponse result = resultsByKey.computeIfAbsent(key, _ -> process(reference, key));
    if (!reference.endsWith("slow") || call > 3) {
      responder.respond(result);
    } else if (call > 1) {
      // The first call is never answered, and counts as running during the next two.
      responder.respond(error(call == 2 ? 422 : 409, "704", "validation", call == 3));
    }
  }

  private HttpResponse process(String reference, String key) {
    payments.add(reference);
    String body = "{\"resultCode\":\"" + reference.split(" ", -1)[0] + "\"}";
    return new HttpResponse(200, Headers.of("idempotency-key", key), body.getBytes(UTF_8));
  }

  private static HttpResponse error(int status, String code, String type, boolean isTransient) {
    String body =
        "{\"status\":%d,\"errorCode\":\"%s\",\"errorType\":\"%s\"}".formatted(status, code, type);
    Headers headers = isTransient ? Headers.of("transient-error", "true") : new Headers();
    return new HttpResponse(status, headers, body.getBytes(UTF_8));
  }
}
