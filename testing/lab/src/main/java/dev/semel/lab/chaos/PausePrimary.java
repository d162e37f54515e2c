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
  public void play(ScenarioContext context) throws Exception {
    int frozen = context.busiest(1).getFirst();
    context.nodes.inject(frozen, faults -> faults.callDelayMillis = CALL_DELAY_MILLIS);
    Thread.sleep(CALL_DELAY_MILLIS);
    List<Integer> groups = Primaries.groupsLedBy(context.clusterStatus(), frozen);
    context.claims.atLeast("the node was a primary", groups.size(), 1, "groups");
    context.trial.mark("paused node " + frozen);
    context.nodes.pause(frozen);
    context.nodes.clearFaults();
    ScenarioContext.until(
        "successors take over",
        () -> context.probe.everyGroupTakesACommand(context.nodes.running()));
    context.hold(3);

    // These reads wait in its sockets, and are the first thing that it sees on waking.
    List<Long> written = new ArrayList<>();
    List<CompletableFuture<Probe.Attempt>> reads = new ArrayList<>();
    for (int group : groups) {
      written.add(write(context, group));
      reads.add(context.probe.readAlone(frozen, group));
    }
    context.hold(1);
    long rejectedBefore = rejected(context);
    context.trial.mark("woke node " + frozen);
    context.nodes.resume(frozen);
    List<Probe.Attempt> answers = reads.stream().map(CompletableFuture::join).toList();
    context.claims.check(
        "it serves no stale read",
        IntStream.range(0, groups.size()).allMatch(i -> isHonest(answers.get(i), written.get(i))),
        "statuses " + answers.stream().map(Probe.Attempt::status).toList());
    ScenarioContext.until(
        "the services reject its calls", () -> rejected(context) > rejectedBefore);
    context.hold(5);
    context.claims.atLeast(
        "the services reject its calls", rejected(context) - rejectedBefore, 1, "calls");
  }

  @Override
  public void judge(Report report, Claims claims) {
    claims.atLeast("their ledgers show it", report.audit().staleViewRejects(), 1, "calls");
  }

  /**
   * Gives the version after a command to a successor, or -1 if it fails. Only a 429 is retried,
   * since a busy successor may send one.
   */
  private static long write(ScenarioContext context, int group) throws Exception {
    long[] version = {-1};
    ScenarioContext.until(
        "a successor takes a command",
        () -> {
          Probe.Attempt attempt =
              context.probe.write(context.nodes.running().getFirst(), group).join();
          version[0] = attempt.version();
          return attempt.status() != 429;
        });
    return version[0];
  }

  private static long rejected(ScenarioContext context) throws IOException {
    long rejected = 0;
    for (Service service : Service.values()) {
      rejected += context.services.counters(service).staleViews();
    }
    return rejected;
  }

  private static boolean isHonest(Probe.Attempt read, long written) {
    return written > 0 && (read.refused() || (read.succeeded() && read.version() >= written));
  }
}
