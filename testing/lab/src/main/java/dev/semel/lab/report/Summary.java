package dev.semel.lab.report;

import static java.util.stream.Collectors.joining;

import dev.semel.lab.audit.Audit;
import dev.semel.lab.audit.Timeline;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A run in words, for the terminal. */
public final class Summary {
  private static final int MOST_NODES_LISTED = 10;

  private Summary() {}

  /** Prints a heading now, and then a line for each second. */
  public static Audit.Progress progressTo(PrintWriter out, Gauges gauges) {
    out.println(
        "second   orders  settled    calls  wait p50    p99    max (ms) given up     429s  slow syncs  longest  steal (ms)");
    return (index, second) -> out.println(progress(index, second, gauges.strainIn(index)));
  }

  private static String progress(int index, Timeline.Second second, Report.Strain strain) {
    return text(
        "%6d %,8d %,8d %,8d %9.1f %6.1f %6.1f %,13d %8s %11s %8s %6s",
        index + 1,
        second.acknowledged,
        second.settled,
        second.calls,
        Reporter.millis(second.waitMicros, 50),
        Reporter.millis(second.waitMicros, 99),
        Reporter.millis(second.waitMicros, 100),
        second.givenUp,
        ifKnown(strain.turnedAway()),
        ifKnown(strain.slowSyncs()),
        ifKnown(strain.longestSyncMs()),
        ifKnown(strain.stealMs()));
  }

  private static String ifKnown(@Nullable Long figure) {
    return figure == null ? "-" : text("%,d", figure);
  }

  /** All the figures that were measured, with the verdicts last. */
  public static String full(Report r) {
    List<String> lines = new ArrayList<>();
    lines.add(
        text(
            "Run        %d s after a warm-up of %d s, seed %d",
            r.durationS(), r.warmUpS(), r.seed()));
    lines.add(
        text(
            "Orders/s   %,.0f offered, %,.0f settled, with %,.0f calls/s; %.3f%% refused",
            r.offeredOrdersPerS(), r.settledOrdersPerS(), r.callsPerS(), 100 * r.refusedShare()));
    lines.add("Wait       " + percentiles(r.waitMs()));
    lines.add("Of orders  " + percentiles(r.orderWaitMs()));
    lines.add("Send lag   " + percentiles(r.sendLagMs()) + "; the load's own part of the wait");
    lines.add(text("Dispatch   p50 %.1f, p99 %.1f ms", r.dispatchMs().p50(), r.dispatchMs().p99()));
    if (r.nodeCpuUsPerOrder() > 0) {
      lines.add(
          text(
              "An order   %.0f us of the nodes' CPU, %.0f bytes to a backup; %.0f us of the lab's CPU",
              r.nodeCpuUsPerOrder(), r.wireBytesPerOrder(), r.labCpuUsPerOrder()));
      if (!r.threadCpuUsPerOrder().isEmpty()) {
        lines.add("Threads    " + threads(r.threadCpuUsPerOrder()) + " us an order");
      }
      lines.add(
          text(
              "A node     at most %,d MB of memory, %,d MB of log, %,d MB of disk",
              r.maxRssBytes() / 1_000_000,
              r.maxLogBytes() / 1_000_000,
              r.maxDiskBytes() / 1_000_000));
    }
    if (r.cpuCores().values().stream().anyMatch(cores -> cores > 0)) {
      lines.add("Cores      " + cores(r.cpuCores()));
    }
    lines.add(brief(r));
    lines.add("Held       " + (r.held() ? "yes" : "no: " + String.join("; ", r.notHeldBecause())));
    return String.join("\n", lines);
  }

  /** What was done to the run, and what the audit found. */
  public static String brief(Report r) {
    List<String> lines = new ArrayList<>();
    for (Report.Event event : r.events()) {
      lines.add(
          text(
              "At %5.1f s %s; longest wait %.0f ms",
              event.second(), event.what(), event.longestWaitMs()));
    }
    r.notes().forEach((name, value) -> lines.add("           " + name + ": " + value));
    lines.add(text("Views      %d changes, %d of them hand-overs", r.viewChanges(), r.handOvers()));
    Report.InDoubt doubt = r.inDoubt();
    if (doubt.count() > 0) {
      lines.add(
          text(
              "In doubt   %,d effects, closed within %.0f ms, %,d sent again",
              doubt.count(), doubt.settleMs(), doubt.sentAgain()));
    }
    Report.Verdict audit = r.audit();
    if (audit.staleViewRejects() + audit.expiredLeaseRejects() > 0) {
      lines.add(
          text(
              "Rejected   %,d calls for their view and %,d for their lease; clocks known to %.1f ms",
              audit.staleViewRejects(), audit.expiredLeaseRejects(), audit.clockSlackMs()));
    }
    audit.examples().forEach(example -> lines.add("           " + example));
    lines.add(
        text(
            "Checked    %,d orders and %,d calls; %,d orders read back at the end",
            audit.orders(), audit.calls(), audit.readBack()));
    lines.add(
        text(
            "Audit      %s: %d duplicates, %d lost, %d invented, %d stale-view accepts, %d nonlinearizable",
            audit.clean() ? "clean" : "FAILED",
            audit.duplicates(),
            audit.lost(),
            audit.invented(),
            audit.staleViewAccepts(),
            audit.nonlinearizable()));
    return String.join("\n", lines);
  }

  private static String percentiles(Report.Waits waits) {
    return text(
        "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms",
        waits.p50(), waits.p99(), waits.p999(), waits.max());
  }

  private static String threads(Map<String, Double> microsByKind) {
    return microsByKind.entrySet().stream()
        .map(kind -> text("%s %.1f", kind.getKey().replace('_', ' '), kind.getValue()))
        .collect(joining(", "));
  }

  /** Processes of one kind are summed, except a few nodes. */
  private static String cores(Map<String, Double> byProcess) {
    boolean fewNodes =
        byProcess.keySet().stream().filter(name -> name.startsWith("node")).count()
            <= MOST_NODES_LISTED;
    Map<String, Double> byKind = new TreeMap<>();
    byProcess.forEach(
        (name, cores) ->
            byKind.merge(
                fewNodes && name.startsWith("node") ? name : name.split(" ", 2)[0],
                cores,
                Double::sum));
    return byKind.entrySet().stream()
        .map(kind -> text("%s: %.2f", kind.getKey(), kind.getValue()))
        .collect(joining(", "));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String text(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
