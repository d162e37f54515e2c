package dev.semel.lab.load;

import dev.semel.lab.record.RestoreStep;
import org.jspecify.annotations.Nullable;

/** What a fault script may change while a load runs. The shoppers read it at every step. */
final class LoadControls {
  /** A multiple of the workload's rate, from a time on. */
  private record Pace(double multiple, long fromMicros, @Nullable Pace earlier) {}

  private volatile Pace pace = new Pace(1, 0, null);

  /** The measured time. It is only ever cut short. */
  volatile int durationSeconds;

  volatile RestoreStep restoreStep = RestoreStep.NONE;

  LoadControls(Workload workload) {
    durationSeconds = workload.duration;
  }

  synchronized void setPace(double multiple, long fromMicros) {
    pace = new Pace(multiple, fromMicros, pace);
  }

  double paceAt(long micros) {
    Pace then = pace;
    while (micros < then.fromMicros && then.earlier != null) {
      then = then.earlier;
    }
    return then.multiple;
  }
}
