package dev.semel.host.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.port.HostSettings;
import java.util.concurrent.Executor;

/**
 * Runs the work of checkpoints. It yields to the event loops until checkpoints fall behind, as on a
 * machine with no idle core or a node that is catching up. From then on customers would wait for
 * it: a new primary folds all the log that no checkpoint covers, and too much of that stops
 * commands.
 */
public final class CheckpointWriters implements Executor {
  /** Hurried rounds are quick, so they cannot show that the cause has passed. */
  private static final long HURRY_NANOS = SECONDS.toNanos(30);

  private final Executor yielding;
  private final Executor hurried;
  private final HostSettings settings;
  private long hurryUntilNanos;
  private volatile boolean hurrying;

  CheckpointWriters(Executor yielding, Executor hurried, HostSettings settings) {
    this.yielding = yielding;
    this.hurried = hurried;
    this.settings = settings;
  }

  /**
   * On the control loop, at every tick.
   *
   * @param roundNanos how long the present round has been running
   * @param backlogBytes the log that no checkpoint covers yet
   */
  public void review(long nowNanos, long roundNanos, long backlogBytes) {
    if (roundNanos > 2 * settings.checkpointNanos()
        || backlogBytes > settings.checkpointBytes() * 5 / 2) {
      hurryUntilNanos = nowNanos + HURRY_NANOS;
    }
    hurrying = nowNanos < hurryUntilNanos;
  }

  @Override
  public void execute(Runnable task) {
    (hurrying ? hurried : yielding).execute(task);
  }
}
