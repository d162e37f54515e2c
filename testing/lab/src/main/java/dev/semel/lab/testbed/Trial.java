package dev.semel.lab.testbed;

import static java.util.stream.Collectors.joining;

import dev.semel.lab.audit.Audit;
import dev.semel.lab.audit.Findings;
import dev.semel.lab.audit.RecordSource;
import dev.semel.lab.load.LoadCommand;
import dev.semel.lab.load.Workload;
import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.RunDescription;
import dev.semel.lab.record.WallClock;
import dev.semel.lab.report.Gauges;
import dev.semel.lab.report.Report;
import dev.semel.lab.report.Reporter;
import dev.semel.lab.report.Summary;
import dev.semel.processes.JavaProcess;
import dev.semel.server.admin.ClusterAdmin;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** One run on a fresh {@link Testbed}: a load process, the audit, and a script beside them. */
public final class Trial {
  /** How long a script may go on after the audit has ended. */
  private static final long SCRIPT_OVERRUN_MINUTES = 10;

  /** Runs on its own thread from the start of the warm-up. If it throws, the trial does. */
  public interface Script {
    Script NOTHING = _ -> {};

    void play(TrialContext trial) throws Exception;

    /** Sees the next of a shopper's records, on the audit's thread. */
    default void onHistory(int shopper, List<ClientRecord> records) {}
  }

  private Trial() {}

  /** Prints a line a second. If the audit fails or anything throws, the bed's folder is kept. */
  public static Report run(Testbed bed, Workload workload, Script script, PrintWriter out)
      throws IOException, InterruptedException {
    boolean clean = false;
    try {
      Report report = audited(bed, startLoad(bed, workload), workload, script, out);
      clean = report.audit().clean();
      return report;
    } finally {
      if (!clean) {
        bed.keepFolder(out);
      }
    }
  }

  private static Report audited(
      Testbed bed, RecordSource load, Workload workload, Script script, PrintWriter out)
      throws IOException, InterruptedException {
    List<RecordSource> services = bed.services().allRecords();
    List<RecordSource> sources = Stream.concat(Stream.of(load), services.stream()).toList();
    try (Audit audit =
            new Audit(
                List.of(load), services, bed.services()::isUnfenced, workload.patience, true);
        ClusterAdmin operator = new ClusterAdmin(bed.cluster().file())) {
      long beganMicros = WallClock.micros();
      if (workload.preload) {
        out.printf("Registering %,d customers.%n", workload.customers);
      }
      RunDescription run = audit.begin();
      if (workload.preload) {
        out.printf("That took %d s.%n", (WallClock.micros() - beganMicros) / 1_000_000);
      }
      Gauges gauges = new Gauges(run, operator, sources);
      gauges.watchMachine(bed::nodeProcessIds, bed.folder());
      TrialContext trial = new TrialContext(bed, run, audit, gauges, out);
      FutureTask<TrialContext> playing =
          new FutureTask<>(
              () -> {
                script.play(trial);
                return trial;
              });
      Thread player = Thread.ofPlatform().name("script").daemon().unstarted(playing);
      try (gauges) {
        Audit.Progress progress = Summary.progressTo(out, gauges);
        player.start();
        audit.watchHistories(script::onHistory);
        Findings findings = audit.follow(run, progress);
        playing.get(SCRIPT_OVERRUN_MINUTES, TimeUnit.MINUTES);
        bed.diskNotes().forEach(trial::note);
        return new Reporter(trial.run(), findings).report(gauges, trial.marks(), trial.notes());
      } catch (ExecutionException e) {
        throw new IOException("the fault script failed: " + e.getCause(), e);
      } catch (TimeoutException e) {
        throw new IOException("the fault script hangs at " + List.of(player.getStackTrace()), e);
      } finally {
        playing.cancel(true);
        audit.release();
      }
    }
  }

  private static RecordSource startLoad(Testbed bed, Workload workload)
      throws IOException, InterruptedException {
    String address = Testbed.freeAddress();
    List<String> arguments = new ArrayList<>(workload.arguments());
    arguments.add(
        "--nodes=" + bed.cluster().urls().stream().map(URI::toString).collect(joining(",")));
    arguments.add("--records=" + address);
    arguments.add("--data=" + bed.folder().resolve("load"));
    arguments.add("--await-audit");
    if (bed.certificates() != null) {
      arguments.add("--certs=" + bed.certificates());
    }
    // The load runs as a node does: its pauses and page faults would be measured as the cluster's.
    JavaProcess process =
        bed.startProcess("load", JavaProcess.NODE_OPTIONS, LoadCommand.class, arguments);
    RecordSource load = new RecordSource(URI.create("http://" + address));
    ServiceProcesses.await(process, load);
    return load;
  }
}
