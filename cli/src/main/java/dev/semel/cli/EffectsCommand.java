package dev.semel.cli;

import static dev.semel.cli.GroupRequests.escape;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.GroupRequests.Request;
import dev.semel.cli.terminal.Output;
import dev.semel.format.effect.EffectId;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "effects",
    description = {
      "Shows why effects are still open, and settles those that need an operator.",
      "Exits with 0 on success, 1 if any group could not be asked, and 2 if the request is wrong"
          + " or does not fit the effect's state."
    },
    subcommands = {
      EffectsCommand.Listing.class,
      EffectsCommand.Show.class,
      EffectsCommand.Retry.class,
      EffectsCommand.Repeat.class,
      EffectsCommand.Resolve.class,
      EffectsCommand.Discard.class
    })
final class EffectsCommand {
  private static final String REPEATS =
      "How often it had been repeated when you looked it up. If that has changed, nothing is done.";

  private static final String WAIT_BEFORE_LOOKING =
      "An effect can become unknown through a gateway's 504 or a broken connection while the"
          + " service is still working on it. Look at the service's records only after its longest"
          + " processing time has passed.";

  @Command(name = "list", description = "Lists open effects, pending outcomes and kept refusals.")
  static final class Listing implements Callable<Integer> {
    @Mixin private ConfigOption config;
    @Mixin private Output output;

    @Option(names = "--destination", paramLabel = "NAME", description = "Only this destination's.")
    private @Nullable String destination;

    @Option(
        names = "--stuck",
        description =
            "Only those that are unknown, have failed, were refused or have a pending outcome.")
    private boolean stuck;

    @Option(names = "--group", paramLabel = "N", description = "Only this group's.")
    private @Nullable Integer group;

    @Option(
        names = "--after",
        paramLabel = "ID",
        description = "The next page of one group: the effects that follow this one there.")
    private @Nullable String after;

    @Option(names = "--limit", paramLabel = "N", description = "How many to show, up to 1000.")
    private int limit = 100;

    /** {@code more} is whether the limit may have cut the list short. */
    private record Result(List<JsonNode> effects, boolean more, Map<Integer, String> failures) {}

    @Override
    public Integer call() throws IOException {
      String query = "/effects?limit=" + limit + "&stuck=" + stuck;
      List<Integer> groups = group == null ? List.of() : List.of(group);
      if (destination != null) {
        query += "&destination=" + escape(destination);
      }
      if (after != null) {
        query += "&after=" + escape(after);
        groups = List.of(EffectId.parse(after).group());
      }
      try (GroupRequests primaries = new GroupRequests(config.read())) {
        String suffix = query;
        GroupRequests.Round<Integer> asked =
            primaries.askEach(
                primaries.groups(groups), it -> Request.get("/v1/groups/" + it + suffix));
        asked.throwIfAllRefused();
        GroupRequests.Round<Integer> round = asked.withoutAbsent();
        var found =
            round.answers().values().stream().flatMap(it -> it.path("effects").valueStream());
        // One group's list keeps its order, so that its last ID can start the next page.
        if (groups.isEmpty()) {
          found = found.sorted(Comparator.comparingLong(it -> -it.path("ageSeconds").asLong()));
        }
        List<JsonNode> effects = found.limit(limit).toList();
        Result result = new Result(effects, effects.size() == limit, round.failures());
        output.result(result, text(result) + round.describeFailures("in groups"));
        return round.exitCode();
      }
    }

    private static String text(Result result) {
      if (result.effects.isEmpty()) {
        return "No such effects were found.";
      }
      return EffectText.table(result.effects)
          + (result.more ? "\nThere may be more: raise --limit, or use --group and --after." : "");
    }
  }

  @Command(
      name = "show",
      description =
          "Shows one effect: why it waits, whether it may have acted, and what you can do.")
  static final class Show extends EachEffect {
    @Override
    Request request(String path) {
      return Request.get(path);
    }

    @Override
    String text(JsonNode effect) {
      return EffectText.describe(effect) + EffectText.nextCommands(effect);
    }
  }

  @Command(
      name = "retry",
      description =
          "Ends an effect's back-off, or runs its pending outcome handler again. It never sends an"
              + " unknown effect, so it cannot make an action happen twice.")
  static final class Retry extends EachEffect {
    @Override
    Request request(String path) {
      return Request.post(path + "/retry");
    }

    @Override
    String text(JsonNode effect) {
      return EffectText.describe(effect);
    }
  }

  @Command(
      name = "repeat",
      description = {
        "Sends an unknown effect again. It HAPPENS TWICE if the service did take it, so check"
            + " with the service first.",
        WAIT_BEFORE_LOOKING
      })
  static final class Repeat extends EachEffect {
    @Option(names = "--repeats", paramLabel = "N", description = REPEATS)
    private int repeats;

    @Option(
        names = "--and-follow-ons",
        description =
            "After a restore, also send what follows from it. The old cluster must have had no outcome of it, not even a refusal or an operator's.")
    private boolean andFollowOns;

    @Override
    Request request(String path) {
      return Request.post(
          path + "/repeat?repeats=" + repeats + (andFollowOns ? "&follow-ons=send" : ""));
    }

    @Override
    String text(JsonNode effect) {
      return EffectText.describe(effect) + " It will be sent again.";
    }
  }

  @Command(
      name = "discard",
      description =
          "Drops a pending outcome without running its handler, so that the application never"
              + " hears of it, or forgets a kept refusal. This cannot be undone.")
  static final class Discard extends EachEffect {
    @Option(
        names = "--expect",
        required = true,
        paramLabel = "STATE",
        description = "Its state as you saw it: outcome-pending or refused.")
    private String expected;

    @Override
    Request request(String path) {
      return Request.post(path + "/discard?expect=" + escape(expected));
    }

    @Override
    String text(JsonNode effect) {
      return EffectText.describe(effect) + " It is discarded, and its application is not told.";
    }
  }

  @Command(
      name = "resolve",
      description = {
        "Closes an open effect as if its service had answered, and runs its outcome handler."
            + " This cannot be undone.",
        WAIT_BEFORE_LOOKING
      })
  static final class Resolve extends EachEffect {
    @Option(
        names = "--expect",
        paramLabel = "STATE",
        description =
            "Its state as you saw it. Without it, --succeeded applies only to an unknown effect,"
                + " and --refused only to one whose every attempt was turned away.")
    private @Nullable String expected;

    @Option(names = "--repeats", paramLabel = "N", description = REPEATS)
    private int repeats;

    @Mixin private AnswerOptions answer;

    @Override
    Request request(String path) {
      return answer.request(
          path, "&repeats=" + repeats + (expected == null ? "" : "&expect=" + escape(expected)));
    }

    @Override
    String text(JsonNode effect) {
      boolean risky = answer.outcome().equals("refused") && EffectText.mayHaveActed(effect);
      return "%s It is resolved as %s%s."
          .formatted(
              EffectText.describe(effect),
              answer.outcome(),
              risky ? " all the same, so make sure of that in the service's records" : "");
    }
  }
}
