package dev.semel.simulator.fault;

import dev.semel.host.GroupStatus;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.simulator.check.CommittedLogs;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Frames;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.History;
import dev.semel.simulator.service.Services;
import dev.semel.simulator.workload.Clients;
import dev.semel.simulator.world.Dice;
import dev.semel.simulator.world.World;
import dev.semel.vsr.Entry;
import dev.semel.vsr.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses faults and their moments. Each seed uses only some kinds, since a run with every kind
 * seldom gets far. Some faults come at random times, and some lie in wait for a delicate message.
 */
public final class Nemesis {
  private static final List<Predicate<Object>> DELICATE =
      List.of(
          message -> message instanceof Message.Announce,
          message -> message instanceof Message.DoViewChange,
          message -> message instanceof Message.Entries || message instanceof Message.Committed,
          message -> message instanceof SnapshotMessage.Chunk,
          message -> prepares(message, Entry.Kind.VIEW_START),
          message -> prepares(message, Entry.Kind.RECONFIGURATION),
          message -> prepares(message, Entry.Kind.DECISIONS));

  private final Stage stage;
  private final Dice dice;
  private final BadDisks badDisks;
  private final ServiceFaults serviceFaults;
  private final List<Fault> faults;
  private final List<Predicate<Object>> awaited;
  private final long meanGapNanos;
  private final long endNanos;

  /** How many faults lie in wait. */
  private int ambushes;

  public Nemesis(
      World world,
      History history,
      Cluster cluster,
      CommittedLogs logs,
      Services services,
      Clients clients) {
    dice = world.dice();
    endNanos = dice.millis(3_000, 10_000);
    meanGapNanos = dice.millis(120, 1_000);
    stage = new Stage(world, history, cluster, endNanos);
    BadDiskBudget budget = new BadDiskBudget(stage, logs);
    badDisks = new BadDisks(stage, budget);
    serviceFaults = new ServiceFaults(stage, services, clients);
    List<Fault> all =
        Stream.of(
                new NetworkFaults(stage).all(),
                new MachineFaults(stage).all(),
                serviceFaults.all(),
                badDisks.all(),
                List.of(
                    new Fault("restore every node", _ -> new Restore(stage, budget, logs).begin())),
                new Moves(stage, budget).all())
            .flatMap(List::stream)
            .toList();
    faults = new ArrayList<>(dice.shuffled(all).subList(0, (int) dice.scaled(3, all.size())));
    if (dice.chance(0.25)) {
      // Most mistakes with effects show only when two faults of services meet.
      faults.addAll(serviceFaults.all());
    }
    awaited = dice.shuffled(DELICATE).subList(0, dice.between(1, 3));
  }

  public void start() {
    stage.cluster.tap(this::onPart);
    if (dice.nextBoolean()) {
      serviceFaults.sour(endNanos);
    }
    continueLater();
  }

  /** Whether no more faults will begin, though some may still last. */
  public boolean hasStopped() {
    return stage.isOver();
  }

  /** Whether every fault has ended. */
  public boolean hasHealed() {
    return stage.isOver() && stage.isQuiet();
  }

  /** Begins the faults that never heal. The cluster must be whole. */
  public void besiege() {
    Machine primary = somePrimary();
    new Siege(stage).lay(primary == null ? chooseVictim() : primary);
  }

  private void continueLater() {
    stage.world.after(
        dice.nextLong(2 * meanGapNanos),
        () -> {
          if (dice.chance(0.35)) {
            ambushes++;
          } else {
            strike(chooseVictim());
          }
          if (!stage.isOver()) {
            continueLater();
          }
        });
  }

  private void onPart(Machine from, Machine to, Frames.Part part) {
    if (ambushes > 0 && isAwaited(part.message()) && dice.chance(0.3)) {
      ambushes--;
      Machine victim = dice.chance(0.6) ? from : to;
      stage.world.after(dice.chance(0.3) ? 0 : dice.millis(0.05, 30), () -> strike(victim));
    }
  }

  private boolean isAwaited(Object message) {
    return awaited.stream().anyMatch(kind -> kind.test(message));
  }

  private void strike(Machine victim) {
    if (!stage.isOver() && !badDisks.needsCalm()) {
      Fault fault = dice.pick(faults);
      stage.world.trace(() -> "FAULT " + fault.name() + ", at " + victim);
      fault.strike().accept(victim);
    }
  }

  private Machine chooseVictim() {
    Machine primary = dice.nextBoolean() ? somePrimary() : null;
    return primary == null ? dice.pick(stage.cluster.machines()) : primary;
  }

  private @Nullable Machine somePrimary() {
    return dice.shuffled(stage.cluster.machines()).stream()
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
