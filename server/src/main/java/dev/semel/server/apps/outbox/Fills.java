package dev.semel.server.apps.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.Verbatim;
import dev.semel.server.template.JsonDocument;
import dev.semel.server.template.Placeholders;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Copies fields of an answer into the call that follows it. The places are listed apart from the
 * call's own text, so nothing that a user typed is taken for one.
 */
final class Fills {
  /** With this bound, an outcome's 64 effects cannot grow past what a handler may emit. */
  private static final int MOST_BYTES = 4096;

  private static final byte[] SAMPLE = "\"x\"".getBytes(UTF_8);

  private Fills() {}

  /** The call with a made-up value in each place, to check before any answer has come. */
  static ChainedCall sample(ChainedCall call) {
    return call.isFilled() ? fill(call, new JsonDocument(SAMPLE), _ -> ".") : call;
  }

  /** Throws an {@link IllegalArgumentException} if the answer does not fit. */
  static ChainedCall from(ChainedCall call, JsonDocument answer) {
    return fill(call, answer, field -> field);
  }

  private static ChainedCall fill(
      ChainedCall call, JsonDocument answer, UnaryOperator<String> source) {

    String path = requireNonNullElse(call.path(), "");
    Map<String, String> segments = new HashMap<>();
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    headers.putAll(requireNonNullElse(call.headers(), Map.of()));
    JsonDocument body = null;
    String text = call.text();
    int bytes = 0;
    for (Map.Entry<String, String> fill : requireNonNull(call.fill()).entrySet()) {
      String field = source.apply(fill.getValue());
      JsonNode value = answer.value(field);
      bytes += value.toString().getBytes(UTF_8).length;
      if (bytes > MOST_BYTES) {
        throw new IllegalArgumentException(
            "an effect takes at most " + MOST_BYTES + " bytes of it");
      }
      String[] place = fill.getKey().split("\\.", 2);
      switch (place.length == 2 && !place[1].isEmpty() ? place[0] : "") {
        case "path" -> {
          if (!Placeholders.in(path).contains(place[1])) {
            throw new IllegalArgumentException("the path has no {" + place[1] + "} to fill");
          }
          segments.put(place[1], encode(answer.text(field)));
          if (answer.text(field).equals(".")) {
            throw new IllegalArgumentException("its field " + field + " is only a dot");
          }
        }
        case "headers" -> headers.put(place[1], answer.text(field));
        case "form" ->
            text =
                (text == null || text.isEmpty() ? "" : text + "&")
                    + encode(place[1])
                    + "="
                    + encode(answer.text(field));
        case "body" -> {
          body =
              body != null
                  ? body
                  : new JsonDocument(requireNonNullElse(call.body(), new Verbatim("{}")).bytes());
          body.set(place[1], value);
        }
        default ->
            throw new IllegalArgumentException(
                "a place to fill is path.NAME, headers.NAME, form.NAME or body.FIELD");
      }
    }
    return new ChainedCall(
        call.name(),
        call.destination(),
        null,
        null,
        call.method(),
        Placeholders.fill(path, name -> segments.getOrDefault(name, "{" + name + "}")),
        headers,
        body == null ? call.body() : new Verbatim(body.toString()),
        text,
        null,
        call.idempotencyKey(),
        call.once(),
        call.notAfter(),
        call.then(),
        call.otherwise());
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
