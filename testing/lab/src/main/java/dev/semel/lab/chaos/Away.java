package dev.semel.lab.chaos;

import dev.semel.lab.report.Report;
import java.time.Duration;

/** A node is down for 10 s, and another for 2 minutes. Each must then catch up under load. */
final class Away implements Scenario {
  private static final String AWAY_MARK = "away for ";
  private static final String BACK_MARK = "back after ";

  @Override
  public void play(ScenarioContext context) throws Exception {
    beAway(context, context.sized(10, 1), 10_000);
    if (!context.claims.brief()) {
      context.awaitReady();
      beAway(context, 120, 90_000);
    }
  }

  @Override
  public void judge(Report report, Claims claims) {
    Events.claimNoneRefused(report, claims, AWAY_MARK, BACK_MARK);
  }

  private static void beAway(ScenarioContext context, int seconds, long allowedMillis)
      throws Exception {
    int node = context.busiest(1).getFirst();
    context.trial.mark(AWAY_MARK + seconds + " s: node " + node);
    context.nodes.kill(node);
    long killed = System.nanoTime();
    context.awaitService("service goes on");
    Thread.sleep(Duration.ofSeconds(seconds).minusMillis(ScenarioContext.millisSince(killed)));

    context.trial.mark(BACK_MARK + seconds + " s: node " + node);
    context.nodes.start(node);
    long started = System.nanoTime();
    context.awaitWhole();
    context.claims.timed(
        "after " + seconds + " s it catches up in time",
        ScenarioContext.millisSince(started),
        allowedMillis,
        "ms");
    context.trial.mark("node " + node + " has caught up");
  }
}
