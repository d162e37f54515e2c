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

  /**
   * The writers may write this many times the backlog in the time of a round. The backlog of even
   * rounds is half a round's log, and the store takes about 0.7 of that. If it takes more, the
   * backlog grows until the rate is enough.
   */
  private static final double BACKLOGS_A_ROUND = 1.5;

  /** Work that no backlog stands for, such as cleaning a file, may always go this fast. */
  private static final long LEAST_BYTES_PER_SECOND = 8 << 20;

  /** A disk of 125 MB/s takes 2 ms for this. */
  private static final long BYTES_PER_SYNC = 256 << 10;

  /** Both limits rise by this factor, between twice the usual backlog and the one that refuses. */
  private static final double MOST_URGENCY = 16;

  private final Executor lowPriority;
  private final Executor highPriority;
  private final Trickle trickle;
  private final HostSettings settings;
  private long highPriorityUntilNanos;
  private volatile boolean useHighPriority;

  public CheckpointWriters(Executor lowPriority, Executor highPriority, Trickle trickle, HostSettings settings) {
    this.lowPriority = lowPriority;
    this.highPriority = highPriority;
    this.trickle = trickle;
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
    if (roundNanos > 2 * settings.checkpointNanos()
        || backlogBytes > settings.checkpointBytes() * 5 / 2) {
      highPriorityUntilNanos = nowNanos + HIGH_PRIORITY_NANOS;
    }
    useHighPriority = !leads || nowNanos < highPriorityUntilNanos;
  }

  /**
   * Sets how fast they write, at every tick.
   *
   * @param unstoredBytes what they have yet to write
   * @param backlogBytes as for {@link #review}
   */
  public void pace(long unstoredBytes, long backlogBytes) {
    double excess = (double) backlogBytes / settings.checkpointBytes() - 2;
    double urgency = Math.pow(MOST_URGENCY, Math.clamp(excess, 0, 1));
    double perSecond =
        BACKLOGS_A_ROUND * unstoredBytes * SECONDS.toNanos(1) / settings.checkpointNanos();
    trickle.limit(
        (long) (urgency * Math.max(perSecond, LEAST_BYTES_PER_SECOND)),
        (long) (urgency * BYTES_PER_SYNC));
  }

  /** In place of {@link #pace}, while something waits for them. */
  public void hurry() {
    trickle.lift();
  }

  @Override
  public void execute(Runnable task) {
    (useHighPriority ? highPriority : lowPriority).execute(() -> trickle.run(task));
  }
}
