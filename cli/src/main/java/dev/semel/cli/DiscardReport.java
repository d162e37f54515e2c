package dev.semel.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.terminal.Output;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The result of {@code discard-refusals}, which is printed a page at a time. A kept refusal is the
 * only record of its effect, so it must be printed before it is discarded.
 */
final class DiscardReport {
  private final String destination;
  private final Output output;
  private final Map<Integer, String> failures = new TreeMap<>();
  private final Map<String, String> failedEffects = new TreeMap<>();
  private boolean empty = true;
  private long discarded;

  DiscardReport(String destination, Output output) {
    this.destination = destination;
    this.output = output;
  }

  boolean isEmpty() {
    return empty;
  }

  /** Prints refusals that are about to be discarded, and throws if they could not be written. */
  void list(List<JsonNode> refusals) throws IOException {
    if (!refusals.isEmpty()) {
      String elements = refusals.stream().map(Output::toJson).collect(joining(","));
      output.part((empty ? opening() : ",") + elements, EffectText.table(refusals) + "\n");
      empty = false;
    }
  }

  void discarded(int count, Map<String, String> failed) {
    discarded += count;
    failedEffects.putAll(failed);
  }

  void failedInGroups(Map<Integer, String> failed) {
    failures.putAll(failed);
  }

  /** Ends the result, and returns the command's exit code. */
  int finish() throws IOException {
    output.part(
        "%s],\"failures\":%s,\"failedEffects\":%s}\n"
            .formatted(
                empty ? opening() : "", Output.toJson(failures), Output.toJson(failedEffects)),
        "Discarded %d refusals of %s.%s%s\n"
            .formatted(
                discarded,
                destination,
                GroupRequests.describeFailures("in groups", failures),
                GroupRequests.describeFailures("for effects", failedEffects)));
    return failures.isEmpty() && failedEffects.isEmpty() ? 0 : 1;
  }

  private String opening() {
    return "{\"destination\":" + Output.toJson(destination) + ",\"discarded\":[";
  }
}
