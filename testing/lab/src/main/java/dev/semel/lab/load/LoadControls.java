package dev.semel.lab.load;

/** What a fault script may change while a load runs. The shoppers read it at every step. */
final class LoadControls {
  /** The rate, as a multiple of the workload's. */
  volatile double pace = 1;

  /** The measured time. It is only ever cut short. */
  volatile int durationSeconds;

  LoadControls(Workload workload) {
    durationSeconds = workload.duration;
  }
}
