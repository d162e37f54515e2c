package dev.semel.lab.chaos;

import dev.semel.lab.report.Report;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The waits that followed a script's marks, in milliseconds. */
final class Events {
  private Events() {}

  static long longestWait(Report report, String markPrefix) {
    return worst(report, markPrefix, Report.Event::longestWaitMs);
  }

  static long p99Wait(Report report, String markPrefix) {
    return worst(report, markPrefix, Report.Event::p99WaitMs);
  }

  /** The whole seconds from the first such mark until the mark after it. */
  static List<Report.Second> seconds(Report report, String markPrefix) {
    List<Report.Event> events =
        report.events().stream().dropWhile(event -> !event.what().startsWith(markPrefix)).toList();
    if (events.size() < 2) {
      return List.of();
    }
    int from = (int) Math.ceil(events.get(0).second());
    return report.timeline().subList(from, Math.max(from, (int) events.get(1).second()));
  }

  /** A mark that was never reached counts as an endless wait. */
  private static long worst(Report report, String prefix, ToDoubleFunction<Report.Event> wait) {
    return Math.round(
        report.events().stream()
            .filter(event -> event.what().startsWith(prefix))
            .mapToDouble(wait)
            .max()
            .orElse(Double.POSITIVE_INFINITY));
  }
}
