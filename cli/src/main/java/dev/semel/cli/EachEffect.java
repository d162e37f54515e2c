package dev.semel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.GroupRequests.Request;
import dev.semel.cli.terminal.Output;
import dev.semel.cli.terminal.TextOrFile;
import dev.semel.format.effect.EffectId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** One request for each of some effects, whose answer is how that effect then stands. */
abstract class EachEffect implements Callable<Integer> {

  private static final int AT_ONCE = 64;

  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Spec private CommandSpec command;

  @Parameters(
      paramLabel = "ID",
      arity = "1..*",
      converter = TextOrFile.class,
      description = "An ID, or @FILE for a list. Each is decided by itself.")
  private List<String> lists = List.of();

  /** What the routes and their answers call them. Messages have their own. */
  String kind() {
    return "effects";
  }

  Object parseId(String text) {
    return EffectId.parse(text);
  }

  /** The request for the effect at this path. */
  abstract Request request(String path);

  /** The text for an effect that the request has been applied to. */
  abstract String text(JsonNode effect);

  @Override
  public final Integer call() throws IOException {
    // Every ID is read before any is acted on, so a mistyped list changes nothing.
    List<String> ids =
        lists.stream()
            .flatMap(Pattern.compile("[\\s,;\"]+")::splitAsStream)
            .filter(id -> !id.isEmpty())
            .map(id -> parseId(id).toString())
            .distinct()
            .toList();
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      boolean isOne =
          ids.size() == 1
              && !command
                  .positionalParameters()
                  .getFirst()
                  .stringValues()
                  .getFirst()
                  .startsWith("@");
      return isOne
          ? askOne(primaries, "/v1/" + kind() + "/" + ids.getFirst())
          : askMany(primaries, ids);
    }
  }

  private int askOne(GroupRequests primaries, String path) throws IOException {
    try {
      JsonNode effect = primaries.ask(request(path)).path(kind()).path(0);
      output.result(effect, text(effect));
      return 0;
    } catch (GroupRequests.Refused refusal) {
      throw refusal.isConflict() ? explained(refusal, primaries, path) : refusal;
    }
  }

  private int askMany(GroupRequests primaries, List<String> ids) {
    List<JsonNode> done = new ArrayList<>();
    Map<String, String> failures = new TreeMap<>();
    int refused = 0;
    for (List<String> some : ids.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
      GroupRequests.Round<String> round =
          primaries.askEach(some, id -> request("/v1/" + kind() + "/" + id));
      round.answers().values().forEach(it -> done.add(it.path(kind()).path(0)));
      failures.putAll(round.failures());
      refused += round.refusals().size();
    }
    output.result(
        new TreeMap<>(Map.of(kind(), done, "failures", failures)),
        done.stream().map(effect -> text(effect) + "\n").collect(Collectors.joining())
            + "Done for %d of %d %s.".formatted(done.size(), ids.size(), kind())
            + GroupRequests.describeFailures("for", failures));
    if (failures.size() > refused) {
      return 1;
    }
    return refused > 0 ? 2 : 0;
  }

  /** Adds how the effect stands now, and the commands that would fit. */
  private IllegalArgumentException explained(
      GroupRequests.Refused conflict, GroupRequests primaries, String path) {
    try {
      JsonNode effect = primaries.ask(Request.get(path)).path(kind()).path(0);
      return new IllegalArgumentException(
          "%s\nNothing was changed.\n\n%s%s"
              .formatted(
                  conflict.getMessage(),
                  EffectText.describe(effect),
                  EffectText.nextCommands(effect)),
          conflict);
    } catch (IOException | GroupRequests.Refused _) {
      return conflict;
    }
  }
}
