package dev.semel.host.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.port.HostSettings;
import dev.semel.storage.Trickle;
import java.util.concurrent.Executor;

/**
 * Runs the work of checkpoints, at low priority until they fall behind, as on a machine with no
 * idle core or a node that is catching up. It then uses high priority, because the backlog delays
 * clients: a new primary must apply all the log that no checkpoint covers, and commands are refused
 * when there is too much of it. Either way, their bytes reach the disk as a {@link Trickle}.
 */
public final class CheckpointWriters implements Executor {
  /**
   * How long high priority lasts. It is a fixed time because high-priority rounds are always quick,
   * and so cannot show whether the cause has passed.
   */
  private static final long HIGH_PRIORITY_NANOS = SECONDS.toNanos(30);

  private final Executor lowPriority;
  private final Executor highPriority;
  private final Trickle trickle = new Trickle();
  private final HostSettings settings;
  private long highPriorityUntilNanos;
  private volatile boolean useHighPriority;

  public CheckpointWriters(Executor lowPriority, Executor highPriority, HostSettings settings) {
    this.lowPriority = lowPriority;
    this.highPriority = highPriority;
    this.settings = settings;
  }

  /**
   * On the control loop, at every tick.
   *
   * @param roundNanos how long the present round has been running
   * @param backlogBytes the log that no checkpoint covers yet
   * @param leads whether the node is primary of any group. If not, it has no clients to yield to.
   */
  public void review(long nowNanos, long roundNanos, long backlogBytes, boolean leads) {
    if (roundNanos > 2 * settings.checkpointNanos() || backlogBytes > settings.checkpointBytes()) {
      highPriorityUntilNanos = nowNanos + HIGH_PRIORITY_NANOS;
    }
    useHighPriority = !leads || nowNanos < highPriorityUntilNanos;
  }

  public Trickle trickle() {
    return trickle;
  }

  @Override
  public void execute(Runnable task) {
    (useHighPriority ? highPriority : lowPriority).execute(() -> trickle.run(task));
  }
}
