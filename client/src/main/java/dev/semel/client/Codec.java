package dev.semel.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.semel.client.routing.ApiNames;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Turns calls into HTTP requests, and responses into answers and failures. */
final class Codec {
  static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private Codec() {}

  static String target(Call call) {
    String path =
        ApiNames.APPS_PATH
            + escape(call.app())
            + '/'
            + escape(call.key())
            + '/'
            + escape(call.name());
    String[] parameters = call.parameters();
    if (parameters.length == 0) {
      return path;
    }
    StringBuilder target = new StringBuilder(96).append(path);
    for (int i = 0; i < parameters.length; i += 2) {
      target.append(i == 0 ? '?' : '&').append(escape(parameters[i]));
      target.append('=').append(escape(parameters[i + 1]));
    }
    return target.toString();
  }

  static HttpRequest request(Call call, String target, Headers common) {
    if (call.idempotencyKey() == null) {
      return HttpRequest.get(target, common);
    }
    Headers headers =
        new Headers()
            .addAll(common)
            .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
            .add(ApiNames.IDEMPOTENCY_KEY, call.idempotencyKey());
    return HttpRequest.post(target, headers, call.body());
  }

  private static String escape(String text) {
    for (int i = 0; i < text.length(); i++) {
      char each = text.charAt(i);
      if (!(each < 0x80 && (Character.isLetterOrDigit(each) || each == '-' || each == '_'))) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
      }
    }
    return text;
  }

  /**
   * Reads an application's answer.
   *
   * @throws SemelException if the response is anything else
   */
  static Answer answer(HttpResponse response) {
    if (response.headers().contains(ApiNames.APPLIED)) {
      throw failure(response);
    }
    Answer usual = UsualAnswer.read(response.status(), response.body());
    if (usual != null) {
      return usual;
    }
    try (JsonParser parser = JSON.createParser(response.body())) {
      return answer(response, parser);
    } catch (IOException e) {
      throw failure(response);
    }
  }

  private static Answer answer(HttpResponse response, JsonParser parser) throws IOException {
    int group = -1;
    long view = 0;
    long op = 0;
    List<String> effects = new ArrayList<>();
    byte[] body = response.body();
    String detail = null;
    parser.nextToken();
    fields:
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      switch (name) {
        case "group" -> group = parser.getIntValue();
        case "view" -> view = parser.getLongValue();
        case "op" -> op = parser.getLongValue();
        case "detail" -> detail = parser.getText();
        case "effects" -> {
          while (parser.nextToken() == JsonToken.VALUE_STRING) {
            effects.add(parser.getText());
          }
        }
        case "result" -> {
          // It always comes last, so it can be cut out without being parsed.
          int start = (int) parser.currentTokenLocation().getByteOffset();
          body = Arrays.copyOfRange(body, start, body.length - "}\n".length());
          break fields;
        }
        default -> parser.skipChildren();
      }
    }
    if (group < 0) {
      throw failure(response);
    }
    return new Answer(response.status(), group, view, op, effects, body, detail);
  }

  /** Reads a problem document. Anything else, such as a proxy's page, may have been applied. */
  static SemelException failure(HttpResponse response) {
    JsonNode problem;
    try {
      problem = JSON.readTree(response.body());
    } catch (IOException e) {
      problem = MissingNode.getInstance();
    }
    return new SemelException(
        response.status(),
        problem.path("code").asText("unexpected"),
        !ApiNames.NO.equals(response.headers().get(ApiNames.APPLIED)),
        problem.path("detail").asText("unexpected response with status " + response.status()));
  }
}
