package dev.semel.lab.chaos;

import dev.semel.lab.report.Report;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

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

  /** Claims that no client gave up in any second that a stretch after such marks touches. */
  static void claimNoneRefused(Report report, Claims claims, String... markPrefixes) {
    List<Report.Event> events = report.events();
    BitSet touched = new BitSet();
    for (int i = 0; i < events.size(); i++) {
      if (Stream.of(markPrefixes).anyMatch(events.get(i).what()::startsWith)) {
        double end = i + 1 < events.size() ? events.get(i + 1).second() : report.timeline().size();
        touched.set((int) events.get(i).second(), (int) Math.ceil(end));
      }
    }
    long refused =
        touched.stream()
            .filter(second -> second < report.timeline().size())
            .mapToLong(second -> report.timeline().get(second).refused())
            .sum();
    claims.timed("nothing is refused", refused, 0, "requests");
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
