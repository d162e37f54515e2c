package dev.semel.host;

import dev.semel.base.Interval;
import dev.semel.host.balance.Balancer;
import dev.semel.host.balance.CapacityEstimator;
import dev.semel.host.balance.TransferQueue;
import dev.semel.host.checkpoint.Checkpointer;
import dev.semel.host.disk.RollbackDetector;
import dev.semel.host.health.FailureDetector;
import dev.semel.host.health.HealthMonitor;
import dev.semel.host.loop.GroupLoops;
import dev.semel.host.port.Loop;
import dev.semel.host.runtime.HostContext;
import dev.semel.host.runtime.RunClock;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.Heartbeat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Runs the work that belongs to the whole node and not to one group: heartbeats, health, checkpoint
 * rounds and balancing.
 */
final class ControlLoop {
  private final HostContext context;
  private final GroupLoops groupLoops;
  private final Loop loop;
  private final RunClock clock;
  private final FailureDetector failureDetector;
  private final HealthMonitor healthMonitor;
  private final Balancer balancer;
  private final CapacityEstimator capacity = new CapacityEstimator();
  private final TransferQueue transfers = new TransferQueue();
  private final Checkpointer checkpointer;
  private final Interval heartbeats = new Interval(FailureDetector.HEARTBEAT_NANOS);
  private final Interval statusReads = new Interval(GroupStatus.PERIOD_NANOS);

  private List<GroupStatus> groups = List.of();

  ControlLoop(
      HostContext context,
      GroupLoops groupLoops,
      RollbackDetector rollbackDetector,
      boolean founding,
      RandomGenerator random) {
    this.context = context;
    this.groupLoops = groupLoops;
    loop = context.lifecycle.bindLoop(context.ports.control());
    clock = new RunClock(context::nanoTime);
    failureDetector = new FailureDetector(context, rollbackDetector, clock);
    healthMonitor = new HealthMonitor(context, clock, founding);
    balancer = new Balancer(random, this::isLagging);
    checkpointer = new Checkpointer(context, groupLoops, rollbackDetector, loop);
  }

  void start() {
    loop.execute(this::tick);
  }

  void onHeartbeat(Envelope envelope, Heartbeat heartbeat) {
    loop.execute(() -> failureDetector.onHeartbeat(envelope, heartbeat));
  }

  void onDisconnected(int node) {
    loop.execute(
        () -> {
          failureDetector.onDisconnected(node);
          publishHealth();
        });
  }

  void onRestore(long wallMillis) {
    loop.execute(() -> failureDetector.onRestore(wallMillis));
  }

  void handOverAll() {
    healthMonitor.stop();
  }

  private void tick() {
    loop.schedule(RunClock.TICK_NANOS, this::tick);
    clock.tick();
    if (statusReads.take(clock.nanos())) {
      groups = groupLoops.status();
      groupLoops.reviewPlacement();
      failureDetector.want(nodesSharingAGroup());
      balancer.noteArrivals(context.clusterHealth);
    }
    healthMonitor.tick(isLagging());
    if (groupLoops.anyIsOverloaded()) {
      healthMonitor.onOverloaded();
    }
    boolean heartbeatDue = heartbeats.take(clock.nanos());
    if (heartbeatDue
        || healthMonitor.readsAreStuck()
        || failureDetector.hasNewsSince(context.clusterHealth)) {
      publishHealth();
    }
    if (heartbeatDue) {
      failureDetector.sendHeartbeats();
    }
    checkpointer.tick(clock.nanos());
    steer(context.clusterHealth);
  }

  private boolean isLagging() {
    return groupLoops.commonLagNanos() > CapacityEstimator.LAGGING_NANOS;
  }

  private void steer(ClusterHealth clusterHealth) {
    long now = clock.nanos();
    if (!clusterHealth.disksAreQuick()) {
      transfers.dropOptional();
    }
    if (transfers.isSettled(now)) {
      ClusterHealth.Exit exit = clusterHealth.exit();
      Balancer.Move move = balancer.look(now, groups, clusterHealth, context.assignment);
      List<Balancer.Move> moves =
          exit == null
              ? List.of()
              : balancer.evacuate(groups, clusterHealth, exit, context.assignment);
      transfers.plan(moves.isEmpty() && move != null ? List.of(move) : moves, now);
    }
    boolean urgent = healthMonitor.readsAreStuck();
    transfers.takeDue(now, urgent).forEach(move -> handOver(move, urgent));
  }

  private void handOver(Balancer.Move move, boolean urgent) {
    groupLoops.on(
        move.group(),
        group -> group.ifHeld(held -> held.handOver(move.to(), move.reason(), urgent)));
  }

  private void publishHealth() {
    ClusterHealth before = context.clusterHealth;
    context.clusterHealth =
        healthMonitor.judge(
            failureDetector.up(),
            groups,
            checkpointer.backlogBytes(),
            capacity.judge(clock.nanos(), balancer.load(groups), groupLoops.commonLagNanos()),
            transfers.transferTargets());
    if (context.clusterHealth.hasLostAnyOf(before)
        || context
            .clusterHealth
            .transferTargets()
            .anyMatch(it -> it.node() == context.self.node())) {
      groupLoops.wakeAll();
    }
  }

  private Set<Integer> nodesSharingAGroup() {
    int self = context.self.node();
    Set<Integer> nodes = new TreeSet<>();
    List<List<Integer>> assigned = context.assignment.groups();
    assigned.stream().filter(group -> group.contains(self)).forEach(nodes::addAll);
    for (GroupStatus group : groups) {
      group.members().forEach(member -> nodes.add(member.node()));
      nodes.addAll(assigned.get(group.group()));
    }
    nodes.remove(self);
    return nodes;
  }
}
