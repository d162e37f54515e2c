package dev.semel.cli;

import static dev.semel.cli.GroupRequests.escape;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.GroupRequests.Request;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.ReleaseRoutes;
import dev.semel.server.map.StatusJson;
import dev.semel.server.monitor.DestinationText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
    name = "destinations",
    description = {
      "Stops and restarts the calls to an outside service. Each group records a change in its"
          + " log, so it outlasts fail-overs and restarts.",
      "Exits with 0 if every group has, 1 if some have not, and 2 if there is no such destination"
          + " or the request does not fit its state."
    })
final class DestinationsCommand {
  private static final String NAME = "The destination, as the cluster file names it.";
  private static final int PAGE = 1000;
  private static final Duration POLL = Duration.ofMillis(200);

  /** Outlasts the longest lease of a cluster that a restore has replaced. */
  private static final Duration RECEIVERS_WAIT = Duration.ofSeconds(40);

  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Option(
      names = "--group",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      showDefaultValue = Visibility.NEVER,
      description = "Only in this group. Repeatable.")
  private List<Integer> chosen = new ArrayList<>();

  private record Switched(
      String destination,
      boolean paused,
      Set<Integer> groups,
      Map<Integer, String> failures,
      Map<Integer, String> alarms) {}

  private record Cleared(
      String destination,
      Map<Integer, String> cleared,
      Map<Integer, String> failures,
      Map<Integer, String> alarms) {}

  @Command(
      name = "pause",
      description =
          "Starts no more calls to it. Its effects wait, and commands are still taken until its"
              + " backlog quota is full.")
  int pause(@Parameters(paramLabel = "NAME", description = NAME) String name) throws IOException {
    return set(name, true);
  }

  @Command(name = "resume", description = "Ends a pause. An alarm stays, and is shown.")
  int resume(@Parameters(paramLabel = "NAME", description = NAME) String name) throws IOException {
    return set(name, false);
  }

  private int set(String name, boolean paused) throws IOException {
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      List<Integer> groups = primaries.groups(chosen);
      GroupRequests.Round<Integer> round =
          primaries.askEach(
              groups, group -> Request.post(path(name, group, paused ? "pause" : "resume")));
      round.throwIfAllRefused();
      Map<Integer, String> alarms = alarms(name, primaries.latestStatus(), groups);
      output.result(
          new Switched(name, paused, round.answers().keySet(), round.failures(), alarms),
          "%s %s in %d of %d groups.%s%s"
              .formatted(
                  paused ? "Paused" : "Resumed",
                  name,
                  round.answers().size(),
                  groups.size(),
                  round.describeFailures("in groups"),
                  remainingAlarms(alarms)));
      return round.exitCode();
    }
  }

  @Command(
      name = "clear-alarm",
      description = {
        "Accepts a halted destination's receiver as it is now, and calls it again.",
        "If its store has lost effects, closed ones STAY LOST and open ones may HAPPEN TWICE."
      })
  int clearAlarm(
      @Parameters(paramLabel = "NAME", description = NAME) String name,
      @Option(
              names = "--alarm",
              required = true,
              paramLabel = "TEXT",
              description =
                  "The alarm that `semel status` showed, or its beginning. Other alarms stay.")
          String seen)
      throws IOException {
    if (seen.isBlank()) {
      throw new IllegalArgumentException("--alarm must have the first words of the alarm");
    }
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      List<Integer> groups = primaries.groups(chosen);
      ClusterStatus clusterStatus = primaries.clusterStatus();
      if (clusterStatus.serving() && !DestinationText.isKnown(clusterStatus, name)) {
        throw new IllegalArgumentException("no destination is named " + name);
      }
      Map<Integer, String> alarms = alarms(name, clusterStatus, groups);
      Map<Integer, String> matching = new TreeMap<>(alarms);
      matching.values().removeIf(alarm -> !alarm.startsWith(seen));
      alarms.keySet().removeAll(matching.keySet());
      // Each group is sent its alarm's whole text, so the report names exactly what was cleared.
      GroupRequests.Round<Integer> round =
          primaries.askEach(
              matching.keySet(),
              group ->
                  Request.post(
                      path(name, group, "clear-alarm?alarm=")
                          + escape(matching.getOrDefault(group, ""))));
      for (ClusterStatus.Group group : clusterStatus.groups()) {
        if (group.primary() == null && groups.contains(group.group())) {
          round.failures().put(group.group(), "it has no primary to say whether it has an alarm");
        }
      }
      matching.keySet().retainAll(round.answers().keySet());
      output.result(
          new Cleared(name, matching, round.failures(), alarms),
          (matching.isEmpty()
                  ? "Cleared no alarm of " + name + "."
                  : "Cleared the alarm of " + name + " in groups " + matching.keySet() + ".")
              + round.describeFailures("in groups")
              + remainingAlarms(alarms));
      return round.failures().isEmpty() && !alarms.isEmpty() ? ExitCode.USAGE : round.exitCode();
    }
  }

  @Command(
      name = "release",
      description = {
        "Ends the hold that a restore, a rollback or a restart of a whole group has left. First read its reason in `semel status`.",
        "A pause and an alarm stay. It is safe to run again."
      })
  int release(
      @Parameters(paramLabel = "NAME", arity = "0..1", description = NAME) @Nullable String name,
      @Option(names = "--all", description = "Every destination, in place of NAME.") boolean all,
      @Option(
              names = "--addresses-checked",
              description =
                  "After a restore from an incomplete archive: the old cluster called no other url than this one.")
          boolean checked,
      @Option(
              names = "--retries-over",
              description =
                  "After a restore from an incomplete archive: no command that the old cluster got will be sent again.")
          boolean retriesOver,
      @Option(
              names = "--without-receivers",
              description =
                  "After a restore: free the other destinations before fenced receivers confirm that the archive was complete.")
          boolean withoutReceivers)
      throws IOException, InterruptedException {
    if (all == (name != null)) {
      throw new IllegalArgumentException("give either a destination's name or --all");
    }
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      List<Integer> groups = primaries.groups(chosen);
      String target =
          "%s?addresses-checked=%b&retries-over=%b&without-receivers=%b%s"
              .formatted(
                  ReleaseRoutes.PATH,
                  checked,
                  retriesOver,
                  withoutReceivers,
                  name == null ? "" : "&destination=" + escape(name));
      ReleaseRoutes.Released released = releaseOnceReady(primaries, target);
      output.result(
          released,
          "Released %s in %d of %d groups.%s%s"
              .formatted(
                  all ? "every destination" : name,
                  released.groups().size(),
                  groups.size(),
                  GroupRequests.describeFailures("in groups", released.failures()),
                  released.stillStopped().isEmpty()
                      ? ""
                      : "\nStill paused or halted: "
                          + released.stillStopped()
                          + ". See `semel status`."));
      return released.failures().isEmpty() ? 0 : 1;
    }
  }

  /** Waits for silent receivers, and asks again in each group whose primary did not answer. */
  private ReleaseRoutes.Released releaseOnceReady(GroupRequests primaries, String target)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    SortedSet<Integer> done = new TreeSet<>();
    Collection<Integer> left = chosen;
    while (true) {
      boolean isLast = System.nanoTime() - startNanos > RECEIVERS_WAIT.toNanos();
      String groups =
          left.isEmpty()
              ? ""
              : left.stream().map(String::valueOf).collect(joining(",", "&groups=", ""));
      try {
        JsonNode answer = primaries.ask(Request.post(target + groups));
        var released = StatusJson.read(StatusJson.write(answer), ReleaseRoutes.Released.class);
        done.addAll(released.groups());
        if (isLast || released.failures().isEmpty()) {
          return new ReleaseRoutes.Released(done, released.failures(), released.stillStopped());
        }
        left = done.isEmpty() ? left : released.failures().keySet();
      } catch (GroupRequests.NotReady e) {
        if (isLast) {
          throw e;
        }
      }
      Thread.sleep(POLL);
    }
  }

  @Command(
      name = "discard-refusals",
      description =
          "Lists and then forgets its refused effects that have no outcome handler. It touches no"
              + " open effect and no pending outcome.")
  int discardRefusals(@Parameters(paramLabel = "NAME", description = NAME) String name)
      throws IOException {
    try (GroupRequests primaries = new GroupRequests(config.read())) {
      List<Integer> groups = primaries.groups(chosen);
      DiscardReport report = new DiscardReport(name, output);
      String query = "/effects?stuck=true&limit=" + PAGE + "&destination=" + escape(name);
      Map<Integer, String> cursors = new TreeMap<>();
      groups.forEach(group -> cursors.put(group, ""));
      while (!cursors.isEmpty()) {
        GroupRequests.Round<Integer> pages =
            primaries.askEach(
                cursors.keySet(),
                group -> Request.get("/v1/groups/" + group + query + cursors.get(group)));
        if (report.isEmpty()) {
          pages.throwIfAllRefused();
        }
        report.failedInGroups(pages.withoutAbsent().failures());
        cursors.clear();
        for (var page : pages.answers().entrySet()) {
          JsonNode effects = page.getValue().path("effects");
          discardAmong(primaries, effects, report);
          if (effects.size() == PAGE) {
            cursors.put(page.getKey(), "&after=" + effects.path(PAGE - 1).path("id").asText());
          }
        }
      }
      return report.finish();
    }
  }

  private static void discardAmong(GroupRequests primaries, JsonNode effects, DiscardReport report)
      throws IOException {
    List<JsonNode> refusals =
        effects.valueStream().filter(it -> it.path("state").asText().equals("refused")).toList();
    report.list(refusals);
    GroupRequests.Round<String> round =
        primaries.askEach(
            refusals.stream().map(it -> it.path("id").asText()).toList(),
            id -> Request.post("/v1/effects/" + id + "/discard?expect=refused"));
    // Another operator may have discarded one since it was listed.
    report.discarded(round.answers().size(), round.withoutAbsent().failures());
  }

  private static String path(String name, int group, String verb) {
    return "/v1/groups/" + group + "/destinations/" + escape(name) + "/" + verb;
  }

  private static Map<Integer, String> alarms(
      String name, ClusterStatus clusterStatus, List<Integer> groups) {
    Map<Integer, String> alarms = DestinationText.alarms(clusterStatus, name);
    alarms.keySet().retainAll(groups);
    return alarms;
  }

  private static String remainingAlarms(Map<Integer, String> alarms) {
    if (alarms.isEmpty()) {
      return "";
    }
    return "\nAn alarm still stops its calls. It is\n  "
        + DestinationText.describe("halted", alarms).stream()
            .map(Columns::plain)
            .collect(joining("\n  "))
        + "\nOnce you have dealt with the cause, run `semel destinations clear-alarm` with the"
        + " alarm's first words.";
  }
}
