package dev.semel.cli;

import static dev.semel.cli.GroupRequests.escape;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the keys in a listed state. */
final class StateOptions {
  @Option(
      names = "--state",
      paramLabel = "STATE",
      required = true,
      description = "A state that the application lists.")
  private String state = "";

  @Option(
      names = "--older-than",
      paramLabel = "DURATION",
      description = "Only the keys that have been in it for so long, such as 1h.")
  private @Nullable String age;

  /** Each has {@code key} and {@code since}. The oldest come first. */
  List<JsonNode> list(GroupRequests cluster, String app, int limit) throws IOException {
    if (app.isEmpty() || state.isEmpty()) {
      throw new IllegalArgumentException("neither an application's name nor a state can be empty");
    }
    String target = "/v1/lists/%s/%s?".formatted(escape(app), escape(state));
    return cluster.pages(
        age == null ? target : target + "older-than=" + escape(age) + "&", "keys", limit);
  }
}
