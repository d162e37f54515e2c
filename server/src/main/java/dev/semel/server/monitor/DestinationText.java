package dev.semel.server.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.semel.primary.report.DestinationReport;
import dev.semel.server.admin.ClusterStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Adds up what the groups' primaries report of destinations, and puts it into words. */
public final class DestinationText {
  /**
   * How many alarms are listed. An alarm may quote a sequence or an effect, so every group's can
   * differ.
   */
  private static final int MOST_ALARMS = 4;

  /** More groups than this are counted, and not listed. */
  private static final int MOST_GROUPS = 16;

  /**
   * One group's report. A group may have several for one name, after a restore or a change of kind.
   */
  record InGroup(int group, DestinationReport report) {}

  private DestinationText() {}

  static List<Backlog> backlogs(ClusterStatus clusterStatus) {
    return reports(clusterStatus).stream()
        .collect(groupingBy(it -> it.report.name() + " " + kind(it), TreeMap::new, toList()))
        .values()
        .stream()
        .map(
            reports ->
                new Backlog(
                    reports.getFirst().report.name(),
                    kind(reports.getFirst()),
                    sum(reports, DestinationReport::open),
                    sum(reports, DestinationReport::inFlight),
                    sum(reports, DestinationReport::unknown),
                    sum(reports, DestinationReport::refused),
                    reports.stream().mapToLong(it -> it.report.oldestOpenSeconds()).max().orElse(0),
                    troubles(reports)))
        .toList();
  }

  /** The alarms that halt a destination, by group. */
  public static Map<Integer, String> alarms(ClusterStatus clusterStatus, String name) {
    return reasons(
        reports(clusterStatus).stream().filter(it -> it.report.name().equals(name)).toList(),
        DestinationReport::alarm);
  }

  /** A line for each different reason, which names its groups. */
  public static List<String> describe(String state, Map<Integer, String> reasons) {
    Map<String, List<Integer>> groups = new TreeMap<>();
    reasons.forEach(
        (group, text) -> groups.computeIfAbsent(text, _ -> new ArrayList<>()).add(group));
    return groups.entrySet().stream()
        .map(
            each ->
                state
                    + " in "
                    + (each.getValue().size() > MOST_GROUPS
                        ? each.getValue().size() + " groups"
                        : "groups " + each.getValue())
                    + ": "
                    + each.getKey())
        .toList();
  }

  /** What waits for an operator, and the command that deals with it. */
  static List<String> decisions(ClusterStatus clusterStatus) {
    List<InGroup> reports = reports(clusterStatus);
    List<String> decisions = new ArrayList<>();
    long unknown = sum(reports, DestinationReport::unknown);
    if (unknown > 0) {
      decisions.add("Unknown effects: " + unknown + ". Run `semel effects list --stuck`.");
    }
    long messages =
        clusterStatus.primaries().stream()
            .mapToLong(it -> it.messages().stuck() + it.messages().unknown())
            .sum();
    if (messages > 0) {
      decisions.add("Stuck or unknown messages: " + messages + ". Run `semel messages list`.");
    }
    List<String> halted = clusterStatus.destinationsWhere(report -> report.alarm() != null);
    if (!halted.isEmpty()) {
      decisions.add(
          "Halted: " + halted + ". Deal with the cause, and run `semel destinations clear-alarm`.");
    }
    List<String> held = clusterStatus.destinationsWhere(report -> report.hold() != null);
    if (!held.isEmpty()) {
      decisions.add(
          "Held: " + held + ". Once the reason above allows it, run `semel destinations release`.");
    }
    return decisions;
  }

  /** Whether any primary knows a destination of this name. */
  public static boolean isKnown(ClusterStatus clusterStatus, String name) {
    return reports(clusterStatus).stream().anyMatch(it -> it.report.name().equals(name));
  }

  static List<String> troubles(List<InGroup> reports) {
    List<String> stops =
        new ArrayList<>(describe("held", reasons(reports, DestinationReport::hold)));
    stops.addAll(describe("halted", reasons(reports, DestinationReport::alarm)));
    List<String> troubles = new ArrayList<>(stops.stream().limit(MOST_ALARMS).toList());
    if (stops.size() > MOST_ALARMS) {
      troubles.add((stops.size() - MOST_ALARMS) + " more alarms and holds; --json shows them all");
    }
    List<InGroup> paused = where(reports, DestinationReport::paused);
    if (!paused.isEmpty()) {
      long groups = paused.stream().map(InGroup::group).distinct().count();
      troubles.add(paused.size() == reports.size() ? "paused" : "paused in " + groups + " groups");
    }
    List<InGroup> undeclared = where(reports, DestinationReport::undeclared);
    if (!undeclared.isEmpty()) {
      troubles.add(
          "%d effects wait, because their primaries declare no %s destination of this name"
              .formatted(sum(undeclared, DestinationReport::open), kind(reports.getFirst())));
    }
    reports.stream()
        .map(it -> it.report.breaker())
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(why -> troubles.add("the breaker is open: " + why));
    if (!where(reports, DestinationReport::rateLimited).isEmpty()) {
      troubles.add("rate-limited: its calls get HTTP 429");
    }
    // All of a node's groups find an address unreachable, but only those that called have an error.
    where(reports, report -> report.unreachable() && !report.undeclared()).stream()
        .map(it -> it.report.lastError())
        .max(Comparator.comparing(error -> !error.isEmpty()))
        .ifPresent(
            error -> troubles.add(error.isEmpty() ? "unreachable" : "unreachable: " + error));
    if (!where(reports, DestinationReport::outdatedReceiver).isEmpty()) {
      troubles.add(
          "its receiver lacks leases or acts on uncounted reservations, so its effects wait; upgrade it, and run semel check-receiver");
    }
    return troubles;
  }

  private static List<InGroup> reports(ClusterStatus clusterStatus) {
    return clusterStatus.primaries().stream()
        .flatMap(
            primary -> primary.destinations().stream().map(it -> new InGroup(primary.group(), it)))
        .toList();
  }

  private static Map<Integer, String> reasons(
      List<InGroup> reports, Function<DestinationReport, @Nullable String> reasonOf) {
    Map<Integer, String> reasons = new TreeMap<>();
    for (InGroup each : reports) {
      String reason = reasonOf.apply(each.report);
      if (reason != null) {
        reasons.put(each.group, reason);
      }
    }
    return reasons;
  }

  private static List<InGroup> where(List<InGroup> reports, Predicate<DestinationReport> holds) {
    return reports.stream().filter(it -> holds.test(it.report)).toList();
  }

  private static long sum(List<InGroup> reports, ToLongFunction<DestinationReport> figure) {
    return reports.stream().mapToLong(it -> figure.applyAsLong(it.report)).sum();
  }

  private static String kind(InGroup each) {
    return each.report.kind().name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
