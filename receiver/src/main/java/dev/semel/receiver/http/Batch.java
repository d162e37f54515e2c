package dev.semel.receiver.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.Consumer;

/** Gathers the replies to the control calls of one batch, and sends them once it has all. */
final class Batch {
  static final int MAX_CALLS = 256;

  private final ArrayNode replies = JsonNodeFactory.instance.arrayNode();
  private final Consumer<Reply> send;
  private int awaited;

  Batch(int calls, Consumer<Reply> send) {
    this.send = send;
    for (; awaited < calls; awaited++) {
      replies.addObject();
    }
  }

  /** The items of a request's body. */
  static JsonNode read(byte[] body) throws BadRequest {
    JsonNode items = ControlBodies.parse(body);
    if (!items.isArray() || items.isEmpty() || items.size() > MAX_CALLS) {
      throw BadRequest.malformed("a batch must be an array of 1 to " + MAX_CALLS + " calls");
    }
    for (JsonNode item : items) {
      String call = item.path("call").asText();
      if (!call.equals("fence") && !call.equals("closed")) {
        throw BadRequest.malformed("each call of a batch must be \"fence\" or \"closed\"");
      }
    }
    return items;
  }

  synchronized void put(int index, Reply reply) {
    ObjectNode item = (ObjectNode) replies.get(index);
    reply.headers().forEach(item.put("status", reply.status()).putObject("headers")::put);
    item.put("body", new String(reply.body(), StandardCharsets.UTF_8));
    if (--awaited == 0) {
      byte[] body = replies.toString().getBytes(StandardCharsets.UTF_8);
      send.accept(new Reply(200, Map.of("content-type", "application/json"), body));
    }
  }
}
