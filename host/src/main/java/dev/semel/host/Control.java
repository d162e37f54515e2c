package dev.semel.host;

import dev.semel.host.port.Loop;
import dev.semel.host.wire.Envelope;
import dev.semel.host.wire.Heartbeat;
import dev.semel.vsr.Cadence;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** The control loop: everything that a node does once, however many groups it holds. */
final class Control {
  private final Context context;
  private final Shards shards;
  private final Loop loop;
  private final RunClock clock;
  private final Neighbours neighbours;
  private final Vitals vitals;
  private final Balancer balancer;
  private final Stamina stamina = new Stamina();
  private final Agenda agenda = new Agenda();
  private final Checkpointer checkpointer;
  private final Cadence surveys = new Cadence(Shard.STATUS_NANOS);

  private List<GroupStatus> groups = List.of();

  Control(
      Context context, Shards shards, Witness witness, boolean founding, RandomGenerator random) {
    this.context = context;
    this.shards = shards;
    loop = context.life.bindLoop(context.ports.control());
    clock = new RunClock(context::nanoTime);
    neighbours = new Neighbours(context, witness, clock);
    vitals = new Vitals(context, clock, founding);
    balancer = new Balancer(random, this::isStrained);
    checkpointer = new Checkpointer(context, shards, witness, loop);
  }

  void start() {
    loop.execute(this::tick);
  }

  void onHeartbeat(Envelope envelope, Heartbeat heartbeat) {
    loop.execute(() -> neighbours.onHeartbeat(envelope, heartbeat));
  }

  void onDisconnected(int node) {
    loop.execute(
        () -> {
          neighbours.onDisconnected(node);
          publishOutlook();
        });
  }

  void onRestore(long wallMillis) {
    loop.execute(() -> neighbours.onRestore(wallMillis));
  }

  void handOverAll() {
    vitals.stop();
  }

  private void tick() {
    loop.schedule(Context.TICK_NANOS, this::tick);
    clock.tick();
    if (surveys.take(clock.nanos())) {
      groups = shards.status();
      neighbours.want(nodesSharingAGroup());
      balancer.noteArrivals(context.outlook);
    }
    vitals.tick(isStrained());
    if (shards.anyIsSwamped()) {
      vitals.onSwamped();
    }
    publishOutlook();
    neighbours.tick();
    checkpointer.tick(clock.nanos());
    steer(context.outlook);
  }

  private boolean isStrained() {
    return shards.commonLagNanos() > Stamina.STRAINED_NANOS;
  }

  private void steer(Outlook outlook) {
    long now = clock.nanos();
    if (!outlook.disksAreQuick()) {
      agenda.dropOptional();
    }
    if (agenda.isSettled(now)) {
      Outlook.Exit exit = outlook.exit();
      Balancer.Move move = balancer.look(now, groups, outlook, context.assignment);
      List<Balancer.Move> moves =
          exit == null ? List.of() : balancer.evacuate(groups, outlook, exit, context.assignment);
      agenda.plan(moves.isEmpty() && move != null ? List.of(move) : moves, now);
    }
    agenda.takeDue(now, vitals.readsAreStuck()).forEach(this::handOver);
  }

  private void handOver(Balancer.Move move) {
    shards.on(move.group(), group -> group.ifHeld(held -> held.handOver(move.to(), move.reason())));
  }

  private void publishOutlook() {
    context.outlook =
        vitals.judge(
            neighbours.up(),
            groups,
            checkpointer.backlogBytes(),
            stamina.judge(clock.nanos(), balancer.load(groups), shards.commonLagNanos()),
            agenda.heirs());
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
