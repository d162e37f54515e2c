package dev.semel.lab.chaos;

import dev.semel.lab.report.Report;
import dev.semel.lab.services.Service;
import dev.semel.primary.report.DestinationReport;
import dev.semel.server.admin.ClusterStatus;
import java.time.Duration;
import java.util.List;

/** Every outside call takes 2 s, so that the nodes hold many times as many calls in flight. */
final class SlowProviders implements Scenario {
  private static final String SLOW_MARK = "every call takes ";
  private static final String FULL_MARK = "the slow calls come back as fast as they go out";

  /** An order's calls follow each other in three steps. */
  private static final int STEPS = 3;

  @Override
  public void play(ScenarioContext context) throws Exception {
    int millis = context.sized(2000, 1000);
    ViewChanges viewChanges = new ViewChanges(context);
    long usual = inFlight(context.await("the cluster serves", ClusterStatus::serving));
    context.trial.mark(SLOW_MARK + millis + " ms");
    for (Service service : Service.values()) {
      context.services.setDelay(service, millis, millis);
    }
    long most = inFlight(context.await("calls pile up", status -> inFlight(status) > 2 * usual));
    context.claims.atLeast("calls pile up", most, 2 * usual + 1, "in flight");
    Thread.sleep(Duration.ofMillis(context.sized((STEPS + 1) * millis, 0)));
    context.trial.mark(FULL_MARK);
    context.hold(60);
    context.trial.mark("the services are quick again");
    context.claims.timed(
        "no view changes, but for balancing",
        viewChanges.unplanned(context.nodes.all()),
        0,
        "changes");
  }

  @Override
  public void judge(Report report, Claims claims) {
    for (String mark : List.of(SLOW_MARK, FULL_MARK)) {
      claims.timed("waits stay short", Events.p99Wait(report, mark), 25, "ms at p99");
    }
    Events.claimNoneRefused(report, claims, SLOW_MARK, FULL_MARK);
    List<Report.Second> seconds = Events.seconds(report, FULL_MARK);
    long offered = seconds.stream().mapToLong(Report.Second::offered).sum();
    long settled = seconds.stream().mapToLong(Report.Second::settled).sum();
    claims.timed("orders settle as fast as they come", offered - settled, offered / 100, "behind");
  }

  private static long inFlight(ClusterStatus clusterStatus) {
    return Primaries.sum(clusterStatus, _ -> true, DestinationReport::inFlight);
  }
}
