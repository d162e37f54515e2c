package dev.semel.server.monitor;

import static java.util.stream.Collectors.joining;

import dev.semel.format.timer.TimerPause;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.primary.report.TimerStatus;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeAdvice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a cluster needs of an operator, in the words of both {@code semel status} and the status
 * page.
 */
public final class Advice {
  /** Timers are a little late as a rule, and for some seconds when very many are due at once. */
  private static final long NOTABLY_LATE_MILLIS = 10_000;

  private Advice() {}

  /** Whether effects, messages or timers wait for an operator's decision. */
  public static boolean awaitsDecisions(ClusterStatus cluster) {
    return !DestinationText.decisions(cluster).isEmpty()
        || cluster.primaries().stream()
            .map(PrimaryReport::timers)
            .anyMatch(
                it -> it.stuck() > 0 || (it.pause() == TimerPause.RESTORE && it.pending() > 0));
  }

  public static List<String> on(ClusterStatus clusterStatus) {
    List<String> advice = new ArrayList<>(clusterStatus.advice());
    advice.addAll(DestinationText.decisions(clusterStatus));
    advice.addAll(onRefusals(clusterStatus.primaries()));
    advice.addAll(onTimers(clusterStatus));
    long pending =
        clusterStatus.primaries().stream().mapToLong(PrimaryReport::pendingOutcomes).sum();
    if (pending > 0) {
      advice.add(
          "Answers that wait for their handlers: "
              + pending
              + ". If they stay, run `semel effects list --stuck`.");
    }
    advice.addAll(new NodeAdvice(clusterStatus).onHealing());
    List<Integer> crowded = clusterStatus.map().crowdedGroups();
    if (!crowded.isEmpty()) {
      advice.add(
          """
          Groups %s have so many members in one zone or region that its loss would stop them.
          To spread them, run `semel nodes add %d`."""
              .formatted(crowded, clusterStatus.map().placement().getFirst().getFirst()));
    }
    List<Integer> moved = clusterStatus.movedNodes();
    if (clusterStatus.serving() && !moved.isEmpty()) {
      advice.add(
          """
          Nodes %s are not at the map's addresses, so requests that others forward to them may fail.
          Once every node that moves has restarted, run `semel nodes add %s`
          with the cluster file that those nodes run with."""
              .formatted(moved, moved.stream().map(String::valueOf).collect(joining(" "))));
    }
    return advice;
  }

  /** These hold nothing up, but no handler has heard of them. */
  private static List<String> onRefusals(List<PrimaryReport> primaries) {
    long calls =
        primaries.stream()
            .flatMap(it -> it.destinations().stream())
            .mapToLong(DestinationReport::refused)
            .sum();
    long messages = primaries.stream().mapToLong(it -> it.messages().refused()).sum();
    List<String> lines = new ArrayList<>();
    if (calls > 0) {
      lines.add(
          "Refused calls that no handler has heard of: %d. See `semel effects list --stuck`, and discard each that you have dealt with."
              .formatted(calls));
    }
    if (messages > 0) {
      lines.add(
          "Refused messages that no handler has heard of: %d. See `semel messages list --state refused`, and discard each that you have dealt with."
              .formatted(messages));
    }
    return lines;
  }

  /** A line for each reason why timers do not fire on time. */
  public static List<String> onTimers(ClusterStatus cluster) {
    List<TimerStatus> all = cluster.primaries().stream().map(PrimaryReport::timers).toList();
    Map<String, Long> lines = new LinkedHashMap<>();
    lines.put(
        "A restore has paused the timers of %d groups. Once clients have repeated what it lost, run `semel timers resume`.",
        all.stream().filter(it -> it.pause() == TimerPause.RESTORE).count());
    lines.put(
        "Timers are paused in %d groups, until `semel timers resume`.",
        all.stream().filter(it -> it.pause() == TimerPause.OPERATOR).count());
    lines.put(
        "Stuck timers: %d. See `semel timers list --stuck`.",
        all.stream().mapToLong(TimerStatus::stuck).sum());
    lines.put(
        "Timers are up to %d s late.",
        all.stream()
                .mapToLong(TimerStatus::lateMillis)
                .filter(it -> it > NOTABLY_LATE_MILLIS)
                .max()
                .orElse(0)
            / 1000);
    lines.put(
        "The members of %d groups with timers disagree about the time. Set the nodes' clocks.",
        all.stream().filter(it -> it.clocksDisagree() && it.pending() > 0).count());
    return lines.entrySet().stream()
        .filter(line -> line.getValue() > 0)
        .map(line -> line.getKey().formatted(line.getValue()))
        .toList();
  }
}
