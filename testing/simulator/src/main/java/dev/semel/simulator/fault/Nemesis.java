package dev.semel.simulator.fault;

import dev.semel.host.status.GroupStatus;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.simulator.check.CommittedLogs;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.FrameInspector;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.History;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.workload.Clients;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.message.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses faults and their moments. Each seed uses only some kinds, since a run with every kind
 * seldom gets far. Some faults come at random times, and some are triggered by a message of a view
 * change, a snapshot or a commit.
 */
public final class Nemesis {
  private static final List<Predicate<Object>> TRIGGERS =
      List.of(
          message -> message instanceof Message.Announce,
          message -> message instanceof Message.DoViewChange,
          message -> message instanceof Message.Entries || message instanceof Message.Committed,
          message -> message instanceof SnapshotMessage.Chunk,
          message -> prepares(message, Entry.Kind.VIEW_START),
          message -> prepares(message, Entry.Kind.RECONFIGURATION),
          message -> prepares(message, Entry.Kind.DECISIONS));

  private final FaultContext context;
  private final Prng prng;

  private final BadDisks badDisks;
  private final ServiceFaults serviceFaults;
  private final List<Fault> faults;
  private final List<Predicate<Object>> awaited;
  private final long meanGapNanos;
  private final long endNanos;

  /** How many faults are waiting for a trigger message. */
  private int armedFaults;

  public Nemesis(
      World world,
      History history,
      Cluster cluster,
      CommittedLogs logs,
      FakeServices services,
      Clients clients) {

    prng = world.prng();
    endNanos = prng.millis(3_000, 10_000);
    meanGapNanos = prng.millis(120, 1_000);
    context = new FaultContext(world, history, cluster, endNanos);
    BadDiskBudget budget = new BadDiskBudget(context, logs);
    badDisks = new BadDisks(context, budget);

    CopiedFolders copiedFolders = new CopiedFolders(context, budget);
    history.add(copiedFolders);
    serviceFaults = new ServiceFaults(context, services, clients);
    RollingUpgrade upgrade = new RollingUpgrade(context, badDisks::needsCalm);
    Fault upgradeAll = new Fault("upgrade every node", _ -> upgrade.begin());
    Fault stick = new StuckHandlers(context, clients).fault();
    List<Fault> all =
        Stream.of(
                new NetworkFaults(context).all(),
                new MachineFaults(context).all(),
                serviceFaults.all(),
                badDisks.all(),
                List.of(
                    upgradeAll,
                    new Fault(
                        "read from a deposed primary",
                        new ReadFromDeposed(context, clients)::begin),
                    stick,
                    new Fault("lose view starts", _ -> LoseViewStarts.begin(context, clients))),
                copiedFolders.all(),
                new Moves(context, budget).all())
            .flatMap(List::stream)
            .toList();
    faults = new ArrayList<>(prng.shuffled(all).subList(0, (int) prng.scaled(3, all.size())));
    if (prng.chance(0.25)) {
      // Most mistakes with effects show only when two faults of services meet.
      faults.addAll(serviceFaults.all());
    }
    if (faults.contains(upgradeAll)) {
      upgrade.prepare();
    }
    if (prng.chance(0.1)) {
      // A bar is tried only if another fault changes the primary before it is lifted.
      faults.addAll(Collections.nCopies(faults.size() / 3, stick));
    }
    awaited = prng.shuffled(TRIGGERS).subList(0, prng.between(1, 3));
  }

  public void start() {
    context.cluster.tap(this::onPart);
    if (prng.nextBoolean()) {
      serviceFaults.degradeAllCalls(endNanos);
    }
    continueLater();
  }

  /** Whether no more faults will begin, though some may still last. */
  public boolean hasStopped() {
    return context.isOver();
  }

  /** Whether every fault has ended. */
  public boolean hasHealed() {
    return context.isOver() && context.isQuiet();
  }

  /** Begins the faults that never heal, and returns their nodes. The cluster must be whole. */
  public Set<Integer> beginPermanentFaults() {
    Machine primary = somePrimary();
    return new PermanentFaults(context).begin(primary == null ? chooseVictim() : primary);
  }

  private void continueLater() {
    context.world.after(
        prng.nextLong(2 * meanGapNanos),
        () -> {
          if (prng.chance(0.35)) {
            armedFaults++;
          } else {
            strike(chooseVictim());
          }
          if (!context.isOver()) {
            continueLater();
          }
        });
  }

  private void onPart(Machine from, Machine to, FrameInspector.Part part) {
    if (armedFaults > 0 && isAwaited(part.message()) && prng.chance(0.3)) {
      armedFaults--;
      Machine victim = prng.chance(0.6) ? from : to;
      context.world.after(prng.chance(0.3) ? 0 : prng.millis(0.05, 30), () -> strike(victim));
    }
  }

  private boolean isAwaited(Object message) {
    return awaited.stream().anyMatch(kind -> kind.test(message));
  }

  private void strike(Machine victim) {
    if (!context.isOver() && !badDisks.needsCalm()) {
      Fault fault = prng.pick(faults);
      context.world.trace(() -> "FAULT " + fault.name() + ", at " + victim);
      fault.strike().accept(victim);
    }
  }

  private Machine chooseVictim() {
    Machine primary = prng.nextBoolean() ? somePrimary() : null;
    return primary == null ? prng.pick(context.cluster.machines()) : primary;
  }

  private @Nullable Machine somePrimary() {
    return prng.shuffled(context.cluster.machines()).stream()
        .filter(
            machine ->
                Cluster.statusOf(machine).stream()
                    .anyMatch(group -> group.state() == GroupStatus.State.PRIMARY))
        .findFirst()
        .orElse(null);
  }

  private static boolean prepares(Object message, Entry.Kind kind) {
    return message instanceof Message.Prepare prepare
        && prepare.entries().stream().anyMatch(entry -> entry.kind() == kind);
  }
}
