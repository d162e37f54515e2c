package dev.semel.lab.chaos;

import dev.semel.lab.testbed.TrialContext;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/**
 * What a scenario uses to inject faults and observe the cluster. Each wait is for a condition, and
 * its timeout names that condition.
 */
final class ScenarioContext implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final long BRIEF_HOLD_MILLIS = 1000;

  interface Condition {
    boolean holds() throws IOException, InterruptedException, TimeoutException;
  }

  final TrialContext trial;
  final Claims claims;
  final Nodes nodes;
  final ServiceControls services;
  final Probe probe;
  final Random random;
  private ClusterAdmin operator;

  ScenarioContext(TrialContext trial, Claims claims)
      throws IOException, InterruptedException, TimeoutException {
    this.trial = trial;
    this.claims = claims;
    operator = new ClusterAdmin(trial.bed().cluster().file());
    ClusterStatus first = operator.await(ClusterStatus::healthy, PATIENCE);
    nodes = new Nodes(trial.bed(), first);
    services = new ServiceControls(trial.bed().services());
    probe = new Probe(trial.bed().cluster(), first.map().groups());
    random = new Random(new SplittableRandom(trial.run().seed()).nextLong());
  }

  static void until(String what, Condition condition)
      throws IOException, InterruptedException, TimeoutException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() - deadline > 0) {
        throw new TimeoutException(what);
      }
      Thread.sleep(POLL);
    }
  }

  static long millisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  /** Returns {@code full} in a full run, and {@code brief} in a short one. */
  int sized(int full, int brief) {
    return claims.brief() ? brief : full;
  }

  /** Lets the load run on as things are; in a short run, for a second. */
  void hold(int seconds) throws InterruptedException {
    Thread.sleep(claims.brief() ? BRIEF_HOLD_MILLIS : TimeUnit.SECONDS.toMillis(seconds));
  }

  ClusterAdmin operator() {
    return operator;
  }

  /** Reads the cluster file again, after nodes have been added to it. */
  void refreshOperator() throws IOException {
    operator.close();
    operator = new ClusterAdmin(trial.bed().cluster().file());
  }

  /** A cluster status that every running node has answered. */
  ClusterStatus clusterStatus() throws InterruptedException, TimeoutException {
    return await(
        "every running node answers",
        clusterStatus -> clusterStatus.answers().keySet().containsAll(nodes.running()));
  }

  ClusterStatus await(String what, Predicate<ClusterStatus> condition)
      throws InterruptedException, TimeoutException {
    try {
      return operator.await(condition, PATIENCE);
    } catch (TimeoutException gaveUp) {
      throw new TimeoutException(what + " (" + gaveUp.getMessage() + ")");
    }
  }

  ClusterStatus awaitWhole() throws InterruptedException, TimeoutException {
    return await("every group is whole again", ClusterStatus::healthy);
  }

  /** Waits as {@code semel status --wait} does. */
  ClusterStatus awaitReady() throws InterruptedException, TimeoutException {
    return await("every node is ready", ClusterStatus::ready);
  }

  /** Claims that the given nodes come to lead every group, and that each group takes a command. */
  void awaitService(String claim, Collection<Integer> leaders)
      throws IOException, InterruptedException, TimeoutException {
    long began = System.nanoTime();
    await(claim, clusterStatus -> Primaries.areAllAmong(clusterStatus, leaders));
    until(claim, () -> probe.everyGroupTakesACommand(leaders));
    claims.check(claim, true, "seen after " + millisSince(began) + " ms");
  }

  void awaitService(String claim) throws IOException, InterruptedException, TimeoutException {
    awaitService(claim, nodes.running());
  }

  /** Waits until every group has kept one working primary for so many seconds. */
  ClusterStatus awaitStable(String what, int seconds)
      throws IOException, InterruptedException, TimeoutException {
    until(
        what,
        () -> {
          ClusterStatus before = clusterStatus();
          Thread.sleep(before.serving() ? Duration.ofSeconds(seconds) : POLL);
          return before.serving()
              && probe.everyGroupTakesACommand(nodes.running())
              && Primaries.changed(before, clusterStatus()).isEmpty();
        });
    return clusterStatus();
  }

  /** The running nodes that lead the most groups. */
  List<Integer> busiest(int count) throws InterruptedException, TimeoutException {
    ClusterStatus clusterStatus = clusterStatus();
    return nodes.running().stream()
        .sorted(Comparator.comparingLong(node -> -clusterStatus.ledBy(node)))
        .limit(count)
        .toList();
  }

  /** Heals everything, and makes the claims that hold for every scenario. */
  void finish() throws IOException, InterruptedException, TimeoutException {
    List<Integer> dead = nodes.diedUnasked();
    claims.check("no node halted by itself", dead.isEmpty(), "halted: " + dead);
    trial.pace(1);
    services.heal();
    nodes.healAll();
    List<Integer> changed = nodes.changedIdentity(awaitWhole());
    claims.check("intact disks kept their identity", changed.isEmpty(), "changed: " + changed);
    awaitService("the healed cluster serves");
  }

  @Override
  public void close() {
    probe.close();
    operator.close();
  }
}
