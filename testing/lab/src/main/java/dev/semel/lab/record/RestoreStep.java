package dev.semel.lab.record;

/** What a script asks of the shoppers around a restore, in this order. Stored by position. */
public enum RestoreStep {
  NONE,
  /** They remember each command that they send from now on. The restore may lose no earlier one. */
  REMEMBER,
  /** They send nothing new. The step is reached once every request has ended. */
  HOLD,
  /**
   * They read the customers of the commands that they remember, and send each command again. The
   * step is reached once all are answered, and the workload then goes on.
   */
  RETRY
}
