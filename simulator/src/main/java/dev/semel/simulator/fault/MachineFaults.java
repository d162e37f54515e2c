package dev.semel.simulator.fault;

import dev.semel.host.Host;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.world.Rare;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Crashes, pauses, wrong clocks, and drives that are slow or full. None harms synced data. */
record MachineFaults(Stage stage) {
  List<Fault> all() {
    return List.of(
        new Fault("kill", victim -> stop(victim, Machine::kill)),
        new Fault("cut power", victim -> stop(victim, Machine::cutPower)),
        new Fault("cut power of some", victim -> cutPower(victim, stage.dice.between(2, 4))),
        new Fault("cut power of all", this::cutPowerOfAll),
        new Fault("stop inside a disk call", this::trap),
        new Fault("pause", this::pause),
        new Fault("hand over and restart", this::rollingRestart),
        new Fault("jump the clock", this::jumpClock),
        new Fault("slow disks", victim -> some(victim).forEach(this::slowDisk)),
        new Fault("stall disks", victim -> some(victim).forEach(this::stallDisk)),
        new Fault("stall disks, then cut power", this::stallThenCutPower),
        new Fault("change sides in a power cut", this::changeSides),
        new Fault("fill disks", victim -> some(victim).forEach(this::fillDisk)),
        new Fault("fail writes", this::failWrites));
  }

  private void stop(Machine victim, Consumer<Machine> how) {
    if (stage.mayHarm(victim)) {
      how.accept(victim);
      stage.after(stage.dice.chance(0.4) ? stage.dice.millis(1, 50) : stage.span(), victim::start);
    }
  }

  private void cutPower(Machine victim, int count) {
    stage.around(victim, count).forEach(machine -> stop(machine, Machine::cutPower));
  }

  private void cutPowerOfAll(Machine victim) {
    stage.world.reached(Rare.POWER_CUT_OF_ALL);
    cutPower(victim, Integer.MAX_VALUE);
  }

  private void trap(Machine victim) {
    Consumer<Machine> how = stage.dice.oneOf(Machine::kill, Machine::cutPower);
    victim.drive().setTrap((int) stage.dice.scaled(1, 60), () -> stop(victim, how));
    stage.after(stage.span(), () -> victim.drive().setTrap(0, null));
  }

  private void pause(Machine victim) {
    NodeProcess process = victim.process();
    if (process != null && stage.mayHarm(victim)) {
      long nanos = stage.span();
      process.pause(nanos);
      stage.after(nanos, () -> {});
    }
  }

  private void rollingRestart(Machine victim) {
    NodeProcess process = victim.process();
    if (process != null && stage.mayHarm(victim)) {
      process.withHost(Host::handOverAll);
      stage.after(stage.dice.millis(20, 500), () -> stop(victim, Machine::kill));
    }
  }

  private void jumpClock(Machine victim) {
    long millis = stage.dice.scaled(100, Duration.ofDays(30).toMillis());
    victim.setWallError(stage.dice.nextBoolean() ? millis : -millis);
  }

  private void slowDisk(Machine victim) {
    victim.drive().slowBy(stage.dice.millis(20, 600));
    stage.after(stage.span(), () -> victim.drive().slowBy(0));
  }

  private void stallDisk(Machine victim) {
    long nanos = stage.span();
    victim.drive().stall(nanos);
    stage.after(nanos, () -> {});
  }

  /** Whatever a node promises meanwhile without its disk, it forgets. */
  private void stallThenCutPower(Machine victim) {
    long nanos = stage.span();
    for (Machine machine : some(victim)) {
      machine.drive().stall(nanos);
      stage.after(nanos - 1, () -> stop(machine, Machine::cutPower));
    }
  }

  /** Two nodes help to replace the victim without their disks, forget it, and wake at its side. */
  private void changeSides(Machine victim) {
    List<Machine> three = stage.around(victim, 3);
    List<Machine> turncoats = three.subList(1, 3).stream().filter(stage::mayHarm).toList();
    long nanos = stage.dice.millis(300, 1_000);
    stage.split(List.of(victim), nanos);
    turncoats.forEach(machine -> machine.drive().stall(nanos));
    stage.after(
        nanos - 1,
        () -> {
          stage.split(three, stage.dice.millis(1_000, 3_000));
          turncoats.forEach(machine -> stop(machine, Machine::cutPower));
        });
  }

  private void fillDisk(Machine victim) {
    victim.drive().setNearlyFull(true);
    stage.after(stage.span(), () -> victim.drive().setNearlyFull(false));
  }

  private void failWrites(Machine victim) {
    if (stage.mayHarm(victim)) {
      victim.drive().setFailing(true);
      stage.after(stage.span(), () -> victim.drive().setFailing(false));
    }
  }

  private List<Machine> some(Machine victim) {
    int count = stage.dice.oneOf(1, 1, 2, 3, 4, Integer.MAX_VALUE);
    return stage.around(victim, count).stream().filter(stage::mayHarm).toList();
  }
}
