package dev.semel.lab.chaos;

import dev.semel.engine.report.DestinationReport;
import dev.semel.lab.services.Conditions;
import dev.semel.lab.services.Service;
import dev.semel.node.admin.Survey;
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
  public void play(Drill drill) throws Exception {
    int backlog = drill.sized(2_000_000, 1500);
    long othersBefore = open(drill.survey(), false);

    drill.stage.mark("the notification service answers 503");
    drill.outside.set(SERVICE, "outage", Conditions.Outage.UNAVAILABLE);
    awaitBacklog(drill, backlog / 3);
    drill.claims.atLeast(
        "calls were turned away", drill.outside.counters(SERVICE).turnedAway(), 1, "calls");
    drill.stage.mark("it crashes");
    drill.outside.crash(SERVICE);
    awaitBacklog(drill, backlog * 2 / 3);
    drill.stage.mark("it restarts, and answers 429");
    drill.outside.restart(SERVICE);
    drill.outside.set(SERVICE, "outage", Conditions.Outage.THROTTLED);
    drill.outside.set(SERVICE, "stuckRate", STUCK_RATE);
    drill.claims.atLeast("effects wait", awaitBacklog(drill, backlog), backlog, "effects");
    drill.claims.timed(
        "the other services see no delay", othersAtWorst, othersBefore * 3 / 2, "effects open");

    drill.stage.mark("it recovers, but a few effects keep failing");
    drill.outside.set(SERVICE, "outage", Conditions.Outage.NONE);
    drain(drill, backlog);
    drill.hold(5);
    long oldest =
        Primaries.sum(drill.survey(), SERVICE.destination()::equals, Outage::hasOldEffect);
    drill.claims.atLeast("the failing few stay open, and block no other", oldest, 1, "groups");
    drill.stage.mark("it is healed");
  }

  private long awaitBacklog(Drill drill, int effects) throws Exception {
    Survey reached = null;
    for (int step = 1; step <= 4; step++) {
      long wanted = (long) effects * step / 4;
      reached = drill.await(wanted + " effects wait", survey -> noteOthers(survey) >= wanted);
    }
    return open(Objects.requireNonNull(reached), true);
  }

  private long noteOthers(Survey survey) {
    othersAtWorst = Math.max(othersAtWorst, open(survey, false));
    return open(survey, true);
  }

  /** Samples the accepted calls until most of the backlog has gone. */
  private static void drain(Drill drill, int backlog) throws Exception {
    List<Long> samples = new ArrayList<>();
    long[] accepted = {drill.outside.counters(SERVICE).accepted()};
    long enough = accepted[0] + backlog / 2;
    Drill.until(
        "the backlog starts to drain",
        () -> {
          Thread.sleep(SAMPLE);
          long now = drill.outside.counters(SERVICE).accepted();
          samples.add(now - accepted[0]);
          accepted[0] = now;
          return now >= enough;
        });
    long first = samples.stream().filter(calls -> calls > 0).findFirst().orElseThrow();
    drill.claims.timed("the drain ramps up", first, Collections.max(samples) / 4, "calls at first");
    drill.await(
        "the backlog drains", survey -> survey.serving() && open(survey, true) < backlog / 10);
  }

  private static long hasOldEffect(DestinationReport report) {
    return report.oldestOpenSeconds() >= 4 ? 1 : 0;
  }

  private static long open(Survey survey, boolean ofTheService) {
    return Primaries.sum(
        survey,
        name -> name.equals(SERVICE.destination()) == ofTheService,
        DestinationReport::open);
  }
}
