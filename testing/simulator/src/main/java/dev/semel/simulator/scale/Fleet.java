package dev.semel.simulator.scale;

import static dev.semel.simulator.world.World.MILLI;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.host.status.GroupStatus;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.MapAuthority;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.Placement;
import dev.semel.simulator.check.CommittedLogs;
import dev.semel.simulator.check.OneMap;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.History;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with the default settings, in which each group keeps one counter. */
final class Fleet implements Application {
  final World world;
  final History history;
  final Cluster cluster;
  final CommittedLogs logs;
  final List<Integer> groups;

  /** For each group, the last count that a client was told. */
  private final long[] counts;

  private int commands;

  /** It has one node for each of the zones, and is not started yet. */
  Fleet(World world, List<String> zones, int groupCount, List<String> preferred) {
    this.world = world;
    history = new History(world);
    groups = IntStream.range(0, groupCount).boxed().toList();
    counts = new long[groupCount];
    List<NodeEntry> nodes =
        IntStream.range(0, zones.size())
            .mapToObj(at -> Cluster.entryOf(at + 1, zones.get(at)))
            .toList();
    Map<Integer, String> disks =
        nodes.stream().collect(Collectors.toMap(NodeEntry::id, it -> "%016x".formatted(it.id())));
    ClusterMap first =
        new ClusterMap(
            ClusterMap.FORMAT,
            "00000005ca1e",
            1,
            nodes,
            Placement.first(nodes, groupCount),
            disks,
            null,
            Set.of(),
            preferred,
            List.of());
    ClusterShape shape =
        new ClusterShape(
            nodes.size(),
            groupCount,
            2,
            0,
            MILLI / 4,
            MILLI,
            0,
            HostSettings.DEFAULTS,
            BlockStore.Settings.DEFAULT,
            Limits.DEFAULT,
            List.of());
    Catalogues catalogues = new Catalogues();
    cluster =
        new Cluster(
            world,
            history,
            shape,
            () ->
                new Engine(List.of(this, new MapAuthority()), Map.of(), List.of(), shape.limits()),
            new FakeServices(world, history, catalogues),
            first);
    logs = new CommittedLogs(world, history, catalogues, cluster.founders());
    history.add(logs);
    history.add(new OneMap(cluster));
  }

  void start() {
    cluster.machines().forEach(Machine::start);
    groups.forEach(this::count);
  }

  /** Adds one to a group's counter, and checks that every earlier addition counts once. */
  void count(int group) {
    long count = Long.parseLong(command(group, "count", 1));
    require(
        count == ++counts[group],
        "P1 an acknowledged command is kept",
        count + " in group " + group);
  }

  /** Repeats a command at whichever node leads its group, until it has the answer. */
  String command(int group, String name, long input) {
    GroupRequest request =
        new GroupRequest.Command(
            name(), "key", name, "" + commands++, ("" + input).getBytes(UTF_8), 0);
    List<String> answers = new ArrayList<>();
    Consumer<GroupReply> then =
        reply -> {
          if (reply instanceof GroupReply.Done done) {
            answers.add(new String(done.body(), UTF_8));
          }
        };
    for (int attempt = 0; answers.isEmpty(); attempt++) {
      require(attempt < 300, "progress with a connected majority", "group " + group);
      primary(group).ifPresent(it -> it.withHandler(host -> host.submit(group, request, then)));
      step(100 * MILLI, () -> !answers.isEmpty());
    }
    return answers.getFirst();
  }

  /** The node that has opened the group's highest view. */
  Optional<Machine> primary(int group) {
    return cluster.machines().stream()
        .filter(it -> viewAt(it, group) >= 0)
        .max(Comparator.comparingLong(it -> viewAt(it, group)));
  }

  private static long viewAt(Machine machine, int group) {
    return Cluster.statusOf(machine).stream()
        .filter(it -> it.group() == group && it.state() == GroupStatus.State.PRIMARY)
        .mapToLong(it -> requireNonNull(it.report()).view())
        .findAny()
        .orElse(-1);
  }

  long viewsStarted() {
    return groups.stream()
        .flatMap(group -> logs.entriesAfter(group, 0).stream())
        .filter(entry -> entry.kind() == Entry.Kind.VIEW_START)
        .count();
  }

  /** Parts these nodes from the rest, and returns what ends that. */
  Runnable cutOff(List<Integer> side) {
    return cluster
        .network()
        .add(Hazard.cut((from, to, _) -> side.contains(from) != side.contains(to)));
  }

  void run(long nanos) {
    step(nanos, () -> false);
  }

  void await(String rule, long nanos, BooleanSupplier condition) {
    for (long endNanos = world.now() + nanos; !condition.getAsBoolean(); run(20 * MILLI)) {
      require(world.now() < endNanos, rule, "not within " + nanos / MILLI + " ms");
    }
  }

  private void step(long nanos, BooleanSupplier isDone) {
    for (long endNanos = world.now() + nanos; world.now() < endNanos && !isDone.getAsBoolean(); ) {
      world.step();
      history.throwIfViolated();
    }
  }

  static void require(boolean holds, String rule, String detail) {
    if (!holds) {
      throw new Violation(rule, detail);
    }
  }

  @Override
  public String name() {
    return "counter";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "count",
        Long.class,
        Set.of(),
        (tx, step) -> {
          long count = tx.get("count", Long.class).orElse(0L) + step;
          tx.put("count", count);
          return count;
        });
    registry.command(
        "note",
        Long.class,
        Set.of(),
        (tx, seconds) -> {
          tx.put("note", seconds, Duration.ofSeconds(seconds));
          return true;
        });
    registry.command(
        "has-note", Long.class, Set.of(), (tx, _) -> tx.get("note", Long.class).isPresent());
    registry.command(
        "set-alarm",
        Long.class,
        Set.of(),
        (tx, millis) -> {
          tx.schedule("alarm", Duration.ofMillis(millis), "ring", tx.now().toEpochMilli() + millis);
          return true;
        });
    registry.command(
        "ring",
        Long.class,
        Set.of(),
        (tx, dueMillis) -> {
          tx.put("late", tx.now().toEpochMilli() - dueMillis);
          return true;
        });
    registry.command(
        "late-millis", Long.class, Set.of(), (tx, _) -> tx.get("late", Long.class).orElse(-1L));
  }
}
