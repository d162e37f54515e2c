package dev.semel.lab.report;

import java.util.ArrayList;
import java.util.List;

/** The conditions under which a rate counts as held. */
final class Held {
  private static final int LONGEST_WARM_UP_SECONDS = 30;
  private static final double LEAST_SETTLED_SHARE = 0.99;
  private static final double MOST_WAIT_P99_MILLIS = 25;
  private static final double MOST_DISPATCH_P99_MILLIS = 100;
  private static final double REFUSED_SHARE_BELOW = 0.0001;

  /** The backlog is flat if its last quarter's mean is within a tenth of its first quarter's. */
  private static final double MOST_BACKLOG_GROWTH = 1.1;

  /** At a low rate the backlog is a few orders, and varies by more than a tenth by chance. */
  private static final double BACKLOG_NOISE_DEVIATIONS = 4;

  /** The figures that decide it. {@code backlog} has one value for each measured second. */
  record Figures(
      int warmUpSeconds,
      double offered,
      double settled,
      List<Long> backlog,
      double waitP99Millis,
      double dispatchP99Millis,
      double refusedShare,
      long unplannedViewChanges,
      boolean auditClean) {}

  private Held() {}

  /** The conditions that were missed; none if the rate was held. */
  static List<String> misses(Figures run) {
    List<String> misses = new ArrayList<>();
    if (run.warmUpSeconds > LONGEST_WARM_UP_SECONDS) {
      misses.add("the warm-up was over 30 s");
    }
    if (run.settled < LEAST_SETTLED_SHARE * run.offered) {
      misses.add("under 99% of the offered orders settled");
    }
    int seconds = run.backlog.size();
    int quarter = Math.ceilDiv(seconds, 4);
    double first = mean(run.backlog.subList(0, quarter));
    double last = mean(run.backlog.subList(seconds - quarter, seconds));
    if (last > MOST_BACKLOG_GROWTH * first + BACKLOG_NOISE_DEVIATIONS * Math.sqrt(first + 1)) {
      misses.add("the backlog grew");
    }
    if (run.waitP99Millis > MOST_WAIT_P99_MILLIS) {
      misses.add("p99 wait is over 25 ms");
    }
    if (run.dispatchP99Millis > MOST_DISPATCH_P99_MILLIS) {
      misses.add("p99 dispatch is over 100 ms");
    }
    if (run.refusedShare >= REFUSED_SHARE_BELOW) {
      misses.add("0.01% or more were refused");
    }
    if (run.unplannedViewChanges > 0) {
      misses.add("views changed without a hand-over");
    }
    if (!run.auditClean) {
      misses.add("the audit failed");
    }
    return misses;
  }

  private static double mean(List<Long> values) {
    return values.stream().mapToLong(Long::longValue).average().orElse(0);
  }
}
