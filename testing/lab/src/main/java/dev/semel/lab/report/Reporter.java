package dev.semel.lab.report;

import dev.semel.lab.audit.Findings;
import dev.semel.lab.audit.Timeline;
import dev.semel.lab.audit.Violations;
import dev.semel.lab.audit.Violations.Kind;
import dev.semel.lab.record.RunDescription;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Computes a {@link Report} from the audit's findings and the gauges. */
public final class Reporter {
  /** Something done to the run, at a time on the audit's clock. */
  public record Mark(long micros, String what) {}

  private final RunDescription run;
  private final Findings findings;
  private final Timeline timeline;

  public Reporter(RunDescription run, Findings findings) {
    this.run = run;
    this.findings = findings;
    this.timeline = findings.timeline();
  }

  public Report report(Gauges gauges, List<Mark> marks, Map<String, Object> notes) {
    Gauges.Use use = gauges.use();
    int from = run.warmUpSeconds();
    int to = from + run.durationSeconds();
    double duration = run.durationSeconds();
    Timeline.Second measured = timeline.sum(from, to);
    List<Report.Second> seconds = seconds(gauges);
    Report.Verdict verdict = verdict();
    Histogram waits = timeline.waitMicros();
    Histogram dispatch = timeline.dispatchMicros();
    double refusedShare = (double) measured.unanswered / Math.max(1, measured.requests);
    double ordersPerSecond = Math.max(1, measured.acknowledged) / duration;
    long viewChanges =
        seconds.subList(from, to).stream().mapToLong(Report.Second::viewChanges).sum();
    List<String> misses =
        Held.misses(
            new Held.Figures(
                run.warmUpSeconds(),
                measured.offered / duration,
                measured.settled / duration,
                seconds.subList(from, to).stream().map(Report.Second::backlog).toList(),
                millis(waits, 99),
                millis(dispatch, 99),
                refusedShare,
                viewChanges - use.handOvers(),
                verdict.clean()));
    Map<String, Double> cores = new TreeMap<>(use.cores());
    cores.replaceAll((_, value) -> round(value));
    Map<String, Double> threadMicros = new LinkedHashMap<>();
    use.threadCores()
        .forEach((kind, used) -> threadMicros.put(kind.key(), round(used * 1e6 / ordersPerSecond)));
    Findings.Doubt doubt = findings.doubt();
    Findings.RestoreLoss loss = findings.restoreLoss();
    Map<String, Object> allNotes = new LinkedHashMap<>(notes);
    gauges.shortOfRoom().ifPresent(when -> allNotes.put("short_of_room", when));
    return new Report(
        run.seed(),
        misses.isEmpty(),
        misses,
        round(measured.offered / duration),
        round(measured.settled / duration),
        round(measured.calls / duration),
        percentiles(waits),
        percentiles(measured.orderWaitMicros),
        percentiles(timeline.sendLagMicros()),
        new Report.Dispatch(millis(dispatch, 50), millis(dispatch, 99)),
        refusedShare,
        round(use.nodeCores() * 1e6 / ordersPerSecond),
        threadMicros,
        round(use.labCores() * 1e6 / ordersPerSecond),
        round(use.peerBytesPerSecond() / ordersPerSecond / Math.max(1, use.replicas() - 1)),
        use.maxRssBytes(),
        use.maxLogBytes(),
        use.maxDiskBytes(),
        viewChanges,
        Math.min(use.handOvers(), viewChanges), // Nodes are read a little outside the time too.
        new Report.InDoubt(doubt.count(), round(doubt.longestMicros() / 1e3), doubt.sentAgain()),
        new Report.Restore(loss.retried(), loss.lost(), round(loss.spanMicros() / 1e3)),
        verdict,
        cores,
        events(marks),
        allNotes,
        run.arguments(),
        run.warmUpSeconds(),
        run.durationSeconds(),
        seconds);
  }

  static double millis(Histogram micros, double percentile) {
    return round(micros.getValueAtPercentile(percentile) / 1e3);
  }

  private static Report.Waits percentiles(Histogram micros) {
    return new Report.Waits(
        millis(micros, 50), millis(micros, 99), millis(micros, 99.9), millis(micros, 100));
  }

  private List<Report.Second> seconds(Gauges gauges) {
    long[] viewChanges = new long[timeline.length()];
    for (Findings.ViewChange change : findings.viewChanges()) {
      double second = secondOf(change.micros());
      if (second >= 0 && second < viewChanges.length) {
        viewChanges[(int) second]++;
      }
    }
    List<Report.Second> seconds = new ArrayList<>();
    long backlog = 0;
    for (int i = 0; i < viewChanges.length; i++) {
      Timeline.Second second = timeline.second(i);
      backlog += second.acknowledged - second.settled;
      seconds.add(
          new Report.Second(
              second.offered,
              second.acknowledged,
              second.settled,
              second.calls,
              second.unanswered,
              second.givenUp,
              backlog,
              viewChanges[i],
              millis(second.waitMicros, 50),
              millis(second.waitMicros, 99),
              millis(second.waitMicros, 100),
              millis(second.orderWaitMicros, 99),
              gauges.strainIn(i)));
    }
    return seconds;
  }

  private Report.Verdict verdict() {
    Timeline.Second all = timeline.sum(0, timeline.length());
    Violations violations = findings.violations();
    return new Report.Verdict(
        all.acknowledged,
        all.calls,
        timeline.readBack(),
        violations.count(Kind.DUPLICATE),
        violations.count(Kind.LOST),
        violations.count(Kind.INVENTED),
        violations.count(Kind.STALE_VIEW_ACCEPT),
        violations.count(Kind.NONLINEARIZABLE),
        findings.staleRejected(),
        findings.leaseRejected(),
        findings.clockSlackMicros() / 1000.0,
        violations.examples());
  }

  /** Each span starts a little before its mark, to take in the requests that were under way. */
  private List<Report.Event> events(List<Mark> marks) {
    List<Report.Event> events = new ArrayList<>();
    for (int i = 0; i < marks.size(); i++) {
      double second = secondOf(marks.get(i).micros);
      int from = (int) Math.max(0, second - 0.1);
      int next =
          i + 1 < marks.size()
              ? (int) (secondOf(marks.get(i + 1).micros) - 0.1)
              : timeline.length();
      Histogram waits = timeline.sum(from, Math.max(from + 1, next)).waitMicros;
      events.add(
          new Report.Event(
              round(second), marks.get(i).what, millis(waits, 99), millis(waits, 100)));
    }
    return events;
  }

  private double secondOf(long micros) {
    return (micros - run.startMicros()) / 1e6;
  }

  private static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
