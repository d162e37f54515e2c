package dev.semel.primary.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A primary at one moment.
 *
 * @param opened whether the view is open; until it is, no status may show it
 * @param deployment the number of the deployment whose jars it runs, or 0
 * @param featureLevel the one that the group has committed, or 0 from a release that does not say
 * @param commands those run in this view, by which load can be compared
 * @param barredKeys on how many keys each handler is barred until an operator lifts the bar
 */
public record PrimaryReport(
    int group,
    long view,
    boolean opened,
    long deployment,
    int featureLevel,
    long commands,
    int waitingRequests,
    long pendingOutcomes,
    MessageCounts messages,
    List<DestinationReport> destinations,
    Map<String, Integer> barredKeys,
    TimerStatus timers) {
  /** A node of an earlier release says nothing of timers. */
  public PrimaryReport {
    messages = Objects.requireNonNullElse(messages, MessageCounts.NONE);
    timers = Objects.requireNonNullElse(timers, TimerStatus.NONE);
  }
}
