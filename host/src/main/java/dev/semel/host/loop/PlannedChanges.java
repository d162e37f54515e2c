package dev.semel.host.loop;

import dev.semel.engine.GroupEngine;
import dev.semel.host.membership.ReconfigurationCooldown;
import dev.semel.host.membership.ReconfigurationPlanner;
import dev.semel.host.membership.ReconfigurationPlanner.Reconfiguration;
import dev.semel.host.status.ClusterHealth.Exit;
import dev.semel.host.status.KnownCluster;
import dev.semel.primary.port.Urgency;
import dev.semel.vsr.Replica;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a primary's view on purpose: to hand its group over, or to change its members. */
final class PlannedChanges {
  private static final Logger LOG = LoggerFactory.getLogger(PlannedChanges.class);

  final ReconfigurationCooldown cooldown;
  private final Replica replica;
  private final Supplier<@Nullable GroupEngine> running;
  private final GroupExecutor executor;
  private final KnownCluster cluster;
  private final Prewarmer prewarmer;
  private final Runnable onChange;
  private final CallDrain callDrain = new CallDrain();

  /** Tries again the hand-over that waits for {@link #callDrain}, if there is one. */
  private @Nullable Runnable waitingHandOver;

  /**
   * Planned ends of the view, which the next seal considers afresh. They wait for that because the
   * engine first runs handlers, which it may do only at the end of a turn.
   */
  private final List<Runnable> endings = new ArrayList<>();

  private boolean isEnding;

  /** The view and the news at which the group was last found to be in place. */
  private long inPlaceView = -1;

  private long inPlaceNews;

  /**
   * @param running the replica's engine, while it leads
   * @param onChange called when a change begins
   */
  PlannedChanges(
      Replica replica,
      Supplier<@Nullable GroupEngine> running,
      GroupExecutor executor,
      KnownCluster cluster,
      Prewarmer prewarmer,
      Runnable onChange) {
    this.replica = replica;
    this.running = running;
    this.executor = executor;
    this.cluster = cluster;
    this.prewarmer = prewarmer;
    this.onChange = onChange;
    cooldown = new ReconfigurationCooldown(executor::nanos, executor.random);
  }

  void beforeSeal() {
    isEnding = true;
    endings.forEach(Runnable::run);
    endings.clear();
    isEnding = false;
  }

  boolean needsTicks() {
    return waitingHandOver != null;
  }

  void tick() {
    if (waitingHandOver != null) {
      waitingHandOver.run();
    }
  }

  /** See {@link HostedReplica#handOver}. */
  void handOver(Member to, String reason, boolean urgent) {
    executor.wake();
    waitingHandOver = null;
    GroupEngine engine = running.get();
    Primary primaryRole = replica.primaryRole();
    if (engine == null
        || primaryRole == null
        || !primaryRole.isServing()
        || !replica.members().contains(to)
        || !primaryRole.isCaughtUp(to)) {
      return;
    }
    if (!urgent && !haveCallsEnded(engine)) {
      // After a rest the balancer decides afresh.
      waitingHandOver = isResting() ? null : () -> handOver(to, reason, false);
    } else if (tryQuiesce(engine, () -> handOver(to, reason, urgent))) {
      LOG.info("group {}: handing over to node {}: {}", executor.group, to.node(), reason);
      cluster.handOvers.increment();
      onChange.run();
      primaryRole.handOverTo(to);
    }
  }

  /** Takes the next step toward the members that the map assigns. Returns true if there is none. */
  boolean steer() {
    GroupEngine engine = running.get();
    Primary primaryRole = replica.primaryRole();
    if (engine == null || primaryRole == null || !primaryRole.isServing()) {
      return false;
    }
    long news = cluster.news.get();
    if (replica.view() == inPlaceView && news == inPlaceNews) {
      cooldown.whileInPlace();
      return true;
    }
    ReconfigurationPlanner planner =
        new ReconfigurationPlanner(
            executor.group, primaryRole, replica.members(), cluster.assignment(), cluster.health());
    int level = engine.offerFeatureLevel(planner.supportedFeatureLevel());
    Reconfiguration change = planner.nextReconfiguration(level);
    if (change == null) {
      inPlaceView = level == Integer.MAX_VALUE ? -1 : replica.view();
      inPlaceNews = news;
      cooldown.whileInPlace();
    } else if (planner.isOptional(change) && !cooldown.isOver(engine.report().commands())) {
      return false;
    }
    if (change == null || !change.learner().equals(primaryRole.learner())) {
      primaryRole.setLearner(change == null ? null : change.learner());
    } else if (planner.isReady(change)
        && prewarmer.expect(replica.log())
        && haveCallsEnded(engine)
        && tryQuiesce(engine, this::steer)) {
      reconfigure(primaryRole, change);
      onChange.run();
    }
    return change == null;
  }

  private void reconfigure(Primary primaryRole, Reconfiguration change) {
    Member leaver = change.leaver();
    if (leaver == null) {
      LOG.info("group {}: adding {}", executor.group, change.learner());
      primaryRole.addMember(change.learner());
    } else {
      LOG.info("group {}: swapping {} in for {}", executor.group, change.learner(), leaver);
      primaryRole.replaceMember(leaver, change.learner());
    }
  }

  private boolean haveCallsEnded(GroupEngine engine) {
    return !isResting()
        && callDrain.isOver(
            engine.finishCalls(), engine.unloggedAnswers(), canWait(), executor.nanos());
  }

  private boolean isResting() {
    return canWait() && callDrain.isResting(executor.nanos());
  }

  /** Whether this node can go on serving the group for as long as its calls take. */
  private boolean canWait() {
    Exit exit = cluster.health().exit();
    return exit == null || exit == Exit.DRAINED;
  }

  /** Stops the engine if a seal is under way. Otherwise the next seal runs {@code again}. */
  private boolean tryQuiesce(GroupEngine engine, Runnable again) {
    if (isEnding) {
      engine.quiesce();
    } else {
      endings.add(again);
      executor.requestSeal(Urgency.PROMPT);
    }
    return isEnding;
  }
}
