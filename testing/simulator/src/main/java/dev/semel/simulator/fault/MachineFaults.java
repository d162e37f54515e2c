package dev.semel.simulator.fault;

import dev.semel.host.Host;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Crashes, pauses, wrong clocks, slow processors, and slow or full drives. None harms data. */
record MachineFaults(FaultContext context) {
  List<Fault> all() {
    return List.of(
        new Fault("kill", victim -> stop(victim, Machine::kill)),
        new Fault("cut power", victim -> stop(victim, Machine::cutPower)),
        new Fault("cut power of some", victim -> cutPower(victim, context.prng.between(2, 4))),
        new Fault("cut power of all", this::cutPowerOfAll),
        new Fault("stop inside a disk call", this::trap),
        new Fault("pause", this::pause),
        new Fault("stand still", this::standStill),
        new Fault("slow processors", victim -> some(victim).forEach(this::slowProcessor)),
        new Fault("hand over and restart", this::rollingRestart),
        new Fault("jump the clock", this::jumpClock),
        new Fault("set clocks back", this::setClocksBack),
        new Fault("slow disks", victim -> some(victim).forEach(this::slowDisk)),
        new Fault("stall disks", victim -> some(victim).forEach(this::stallDisk)),
        new Fault("stall disks, then cut power", this::stallThenCutPower),
        new Fault("change sides in a power cut", this::changeSides),
        new Fault("fill disks", victim -> some(victim).forEach(this::fillDisk)),
        new Fault("fail some reads", victim -> some(victim).forEach(this::failReads)),
        new Fault("fail writes", this::failWrites));
  }

  private void stop(Machine victim, Consumer<Machine> how) {
    if (context.mayHarm(victim)) {
      how.accept(victim);
      context.after(
          context.prng.chance(0.4) ? context.prng.millis(1, 50) : context.span(), victim::start);
    }
  }

  private void cutPower(Machine victim, int count) {
    context.around(victim, count).forEach(machine -> stop(machine, Machine::cutPower));
  }

  private void cutPowerOfAll(Machine victim) {
    context.world.reached(Rare.POWER_CUT_OF_ALL);
    cutPower(victim, Integer.MAX_VALUE);
  }

  private void trap(Machine victim) {
    Consumer<Machine> how = context.prng.oneOf(Machine::kill, Machine::cutPower);
    victim.drive().setTrap((int) context.prng.scaled(1, 60), () -> stop(victim, how));
    context.after(context.span(), () -> victim.drive().setTrap(0, null));
  }

  private void pause(Machine victim) {
    NodeProcess process = victim.process();
    if (process != null && context.mayHarm(victim)) {
      long nanos = context.span();
      process.pause(nanos);
      context.after(nanos, () -> {});
    }
  }

  /** Virtual machines of one host stand still together. */
  private void standStill(Machine victim) {
    long millis = context.span() / World.MILLI;
    context
        .around(victim, context.prng.oneOf(1, 1, 2))
        .forEach(machine -> context.standStill(machine, millis));
  }

  private void slowProcessor(Machine victim) {
    NodeProcess process = victim.process();
    if (process != null) {
      long nanos = context.span();
      process.slowDown(context.prng.millis(0.3, 6), nanos);
      context.after(nanos, () -> {});
    }
  }

  void rollingRestart(Machine victim) {
    NodeProcess process = victim.process();
    if (process != null && context.mayHarm(victim)) {
      process.withHost(Host::handOverAll);
      context.after(context.prng.millis(20, 500), () -> stop(victim, Machine::kill));
    }
  }

  private void jumpClock(Machine victim) {
    long millis = context.prng.scaled(100, Duration.ofDays(30).toMillis());
    victim.setWallError(context.prng.nextBoolean() ? millis : -millis);
  }

  /** The clocks stay close enough to the others to pass for right. */
  private void setClocksBack(Machine victim) {
    for (Machine machine : context.around(victim, context.prng.between(1, 3))) {
      machine.setWallError(-context.prng.scaled(100, 4_000));
    }
  }

  private void slowDisk(Machine victim) {
    victim.drive().slowBy(context.prng.millis(20, 600));
    context.after(context.span(), () -> victim.drive().slowBy(0));
  }

  private void stallDisk(Machine victim) {
    long nanos = context.span();
    victim.drive().stall(nanos);
    context.after(nanos, () -> {});
  }

  /** A node that acknowledged something before syncing it loses that write in the power cut. */
  private void stallThenCutPower(Machine victim) {
    long nanos = context.span();
    for (Machine machine : some(victim)) {
      machine.drive().stall(nanos);
      context.after(nanos - 1, () -> stop(machine, Machine::cutPower));
    }
  }

  /**
   * Two nodes with stalled disks take part in a view change away from the victim. They then lose
   * power, and restart in a partition with the victim.
   */
  private void changeSides(Machine victim) {
    List<Machine> three = context.around(victim, 3);
    List<Machine> stalled = three.subList(1, 3).stream().filter(context::mayHarm).toList();
    long nanos = context.prng.millis(300, 1_000);
    context.split(List.of(victim), nanos);
    stalled.forEach(machine -> machine.drive().stall(nanos));
    context.after(
        nanos - 1,
        () -> {
          context.split(three, context.prng.millis(1_000, 3_000));
          stalled.forEach(machine -> stop(machine, Machine::cutPower));
        });
  }

  /** Leaves anything from a few bytes to a little more than the node's reserve. */
  private void fillDisk(Machine victim) {
    victim.drive().fill(context.prng.scaled(20, 2 * context.cluster.shape().host().reserveBytes()));
    context.after(context.span(), victim.drive()::makeRoom);
  }

  /** A node must neither halt at a read that fails once, nor give up its identity. */
  private void failReads(Machine victim) {
    victim.drive().setFlaky(true);
    context.after(context.span(), () -> victim.drive().setFlaky(false));
  }

  private void failWrites(Machine victim) {
    if (context.mayHarm(victim)) {
      victim.drive().setFailing(true);
      context.after(context.span(), () -> victim.drive().setFailing(false));
    }
  }

  private List<Machine> some(Machine victim) {
    int count = context.prng.oneOf(1, 1, 2, 3, 4, Integer.MAX_VALUE);
    return context.around(victim, count).stream().filter(context::mayHarm).toList();
  }
}
