package dev.semel.cli;

import dev.semel.base.KeyGroups;
import dev.semel.cli.GroupRequests.Request;
import dev.semel.cli.GroupRequests.Round;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.primary.report.TimerReport;
import dev.semel.primary.request.GroupReply.TimerList;
import dev.semel.server.map.StatusJson;
import dev.semel.server.monitor.Advice;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "timers",
    description = {
      "Shows the timers that have yet to fire, and stops or restarts their firing.",
      "Exits with 0 on success, 1 if any group could not be asked, and 2 if the request is wrong."
    })
final class TimersCommand {
  @Mixin private ConfigOption config;
  @Mixin private Output output;

  /**
   * @param more whether the limit may have cut the list short
   * @param next the cursor of the next page, if only one group was asked
   * @param pending how many timers the groups that answered have in all
   */
  private record Result(
      List<TimerReport> timers,
      boolean more,
      @Nullable String next,
      long pending,
      List<Integer> pausedGroups,
      Map<Integer, String> failures) {}

  @Command(name = "list", description = "Lists the timers that wait for their time, soonest first.")
  int list(
      @Option(names = "--app", paramLabel = "NAME", description = "The application of --key.")
          @Nullable String app,
      @Option(names = "--key", paramLabel = "KEY", description = "Only this key's, stuck or not.")
          @Nullable String key,
      @Option(names = "--stuck", description = "Those whose commands have failed, and why.")
          boolean stuck,
      @Option(names = "--group", paramLabel = "N", description = "Only this group's.")
          @Nullable Integer group,
      @Option(
              names = "--cursor",
              paramLabel = "TEXT",
              description = "The next page of one group or key.")
          @Nullable String cursor,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "100",
              description = "How many to show, up to 1000.")
          int limit)
      throws IOException {
    if ((app == null) != (key == null)) {
      throw new IllegalArgumentException("give both --app and --key, or neither");
    } else if (cursor != null && group == null && key == null) {
      throw new IllegalArgumentException("--cursor needs the --group or --key that it came from");
    }
    String query =
        "/timers?limit="
            + limit
            + "&stuck="
            + stuck
            + parameter("app", app)
            + parameter("key", key)
            + parameter("cursor", cursor);
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      List<Integer> groups = primaries.groups(group == null ? List.of() : List.of(group));
      if (group == null && key != null) {
        groups = List.of(KeyGroups.groupOf(key, groups.size()));
      }
      Result result =
          merge(primaries.askEach(groups, it -> Request.get("/v1/groups/" + it + query)), limit);
      String notes = String.join("\n", Advice.onTimers(primaries.clusterStatus()));
      return show(result, (describe(result) + "\n" + notes).strip());
    }
  }

  @Command(
      name = "pause",
      description = "Lets no timer fire. Commands can still schedule and unschedule them.")
  int pause(
      @Option(names = "--group", paramLabel = "N", description = "Only in this group.")
          @Nullable List<Integer> groups)
      throws IOException {
    return change("pause", groups);
  }

  @Command(
      name = "resume",
      description = "Lets timers fire again. Those that are overdue fire at once.")
  int resume(
      @Option(names = "--group", paramLabel = "N", description = "Only in this group.")
          @Nullable List<Integer> groups)
      throws IOException {
    return change("resume", groups);
  }

  @Command(name = "unschedule", description = "Removes one timer, so that its command never runs.")
  int unschedule(
      @Option(
              names = "--app",
              paramLabel = "NAME",
              required = true,
              description = "Its application.")
          String app,
      @Option(names = "--key", paramLabel = "KEY", required = true, description = "Its key.")
          String key,
      @Option(names = "--name", paramLabel = "NAME", required = true, description = "Its name.")
          String name)
      throws IOException {
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      int group = KeyGroups.groupOf(key, primaries.clusterStatus().map().groups());
      String query =
          "?name=" + GroupRequests.escape(name) + parameter("app", app) + parameter("key", key);
      output.result(
          primaries.ask(Request.post("/v1/groups/" + group + "/timers/unschedule" + query)),
          "Unscheduled.");
      return 0;
    }
  }

  private int change(String verb, @Nullable List<Integer> groups) throws IOException {
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      Round<Integer> round =
          primaries.askEach(
              primaries.groups(groups == null ? List.of() : groups),
              it -> Request.post("/v1/groups/" + it + "/timers/" + verb));
      Result result = merge(round, 0);
      return show(
          result,
          "Timers are %sd in %d groups, which have %d pending."
              .formatted(verb, round.answers().size(), result.pending));
    }
  }

  private static String parameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + GroupRequests.escape(value);
  }

  private static Result merge(Round<Integer> round, int limit) {
    round.throwIfAllRefused();
    List<TimerList> lists =
        round.answers().values().stream()
            .map(answer -> StatusJson.read(StatusJson.write(answer), TimerList.class))
            .toList();
    List<TimerReport> timers =
        lists.stream()
            .flatMap(list -> list.timers().stream())
            .sorted(Comparator.comparingLong(TimerReport::dueMillis))
            .toList();
    return new Result(
        timers.stream().limit(limit).toList(),
        timers.size() > limit || lists.stream().anyMatch(list -> list.next() != null),
        lists.size() == 1 && round.failures().isEmpty() ? lists.getFirst().next() : null,
        lists.stream().mapToLong(TimerList::pending).sum(),
        lists.stream().filter(TimerList::paused).map(TimerList::group).toList(),
        round.failures());
  }

  private int show(Result result, String text) {
    output.result(result, text + GroupRequests.describeFailures("in groups", result.failures));
    return result.failures.isEmpty() ? 0 : 1;
  }

  private static String describe(Result result) {
    Columns table = new Columns("DUE", "APP", "KEY", "NAME", "COMMAND", "");
    for (TimerReport it : result.timers) {
      String trouble =
          it.failure() == null ? "" : "stuck at try " + it.failures() + ": " + it.failure();
      table.add(
          Instant.ofEpochMilli(it.dueMillis()),
          it.app(),
          it.key(),
          it.name(),
          it.command(),
          trouble);
    }
    String more =
        result.next != null
            ? "\nFor the next page, add --cursor " + result.next
            : result.more ? "\nThere may be more. To see them all, page through each --group." : "";
    return result.timers.isEmpty() ? "No such timers." : table + more;
  }
}
