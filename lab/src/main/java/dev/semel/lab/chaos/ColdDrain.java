package dev.semel.lab.chaos;

import dev.semel.engine.report.DestinationReport;
import dev.semel.lab.faults.Toll;
import dev.semel.lab.load.Workload;
import dev.semel.lab.services.Conditions;
import dev.semel.lab.services.Service;
import dev.semel.lab.testbed.Setup;
import dev.semel.node.admin.Survey;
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
  public void play(Drill drill) throws Exception {
    int backlog = drill.sized(60_000, 20_000);
    drill.stage.mark("the payment service answers 503");
    drill.outside.set(SERVICE, "outage", Conditions.Outage.UNAVAILABLE);
    drill.stage.pace(drill.sized(3, 8));
    for (int step = 1; step <= STEPS; step++) {
      long wanted = (long) backlog * step / STEPS;
      drill.await(wanted + " charges wait", survey -> open(survey) >= wanted);
    }
    drill.stage.pace(drill.claims.brief() ? 1 : 0.1);
    drill.hold(10);

    drill.nodes.afflict(drill.nodes.all(), (_, faults) -> faults.readMicros = READ_MICROS);
    drill.stage.mark("it recovers, and each stored row takes a millisecond to read");
    long beganNanos = System.nanoTime();
    long waiting = open(drill.await("the group has a primary", Survey::serving));
    drill.outside.set(SERVICE, "outage", Conditions.Outage.NONE);
    try {
      for (int step = STEPS - 1; step >= 1; step--) {
        long left = (long) backlog * step / STEPS;
        drill.await(
            "the backlog falls below " + left, survey -> survey.serving() && open(survey) < left);
      }
    } finally {
      long left = open(drill.survey());
      drill.claims.check(
          "the backlog drains",
          left < backlog / (STEPS - 1),
          "%,d of %,d left after %,d ms".formatted(left, waiting, Drill.millisSince(beganNanos)));
      drill.claims.atLeast("its rows came from the disk", reads(drill), 1, "reads");
      drill.claims.atMost(
          "no handler reads a row again and again",
          reads(drill),
          READS_AN_ORDER * (waiting - left),
          "reads");
    }
  }

  private static long reads(Drill drill) throws IOException {
    return drill.nodes.toll(drill.nodes.all(), Toll.SLOW_READS);
  }

  private static long open(Survey survey) {
    return Primaries.sum(survey, SERVICE.destination()::equals, DestinationReport::open);
  }
}
