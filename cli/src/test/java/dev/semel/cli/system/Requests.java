package dev.semel.cli.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.ValueJson;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.LocalCluster;
import java.net.URI;
import java.util.List;
import java.util.UUID;

/** Short ways to call a cluster. */
final class Requests {
  private Requests() {}

  static SemelClient client(List<URI> urls) {
    return SemelClient.builder(urls).threads(1).deadline(LocalCluster.PATIENCE).build();
  }

  /** A command with a fresh idempotency key. Its JSON is written with single quotes. */
  static Call command(String app, String key, String name, String json) {
    byte[] body = json.replace('\'', '"').getBytes(UTF_8);
    return Call.command(app, key, name, UUID.randomUUID().toString(), body);
  }

  static JsonNode result(Answer answer) {
    return ValueJson.read(answer.body(), JsonNode.class);
  }
}
