package dev.semel.lab.testbed;

import dev.semel.lab.audit.Audit;
import dev.semel.lab.record.RestoreStep;
import dev.semel.lab.record.RunDescription;
import dev.semel.lab.record.WallClock;
import dev.semel.lab.report.Gauges;
import dev.semel.lab.report.Reporter.Mark;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** What a {@link Trial.Script} acts on, and how it tells the report what it did. */
public final class TrialContext {
  private final Testbed bed;
  private final Audit audit;
  private final Gauges gauges;
  private volatile RunDescription run;
  private final PrintWriter out;
  private final List<Mark> marks = new CopyOnWriteArrayList<>();
  private final Map<String, Object> notes = Collections.synchronizedMap(new LinkedHashMap<>());

  TrialContext(Testbed bed, RunDescription run, Audit audit, Gauges gauges, PrintWriter out) {
    this.audit = audit;
    this.gauges = gauges;
    this.bed = bed;
    this.run = run;
    this.out = out;
  }

  public Testbed bed() {
    return bed;
  }

  public RunDescription run() {
    return run;
  }

  /** Sleeps until so many seconds after the warm-up. */
  public void at(double seconds) throws InterruptedException {
    long dueMicros = run.startMicros() + (long) ((run.warmUpSeconds() + seconds) * 1e6);
    Thread.sleep(Duration.of(dueMicros - WallClock.micros(), ChronoUnit.MICROS));
  }

  /** Has the load offer a multiple of its rate from now on. */
  public void pace(double multiple) throws IOException {
    audit.pace(multiple);
  }

  /** Asks the load for a step of a restore, and says whether it has reached it. */
  public boolean reach(RestoreStep step) throws IOException {
    return audit.reach(step);
  }

  /** Ends the load in a second or two, for a script that cannot tell how long it will take. */
  public void endLoad() throws IOException {
    long seconds = (WallClock.micros() - run.startMicros()) / 1_000_000 - run.warmUpSeconds();
    run = run.lasting(Math.clamp(seconds + 2, 1, run.durationSeconds()));
    gauges.endAfter(run.durationSeconds());
    audit.cutShort(run.durationSeconds());
  }

  /** Whether every command of the load has ended. */
  public boolean hasLoadEnded() {
    return audit.allLoadsReached(RunDescription.Phase.READING_BACK);
  }

  /** Prints it, marks it in the plot, and reports the longest wait from now to the next mark. */
  public void mark(String what) {
    marks.add(new Mark(WallClock.micros(), what));
    out.println("       * " + what);
  }

  /** Adds a field to the report's notes. */
  public void note(String name, Object value) {
    notes.put(name, value);
  }

  List<Mark> marks() {
    return marks;
  }

  Map<String, Object> notes() {
    return notes;
  }
}
