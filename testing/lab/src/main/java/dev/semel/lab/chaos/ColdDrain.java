package dev.semel.lab.chaos;

import dev.semel.lab.faults.FaultCounts;
import dev.semel.lab.load.Workload;
import dev.semel.lab.services.Conditions;
import dev.semel.lab.services.Service;
import dev.semel.lab.testbed.Setup;
import dev.semel.server.admin.ClusterStatus;
import java.io.IOException;

/**
 * The payment service returns after an outage, and answers faster than the disk can give the rows
 * that the outcome handlers need. One group and slow reads do at a small size what millions of
 * waiting effects do to a whole cluster.
 */
final class ColdDrain implements Scenario {
  private static final Service SERVICE = Service.PAYMENT;
  private static final long READ_MICROS = 1000;
  private static final int STEPS = 10;

  /** An order has four outcomes, and the handler of each needs at most two rows. */
  private static final int READS_AN_ORDER = 8;

  @Override
  public int usualRate() {
    return 1000;
  }

  @Override
  public boolean sharesItsRun() {
    return false;
  }

  @Override
  public void prepare(Setup setup, Workload workload, boolean brief) {
    workload.oneGroup = true;
  }

  @Override
  public void play(ScenarioContext context) throws Exception {
    int backlog = context.sized(60_000, 20_000);
    context.trial.mark("the payment service answers 503");
    context.services.set(SERVICE, "outage", Conditions.Outage.UNAVAILABLE);
    context.trial.pace(context.sized(3, 8));
    for (int step = 1; step <= STEPS; step++) {
      long wanted = (long) backlog * step / STEPS;
      context.await(wanted + " charges wait", clusterStatus -> open(clusterStatus) >= wanted);
    }
    context.trial.pace(context.claims.brief() ? 1 : 0.1);
    context.hold(10);

    context.nodes.inject(context.nodes.all(), (_, faults) -> faults.readMicros = READ_MICROS);
    context.trial.mark("it recovers, and each stored row takes a millisecond to read");
    long beganNanos = System.nanoTime();
    long waiting = open(context.await("the group has a primary", ClusterStatus::serving));
    context.services.set(SERVICE, "outage", Conditions.Outage.NONE);
    try {
      for (int step = STEPS - 1; step >= 1; step--) {
        long left = (long) backlog * step / STEPS;
        context.await(
            "the backlog falls below " + left,
            clusterStatus -> clusterStatus.serving() && open(clusterStatus) < left);
      }
    } finally {
      long left = open(context.clusterStatus());
      context.claims.check(
          "the backlog drains",
          left < backlog / (STEPS - 1),
          "%,d of %,d left after %,d ms"
              .formatted(left, waiting, ScenarioContext.millisSince(beganNanos)));
      context.claims.atLeast("its rows came from the disk", reads(context), 1, "reads");
      context.claims.atMost(
          "no handler reads a row again and again",
          reads(context),
          READS_AN_ORDER * (waiting - left),
          "reads");
    }
  }

  private static long reads(ScenarioContext context) throws IOException {
    return context.nodes.faultCount(context.nodes.all(), FaultCounts.SLOW_READS);
  }

  private static long open(ClusterStatus clusterStatus) {
    return Primaries.open(clusterStatus, SERVICE);
  }
}
