package dev.semel.lab.chaos;

import dev.semel.lab.services.Conditions;
import dev.semel.lab.services.Service;
import dev.semel.primary.report.DestinationReport;
import dev.semel.server.admin.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** The notification service fails, crashes and throttles until its backlog is far beyond memory. */
final class Outage implements Scenario {
  private static final Service SERVICE = Service.NOTIFICATION;
  private static final double STUCK_RATE = 0.005;
  private static final Duration SAMPLE = Duration.ofMillis(100);

  private long othersAtWorst;

  @Override
  public int usualRate() {
    return 15_000;
  }

  @Override
  public void play(ScenarioContext context) throws Exception {
    int backlog = context.sized(2_000_000, 1500);
    long othersBefore = open(context.clusterStatus(), false);

    context.trial.mark("the notification service answers 503");
    context.services.set(SERVICE, "outage", Conditions.Outage.UNAVAILABLE);
    awaitBacklog(context, backlog / 3);
    context.claims.atLeast(
        "calls were turned away", context.services.counters(SERVICE).turnedAway(), 1, "calls");
    context.trial.mark("it crashes");
    context.services.crash(SERVICE);
    awaitBacklog(context, backlog * 2 / 3);
    context.trial.mark("it restarts, and answers 429");
    context.services.restart(SERVICE);
    context.services.set(SERVICE, "outage", Conditions.Outage.THROTTLED);
    context.services.set(SERVICE, "stuckRate", STUCK_RATE);
    context.claims.atLeast("effects wait", awaitBacklog(context, backlog), backlog, "effects");
    context.claims.timed(
        "the other services see no delay", othersAtWorst, othersBefore * 3 / 2, "effects open");

    context.trial.mark("it recovers, but a few effects keep failing");
    context.services.set(SERVICE, "outage", Conditions.Outage.NONE);
    drain(context, backlog);
    context.hold(5);
    long oldest =
        Primaries.sum(context.clusterStatus(), SERVICE.destination()::equals, Outage::hasOldEffect);
    context.claims.atLeast("the failing few stay open, and block no other", oldest, 1, "groups");
    context.trial.mark("it is healed");
  }

  private long awaitBacklog(ScenarioContext context, int effects) throws Exception {
    ClusterStatus reached = null;
    for (int step = 1; step <= 4; step++) {
      long wanted = (long) effects * step / 4;
      reached =
          context.await(
              wanted + " effects wait", clusterStatus -> noteOthers(clusterStatus) >= wanted);
    }
    return open(Objects.requireNonNull(reached), true);
  }

  private long noteOthers(ClusterStatus clusterStatus) {
    othersAtWorst = Math.max(othersAtWorst, open(clusterStatus, false));
    return open(clusterStatus, true);
  }

  /** Samples the accepted calls until most of the backlog has gone. */
  private static void drain(ScenarioContext context, int backlog) throws Exception {
    List<Long> samples = new ArrayList<>();
    long[] accepted = {context.services.counters(SERVICE).accepted()};
    long enough = accepted[0] + backlog / 2;
    ScenarioContext.until(
        "the backlog starts to drain",
        () -> {
          Thread.sleep(SAMPLE);
          long now = context.services.counters(SERVICE).accepted();
          samples.add(now - accepted[0]);
          accepted[0] = now;
          return now >= enough;
        });
    long first = samples.stream().filter(calls -> calls > 0).findFirst().orElseThrow();
    context.claims.timed(
        "the drain ramps up", first, Collections.max(samples) / 4, "calls at first");
    context.await(
        "the backlog drains",
        clusterStatus -> clusterStatus.serving() && open(clusterStatus, true) < backlog / 10);
  }

  private static long hasOldEffect(DestinationReport report) {
    return report.oldestOpenSeconds() >= 4 ? 1 : 0;
  }

  private static long open(ClusterStatus clusterStatus, boolean ofTheService) {
    return Primaries.sum(
        clusterStatus,
        name -> name.equals(SERVICE.destination()) == ofTheService,
        DestinationReport::open);
  }
}
