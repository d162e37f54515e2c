package dev.semel.lab.chaos;

import dev.semel.lab.report.Report;
import dev.semel.lab.services.Service;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A primary freezes with calls on their way out, and wakes after its successors took over. */
final class PausePrimary implements Scenario {
  private static final long CALL_DELAY_MILLIS = 500;

  @Override
  public void play(Drill drill) throws Exception {
    int sleeper = drill.busiest(1).getFirst();
    drill.nodes.afflict(sleeper, faults -> faults.callDelayMillis = CALL_DELAY_MILLIS);
    Thread.sleep(CALL_DELAY_MILLIS);
    List<Integer> groups = Primaries.groupsLedBy(drill.survey(), sleeper);
    drill.claims.atLeast("the node was a primary", groups.size(), 1, "groups");
    drill.stage.mark("paused node " + sleeper);
    drill.nodes.pause(sleeper);
    drill.nodes.clearFaults();
    Drill.until(
        "successors take over", () -> drill.probe.everyGroupTakesACommand(drill.nodes.running()));
    drill.hold(3);

    // These reads wait in its sockets, and are the first thing that it sees on waking.
    List<Long> written = new ArrayList<>();
    List<CompletableFuture<Probe.Attempt>> reads = new ArrayList<>();
    for (int group : groups) {
      written.add(write(drill, group));
      reads.add(drill.probe.readAlone(sleeper, group));
    }
    drill.hold(1);
    long rejectedBefore = rejected(drill);
    drill.stage.mark("woke node " + sleeper);
    drill.nodes.resume(sleeper);
    List<Probe.Attempt> answers = reads.stream().map(CompletableFuture::join).toList();
    drill.claims.check(
        "it serves no stale read",
        IntStream.range(0, groups.size()).allMatch(i -> isHonest(answers.get(i), written.get(i))),
        "statuses " + answers.stream().map(Probe.Attempt::status).toList());
    Drill.until("the services reject its calls", () -> rejected(drill) > rejectedBefore);
    drill.hold(5);
    drill.claims.atLeast(
        "the services reject its calls", rejected(drill) - rejectedBefore, 1, "calls");
  }

  @Override
  public void judge(Report report, Claims claims) {
    claims.atLeast("their ledgers show it", report.audit().staleViewRejects(), 1, "calls");
  }

  /** Gives the version after a command that a successor acknowledged. A busy one may answer 429. */
  private static long write(Drill drill, int group) throws Exception {
    long[] version = {0};
    Drill.until(
        "a successor takes a command",
        () -> {
          version[0] = drill.probe.write(drill.nodes.running().getFirst(), group).join().version();
          return version[0] > 0;
        });
    return version[0];
  }

  private static long rejected(Drill drill) throws IOException {
    long rejected = 0;
    for (Service service : Service.values()) {
      rejected += drill.outside.counters(service).staleViews();
    }
    return rejected;
  }

  private static boolean isHonest(Probe.Attempt read, long written) {
    return written > 0 && (read.refused() || (read.succeeded() && read.version() >= written));
  }
}
