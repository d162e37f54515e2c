package dev.semel.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.host.status.GroupStatus;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.simulator.check.CommittedLogs;
import dev.semel.simulator.check.StoredState;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.world.World;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.vsr.message.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A simulated cluster with no faults and no clients but those of a test's own script. */
final class ScriptedCluster {
  static final int LOOPS = 3;
  static final Duration BRIEF_LIFETIME = Duration.ofSeconds(20);

  private static final long TIMEOUT_NANOS = 60 * World.SECOND;

  /** Its commands store bytes that do not compress, for good or briefly, and count up. */
  private final class Ballast implements Application {
    private final Random random = new Random(1);

    @Override
    public String name() {
      return "ballast";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command(
          "store",
          Integer.class,
          Set.of(),
          (transaction, length) -> {
            transaction.put("bytes", noise(length));
            return length;
          });
      registry.command(
          "store-blank",
          Integer.class,
          Set.of(),
          (transaction, length) -> {
            transaction.put("bytes", new byte[length]);
            return length;
          });
      registry.command(
          "store-briefly",
          Integer.class,
          Set.of(),
          (transaction, length) -> {
            transaction.put("bytes", noise(length), BRIEF_LIFETIME);
            return length;
          });
      registry.command(
          "count",
          Integer.class,
          Set.of(),
          (transaction, step) -> {
            onCount.run();
            long count = transaction.get("count", Long.class).orElse(0L) + step;
            transaction.put("count", count);
            return count;
          });
    }

    private byte[] noise(int length) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      return bytes;
    }
  }

  final World world = new World(1, null);
  final Cluster cluster;
  final History history = new History(world);
  private final Catalogues catalogues = new Catalogues();
  final FakeServices services = new FakeServices(world, history, catalogues);

  /** How many hand-overs a node has made, and when that count was first seen. */
  private record HandOvers(long count, long seenNanos) {}

  private final Map<Integer, HandOvers> handOvers = new HashMap<>();

  private record Replica(int node, int group) {}

  /** When each replica last announced a higher view, which is how a primary hands over. */
  private final Map<Replica, Long> announcedNanos = new HashMap<>();

  /** Runs inside each handler that counts. */
  Runnable onCount = () -> {};

  private int commands;
  private boolean mayLose;

  ScriptedCluster(int nodes, int groups, HostSettings settings) {
    this(nodes, groups, settings, 0);
  }

  /** A row is not in memory with {@code missChance}. */
  ScriptedCluster(int nodes, int groups, HostSettings settings, double missChance) {
    this(nodes, groups, LOOPS, settings, missChance);
  }

  ScriptedCluster(int nodes, int groups, int loops, HostSettings settings, double missChance) {
    this(nodes, groups, loops, settings, missChance, List.of());
  }

  ScriptedCluster(
      int nodes,
      int groups,
      int loops,
      HostSettings settings,
      double missChance,
      List<Destination> destinations) {
    this(nodes, groups, loops, settings, missChance, destinations, BlockStore.Settings.DEFAULT);
  }

  ScriptedCluster(
      int nodes,
      int groups,
      int loops,
      HostSettings settings,
      double missChance,
      List<Destination> destinations,
      BlockStore.Settings store) {
    ClusterShape shape =
        new ClusterShape(
            nodes,
            groups,
            loops,
            0,
            World.MILLI,
            World.MILLI,
            missChance,
            settings,
            store,
            Limits.DEFAULT,
            List.of());
    cluster =
        new Cluster(
            world,
            history,
            shape,
            () ->
                new Engine(
                    List.of(
                        new Ballast(),
                        new Shop(catalogues),
                        new Dialler(catalogues),
                        new MapAuthority()),
                    Map.of(),
                    destinations,
                    Limits.DEFAULT),
            services);
    CommittedLogs logs = new CommittedLogs(world, history, new Catalogues(), cluster.founders());
    history.add(unlessLossIsAllowed(logs));
    history.add(unlessLossIsAllowed(new StoredState(logs)));
    history.add(
        event -> {
          if (event instanceof Event.MessageSent sent
              && sent.message() instanceof Message.HigherView) {
            announcedNanos.put(new Replica(sent.member().node(), sent.group()), world.now());
          }
        });
    cluster.machines().forEach(machine -> machine.startOnEarlierRelease(settings.featureLevel()));
    cluster.machines().forEach(Machine::start);
    run(3 * World.SECOND);
  }

  /** A snapshot may copy a whole file at once, so files are as much smaller as the reserve is. */
  static BlockStore.Settings storeFor(HostSettings host) {
    BlockStore.Settings usual = BlockStore.Settings.DEFAULT;
    long fileBytes = usual.fileBytes() * host.reserveBytes() / HostSettings.DEFAULTS.reserveBytes();
    return new BlockStore.Settings(
        (int) fileBytes, usual.keyMapBytes(), usual.bootCheckBytes(), usual.scrubPauseNanos());
  }

  /** For a script that goes beyond what is promised, after which there is no one true log. */
  ScriptedCluster allowingLoss() {
    mayLose = true;
    cluster.allowDivergence();
    return this;
  }

  private Checker unlessLossIsAllowed(Checker checker) {
    return event -> {
      if (!mayLose) {
        checker.observe(event);
      }
    };
  }

  /** Changes the cluster map, and returns once the operator has heard that it has changed. */
  void assign(List<List<Integer>> groups, Set<Integer> draining) {
    cluster.assign(groups, draining);
    await("the map changes", cluster::isAssignmentAccepted);
  }

  /** Adds one to the group's counter, and returns the new count. */
  long count(int group) {
    return count(group, "" + commands++);
  }

  long count(int group, String idempotencyKey) {
    GroupRequest command =
        new GroupRequest.Command(
            "ballast", "counter", "count", idempotencyKey, "1".getBytes(UTF_8), 0);
    GroupReply reply = ask(primary(group), group, command);
    requireDone(reply);
    return Long.parseLong(new String(((GroupReply.Done) reply).body(), UTF_8));
  }

  static Optional<GroupStatus> status(Machine machine, int group) {
    return Cluster.statusOf(machine).stream().filter(each -> each.group() == group).findAny();
  }

  /** The node that this one would forward a group's requests to. */
  static int forwardsTo(Machine machine, int group) {
    return requireNonNull(machine.process()).host().primary(group);
  }

  Machine primary(int group) {
    await("the group has a primary", () -> leader(group).isPresent());
    return leader(group).orElseThrow();
  }

  /** Whether the group has a primary, and five members that are up to date. */
  boolean isWhole(int group) {
    return isWhole(group, 5);
  }

  boolean isWhole(int group, int members) {
    return leader(group)
        .flatMap(machine -> status(machine, group))
        .filter(status -> status.healthyMembers().size() == members)
        .isPresent();
  }

  /** Commits a new record of this size. */
  void store(int group, int bytes) {
    commit(group, command("key " + commands, bytes));
  }

  /** Adds so much to the group's log, and nothing to its state but a receipt. */
  void overwrite(int group, int bytes) {
    overwrite(group, "one key", bytes);
  }

  void overwrite(int group, String key, int bytes) {
    commit(group, command(key, bytes));
  }

  private void commit(int group, GroupRequest command) {
    requireDone(askPrimary(group, command));
  }

  /** A status is a little old, so if its primary has just handed over, the successor is asked. */
  GroupReply askPrimary(int group, GroupRequest command) {
    Machine primary = primary(group);
    GroupReply reply = ask(primary, group, command);
    if (reply instanceof GroupReply.NotPrimary(int node)
        && node != GroupReply.NotPrimary.UNKNOWN
        && hasJustHandedOver(primary, group)) {
      reply = ask(cluster.machine(node), group, command);
    }
    return reply;
  }

  private boolean hasJustHandedOver(Machine machine, int group) {
    noteHandOvers();
    HandOvers last = handOvers.get(machine.node());
    Long announced = announcedNanos.get(new Replica(machine.node(), group));
    return last.count() > 0
        && announced != null
        && world.now() - Math.min(last.seenNanos(), announced) <= 2 * GroupStatus.PERIOD_NANOS;
  }

  private void noteHandOvers() {
    for (Machine machine : cluster.machines()) {
      if (!Cluster.statusOf(machine).isEmpty()) {
        long count = requireNonNull(machine.process()).host().status().handOvers();
        handOvers.merge(
            machine.node(),
            new HandOvers(count, world.now()),
            (before, now) -> before.count() == now.count() ? before : now);
      }
    }
  }

  private GroupRequest command(String key, int bytes) {
    byte[] body = ("" + bytes).getBytes(UTF_8);
    return new GroupRequest.Command("ballast", key, "store", "" + commands++, body, 0);
  }

  GroupReply ask(Machine machine, int group, GroupRequest command) {
    List<GroupReply> replies = new ArrayList<>();
    machine.withHandler(handler -> handler.submit(group, command, replies::add));
    await("a reply", () -> !replies.isEmpty());
    return replies.getFirst();
  }

  private static void requireDone(GroupReply reply) {
    if (!(reply instanceof GroupReply.Done)) {
      throw new AssertionError("the command got " + reply);
    }
  }

  void run(long nanos) {
    long endNanos = world.now() + nanos;
    await("time passes", () -> world.now() >= endNanos);
  }

  void await(String what, BooleanSupplier condition) {
    long deadlineNanos = world.now() + TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      if (world.now() > deadlineNanos) {
        throw new AssertionError("never happened: " + what);
      }
      for (long lookNanos = world.now() + 10 * World.MILLI; world.now() < lookNanos; ) {
        world.step();
        history.throwIfViolated();
      }
      noteHandOvers();
    }
  }

  private Optional<Machine> leader(int group) {
    return cluster.machines().stream()
        .filter(
            machine ->
                status(machine, group)
                    .filter(status -> status.state() == GroupStatus.State.PRIMARY)
                    .isPresent())
        .findAny();
  }
}
