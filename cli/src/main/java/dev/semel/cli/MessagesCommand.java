package dev.semel.cli;

import static dev.semel.cli.GroupRequests.escape;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.GroupRequests.Request;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageState;
import dev.semel.primary.report.MessageCounts;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "messages",
    description = {
      "Shows why messages between keys are still open, and settles those that need an operator.",
      "Exits with 0 on success, 1 if any group could not be asked, and 2 if the request is wrong or does not fit the message's state."
    },
    subcommands = {
      MessagesCommand.Listing.class,
      MessagesCommand.Cancel.class,
      MessagesCommand.Discard.class,
      MessagesCommand.Repeat.class,
      MessagesCommand.Resolve.class
    })
final class MessagesCommand {

  @Command(
      name = "list",
      description =
          "Counts the open messages, and lists some with what they wait for. Those in trouble come first.")
  static final class Listing implements Callable<Integer> {
    private static final int MAX_PAGE = 1000;

    @Mixin private ConfigOption config;
    @Mixin private Output output;

    @Option(
        names = "--state",
        paramLabel = "STATE",
        description = "Only those that are waiting, stuck, outcome-pending, refused or unknown.")
    private @Nullable String state;

    @Option(
        names = "--group",
        paramLabel = "N",
        description = "Only those that this group has sent.")
    private @Nullable Integer group;

    @Option(names = "--limit", paramLabel = "N", description = "How many to show: 100 unless told.")
    private int limit = 100;

    @Option(names = "--ids", description = "Print only the IDs, for another command's @FILE.")
    private boolean ids;

    private record Result(
        Map<String, Long> counts, List<JsonNode> messages, Map<Integer, String> failures) {}

    @Override
    public Integer call() throws IOException {
      if (limit < 1) {
        throw new IllegalArgumentException("--limit must be at least 1");
      }
      List<MessageState> states =
          state == null
              ? List.of(MessageState.values()).reversed()
              : List.of(MessageState.parse(state));
      Result result = new Result(new LinkedHashMap<>(), new ArrayList<>(), new TreeMap<>());
      try (GroupRequests primaries = new GroupRequests(config.read())) {
        GroupRequests.Round<Integer> round =
            primaries.askEach(
                primaries.groups(group == null ? List.of() : List.of(group)),
                it -> page(it, "limit=1"));
        result.failures.putAll(round.failures());
        for (MessageState each : states) {
          round
              .answers()
              .forEach(
                  (number, answer) -> {
                    long count =
                        StatusJson.read(
                                StatusJson.write(answer.path("counts")), MessageCounts.class)
                            .in(each);
                    result.counts.merge(each.label(), count, Long::sum);
                    if (count > 0) {
                      read(primaries, number, each, result);
                    }
                  });
        }
      }
      if (!result.failures.isEmpty()) {
        output.progress(
            "Some messages may be missing."
                + GroupRequests.describeFailures("in groups", result.failures));
      }
      output.result(result, text(result));
      return result.failures.isEmpty() ? 0 : 1;
    }

    private void read(GroupRequests primaries, int number, MessageState wanted, Result result) {
      try {
        for (String after = ""; result.messages.size() < limit; ) {
          String query =
              "state="
                  + wanted.label()
                  + "&limit="
                  + Math.min(MAX_PAGE, limit - result.messages.size());
          if (!result.messages.addAll(
              primaries.ask(page(number, query + after)).path("messages").valueStream().toList())) {
            return;
          }
          after = "&after=" + result.messages.getLast().path("id").asText();
        }
      } catch (IOException e) {
        result.failures.put(number, OperatorClient.reason(e));
      }
    }

    private static Request page(int number, String query) {
      return Request.get("/v1/groups/" + number + "/messages?" + query);
    }

    private String text(Result result) {
      if (ids) {
        return result.messages.stream()
            .map(it -> it.path("id").asText())
            .collect(Collectors.joining("\n"));
      } else if (result.messages.isEmpty()) {
        return "No such messages were found.";
      }
      Columns table = new Columns("ID", "STATE", "FROM", "TO", "AGE", "WHY");
      for (JsonNode it : result.messages) {
        table.add(
            it.path("id").asText(),
            it.path("state").asText(),
            it.path("app").asText() + "/" + it.path("key").asText(),
            targetOf(it),
            it.path("ageSeconds").asLong() + " s",
            it.path("why").asText());
      }
      return result.counts.entrySet().stream()
              .filter(it -> it.getValue() > 0)
              .map(it -> it.getValue() + " " + it.getKey())
              .collect(Collectors.joining(", ", "Messages: ", ".\n"))
          + table
          + (result.messages.size() == limit ? "\nThere may be more: raise --limit." : "");
    }
  }

  /** One ruling on each of some messages. */
  abstract static class EachMessage extends EachEffect {
    private final String sequel;

    EachMessage(String sequel) {
      this.sequel = sequel;
    }

    @Override
    String kind() {
      return "messages";
    }

    @Override
    Object parseId(String text) {
      return MessageId.parse(text);
    }

    @Override
    String text(JsonNode message) {
      return Columns.plain(
          "Message " + message.path("id").asText() + " to " + targetOf(message) + " " + sequel);
    }
  }

  @Command(
      name = "cancel",
      description =
          "Has a stuck message refused with 410, unless its command has run meanwhile. Either way its outcome handler hears the truth.")
  static final class Cancel extends EachMessage {
    Cancel() {
      super("will be refused, unless it has run meanwhile.");
    }

    @Override
    Request request(String path) {
      return Request.post(path + "/cancel");
    }
  }

  @Command(
      name = "discard",
      description =
          "Drops a pending outcome without running its handler, or forgets a kept refusal. This cannot be undone.")
  static final class Discard extends EachMessage {
    @Option(
        names = "--expect",
        required = true,
        paramLabel = "STATE",
        description = "Its state as you saw it: outcome-pending or refused.")
    private String expected;

    Discard() {
      super("is discarded, and its application is not told.");
    }

    @Override
    Request request(String path) {
      return Request.post(path + "/discard?expect=" + escape(expected));
    }
  }

  @Command(
      name = "repeat",
      description =
          "Delivers an unknown message. Its command RUNS TWICE if it has run before, so read the target's records first.")
  static final class Repeat extends EachMessage {
    Repeat() {
      super("will be delivered.");
    }

    @Override
    Request request(String path) {
      return Request.post(path + "/repeat");
    }
  }

  @Command(
      name = "resolve",
      description =
          "Closes an unknown message as if its command had answered, and runs its outcome handler. This cannot be undone.")
  static final class Resolve extends EachMessage {
    @Mixin private AnswerOptions answer;

    Resolve() {
      super("is resolved.");
    }

    @Override
    Request request(String path) {
      return answer.request(path, "");
    }
  }

  private static String targetOf(JsonNode message) {
    return Stream.of("targetApp", "targetKey", "command")
        .map(it -> message.path(it).asText())
        .collect(Collectors.joining("/"));
  }
}
