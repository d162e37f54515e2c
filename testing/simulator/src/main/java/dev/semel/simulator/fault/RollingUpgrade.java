package dev.semel.simulator.fault;

import dev.semel.format.FeatureLevel;
import dev.semel.simulator.cluster.Machine;
import java.util.function.BooleanSupplier;

/**
 * Starts the machines at an earlier release's feature level, and upgrades each at a time of its
 * own.
 */
final class RollingUpgrade {
  private final FaultContext context;
  private final BooleanSupplier needsCalm;
  private boolean begun;

  RollingUpgrade(FaultContext context, BooleanSupplier needsCalm) {
    this.context = context;
    this.needsCalm = needsCalm;
  }

  /** Must run before any machine starts. The upgrade begins by itself, if no fault begins it. */
  void prepare() {
    context.cluster.machines().forEach(it -> it.startOnEarlierRelease(FeatureLevel.LOWEST_WRITTEN));
    context.after(context.span(), this::begin);
  }

  void begin() {
    if (!begun) {
      begun = true;
      context.cluster.machines().forEach(this::upgradeLater);
    }
  }

  private void upgradeLater(Machine machine) {
    context.after(context.span(), () -> upgrade(machine));
  }

  private void upgrade(Machine machine) {
    if (machine.data().store().holdsNoGroup() && !context.isOver()) {
      upgradeLater(machine); // It goes last, so that an upgraded group may be moved to it first.
    } else if (machine.process() == null) {
      machine.upgrade();
    } else if (context.mayHarm(machine) && !needsCalm.getAsBoolean()) {
      machine.kill();
      machine.upgrade();
      context.after(context.prng.millis(1, 50), machine::start);
    } else {
      upgradeLater(machine);
    }
  }
}
