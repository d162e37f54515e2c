package dev.semel.lab.chaos;

import dev.semel.lab.faults.FaultCounts;
import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import dev.semel.lab.services.RunningService;
import dev.semel.lab.services.Service;
import dev.semel.lab.testbed.Setup;
import dev.semel.primary.report.DestinationReport;
import dev.semel.server.admin.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;

/**
 * All orders go to one group. The services accept its calls and hold their replies back, and then
 * its primary dies. That each outcome handler runs once is shown by the audit's count of
 * duplicates.
 */
final class InDoubt implements Scenario {
  private static final int GROUP = 0;
  private static final int CLOSED_MILLIS = 2000;
  private static final int UNSENT_MILLIS = 6000;
  private static final int FOLLOW_ON_MILLIS = 10_000;
  private static final int ATTEMPTS = 5;
  private static final List<Service> FIRST_CALLED = List.of(Service.PAYMENT, Service.STOCK);

  /**
   * The primary that awaits the held replies, and what each service's count of closed must reach.
   */
  private record Held(int primary, Map<Service, Long> toClose) {}

  private long expected;

  @Override
  public int usualRate() {
    return 10_000;
  }

  @Override
  public boolean sharesItsRun() {
    return false;
  }

  @Override
  public void prepare(Setup setup, Workload workload, boolean brief) {
    workload.oneGroup = true;
    workload.patience = Duration.ofMinutes(2);
    setup.destinationSettings.clear();
    setup.destinationSettings.addAll(List.of("concurrency = 250000", "timeout = \"60s\""));
    // A reply that is lost would cost a whole timeout.
    setup.serviceOptions.add("--conditions={\"lostRate\":0}");
  }

  @Override
  public boolean needsFencedPayment() {
    return true;
  }

  @Override
  public void play(ScenarioContext context) throws Exception {
    timeATakeOver(context);
    recover(context);

    successorDiesMidway(context);
    recover(context);

    context.nodes.inject(context.nodes.all(), (_, faults) -> faults.losesFences = true);
    kill(context, buildDoubt(context).primary());
    awaitClosed(context, "they all close after a lost fence request");
    context.claims.atLeast(
        "fence requests were lost",
        context.nodes.faultCount(context.nodes.all(), FaultCounts.LOST_FENCES),
        1,
        "requests");
  }

  @Override
  public void judge(Report report, Claims claims) {
    claims.atLeast("the ledgers show them in doubt", report.inDoubt().count(), expected, "effects");
    claims.atMost("none is sent again", report.inDoubt().sentAgain(), 0, "effects");
  }

  /**
   * No node reaches the stock service, so the successor settles only the charges before it dies.
   */
  private void successorDiesMidway(ScenarioContext context) throws Exception {
    int primary = buildDoubt(context).primary();
    long charges =
        Primaries.sum(context.clusterStatus(), "payment"::equals, DestinationReport::open);
    context.nodes.inject(
        context.nodes.runningExcept(List.of(primary)),
        (_, faults) -> faults.cutOffFrom.add("stock"));
    kill(context, primary);
    ClusterStatus midway =
        context.await(
            "the successor starts to settle",
            clusterStatus ->
                clusterStatus.serving()
                    && Primaries.sum(clusterStatus, "payment"::equals, DestinationReport::inDoubt)
                        < charges / 2);
    int successor = primary(midway);
    context.trial.mark("killed its successor, node " + successor);
    context.nodes.kill(successor);
    context.claims.atLeast("the successor died midway", inDoubt(midway), 1, "effects left");
    context.nodes.clearFaults();
    awaitClosed(context, "they all close after the successor's death");
  }

  /** The services say when what they had accepted is closed. Other calls are still to be made. */
  private void timeATakeOver(ScenarioContext context) throws Exception {
    Held held = buildDoubt(context);
    long killedNanos = kill(context, held.primary());
    ScenarioContext.until(
        "the services see them closed", () -> haveClosed(context, held.toClose()));
    context.claims.timed(
        "they close quickly", ScenarioContext.millisSince(killedNanos), CLOSED_MILLIS, "ms");
    context.await("none is left in doubt", status -> status.serving() && inDoubt(status) == 0);
    context.claims.timed(
        "those never sent have their answers",
        ScenarioContext.millisSince(killedNanos),
        UNSENT_MILLIS,
        "ms");
    context.await(
        "their handlers have run, and their follow-ons are sent", this::haveFollowOnsLeft);
    context.claims.timed(
        "their handlers have run, and their follow-ons are sent",
        ScenarioContext.millisSince(killedNanos),
        FOLLOW_ON_MILLIS,
        "ms");
  }

  /** Whether every handler has run, and no more calls wait than a tenth of a second brings. */
  private boolean haveFollowOnsLeft(ClusterStatus clusterStatus) {
    return clusterStatus.serving()
        && pending(clusterStatus) == 0
        && Primaries.sum(clusterStatus, _ -> true, it -> it.open() - it.inFlight())
            < usualRate() * 6 / 10;
  }

  private static boolean haveClosed(ScenarioContext context, Map<Service, Long> toClose)
      throws IOException {
    for (Map.Entry<Service, Long> wanted : toClose.entrySet()) {
      RunningService.Doubt doubt = context.services.counters(wanted.getKey()).doubt();
      if (doubt.open() > 0 || doubt.closed() < wanted.getValue()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns once the services hold enough replies, all to calls of one view. A view change on the
   * way closes the effects whose replies are held, so it is then begun again. Only a hand-over may
   * cause one: a primary that is short of processor time gives the hot group away.
   */
  private Held buildDoubt(ScenarioContext context) throws Exception {
    int wanted = context.sized(200_000, 400);
    expected += wanted;
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      ViewChanges viewChanges = new ViewChanges(context);
      ClusterStatus before = context.await("the group has a primary", ClusterStatus::serving);
      for (Service service : FIRST_CALLED) {
        context.services.set(service, "holdReplies", true);
      }
      ScenarioContext.until(
          "the services hold " + wanted + " replies", () -> held(context) >= wanted);
      Map<Service, Long> toClose = new EnumMap<>(Service.class);
      for (Service service : Service.values()) {
        RunningService.Counters counters = context.services.counters(service);
        toClose.put(service, counters.doubt().closed() + counters.held());
      }
      context.claims.timed(
          "no false view changes while replies are held",
          viewChanges.unplanned(context.nodes.running()),
          0,
          "changes");
      ClusterStatus after = context.await("the group has a primary", ClusterStatus::serving);
      if (!Primaries.changed(before, after).contains(GROUP)) {
        return new Held(primary(after), toClose);
      }
      context.trial.mark("the view changed while replies were held");
      context.services.heal();
      ScenarioContext.until("the services release their replies", () -> held(context) == 0);
    }
    throw new TimeoutException("the group keeps its view while the services hold replies");
  }

  private static long kill(ScenarioContext context, int primary) throws Exception {
    context.trial.mark("killed node " + primary + " with " + held(context) + " replies held");
    long killedNanos = System.nanoTime();
    context.nodes.kill(primary);
    context.services.heal();
    return killedNanos;
  }

  private static void awaitClosed(ScenarioContext context, String claim) throws Exception {
    context.await(claim, status -> status.serving() && inDoubt(status) + pending(status) == 0);
    context.claims.check(claim, true, "no primary reports an effect in doubt, or a handler to run");
  }

  private static void recover(ScenarioContext context) throws Exception {
    context.hold(3);
    context.nodes.healAll();
    context.awaitWhole();
    context.hold(8);
  }

  private static long held(ScenarioContext context) throws IOException {
    long held = 0;
    for (Service service : FIRST_CALLED) {
      held += context.services.counters(service).held();
    }
    return held;
  }

  /** The answers that are logged, and whose handlers have yet to run. */
  private static long pending(ClusterStatus clusterStatus) {
    return clusterStatus.answers().values().stream()
        .flatMap(node -> node.groups().stream())
        .mapToLong(group -> group.report() == null ? 0 : group.report().pendingOutcomes())
        .sum();
  }

  private static long inDoubt(ClusterStatus clusterStatus) {
    return Primaries.sum(clusterStatus, _ -> true, DestinationReport::inDoubt);
  }

  private static int primary(ClusterStatus serving) {
    return Objects.requireNonNull(serving.groups().get(GROUP).primary());
  }
}
