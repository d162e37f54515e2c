package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The envelope in which several control calls go to a fenced receiver as one request. */
public final class ControlBatch {
  /** A receiver that takes batches puts this header on its replies to single control calls. */
  public static final String OFFER = "semel-batch";

  private static final ObjectMapper JSON = new ObjectMapper();

  /** A control call: the last segment of its path, its headers of the protocol, and its body. */
  public record Item(String call, Map<String, String> headers, String body) {
    public String path() {
      return "/semel/v1/" + call;
    }
  }

  private ControlBatch() {}

  public static Item wrap(List<Item> items) {
    return new Item("batch", Map.of(), JSON.valueToTree(items).toString());
  }

  /** The reply to each of a batch's calls, or none if the response does not hold that many. */
  public static List<HttpResponse> unwrap(HttpResponse response, int calls) {
    try {
      JsonNode items = JSON.readTree(response.body());
      return response.status() == 200 && items.isArray() && items.size() == calls
          ? items.valueStream().map(ControlBatch::reply).toList()
          : List.of();
    } catch (IOException | IllegalArgumentException notABatch) {
      return List.of();
    }
  }

  private static HttpResponse reply(JsonNode item) {
    Headers headers = new Headers();
    item.path("headers").forEachEntry((name, value) -> headers.add(name, value.asText()));
    return new HttpResponse(
        item.path("status").asInt(), headers, item.path("body").asText().getBytes(UTF_8));
  }
}
