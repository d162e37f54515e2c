package dev.semel.lab.chaos;

import dev.semel.lab.services.RunningService.Counters;
import dev.semel.lab.services.Service;
import java.time.Duration;

/** The payment service allows half of the calls that the orders need, and Semel is not told. */
final class RateLimited implements Scenario {
  private static final Service SERVICE = Service.PAYMENT;

  /** The calls a second that the service got, and those that it let through. */
  private record Rates(double received, double allowed) {}

  private final int throttleMillis;

  /** Each 429 takes {@code throttleMillis}. */
  RateLimited(int throttleMillis) {
    this.throttleMillis = throttleMillis;
  }

  @Override
  public void play(ScenarioContext context) throws Exception {
    int limit = Math.max(1, (int) (measure(context, context.sized(5, 1)).received() / 2));
    long turnedAway = context.services.counters(SERVICE).turnedAway();

    context.trial.mark("the payment service allows " + limit + " calls a second");
    context.services.set(SERVICE, "throttleMillis", throttleMillis);
    context.services.set(SERVICE, "callsPerSecond", limit);
    Rates limited = measure(context, context.sized(60, 2));
    context.await(
        "the limit makes charges wait",
        clusterStatus ->
            clusterStatus.serving() && Primaries.open(clusterStatus, SERVICE) > 2L * limit);
    context.claims.atLeast(
        "calls were turned away",
        context.services.counters(SERVICE).turnedAway() - turnedAway,
        1,
        "calls");
    context.claims.timed(
        "it gets little more than its limit",
        Math.round(100 * limited.received() / limit),
        130,
        "% of the limit");
    context.claims.timed(
        "the limit is used", Math.round(100 - 100 * limited.allowed() / limit), 20, "% unused");

    context.trial.mark("the limit is lifted");
    context.services.set(SERVICE, "callsPerSecond", 0);
    long began = System.nanoTime();
    context.await(
        "the backlog drains",
        clusterStatus ->
            clusterStatus.serving() && Primaries.open(clusterStatus, SERVICE) <= 2L * limit);
    context.claims.timed("the backlog drains", ScenarioContext.millisSince(began), 60_000, "ms");
  }

  private static Rates measure(ScenarioContext context, int seconds) throws Exception {
    long began = System.nanoTime();
    Counters before = context.services.counters(SERVICE);
    Thread.sleep(Duration.ofSeconds(seconds));
    Counters after = context.services.counters(SERVICE);
    double elapsed = (System.nanoTime() - began) / 1e9;
    long allowed = after.accepted() + after.repeats() - before.accepted() - before.repeats();
    long turnedAway = after.turnedAway() - before.turnedAway();
    return new Rates((allowed + turnedAway) / elapsed, allowed / elapsed);
  }
}
