package dev.semel.host.checkpoint;

import dev.semel.host.disk.LogRecord.PeerPositions;
import dev.semel.host.disk.LogRecord.Restored;
import dev.semel.host.disk.RollbackDetector;
import dev.semel.host.loop.GroupLoops;
import dev.semel.host.port.Loop;
import dev.semel.host.runtime.HostContext;
import java.util.List;

/**
 * Moves the log's contents into the store, a round at a time, and frees the log behind them. Lives
 * on the control loop.
 *
 * <p>A round notes where the log ends. Then each group writes its committed entries to the store,
 * and appends whatever else it needs to the log again. Once the store has flushed and those copies
 * are durable, nothing before the noted position is needed, so no idle or stuck group pins the log.
 */
public final class Checkpointer {
  private static final int TURNS = 5;

  private final HostContext context;
  private final GroupLoops groupLoops;
  private final RollbackDetector rollbackDetector;
  private final Loop loop;
  private long releasedPosition;
  private long intervalNanos;
  private long dueNanos;
  private long begunNanos;
  private boolean running;

  public Checkpointer(
      HostContext context, GroupLoops groupLoops, RollbackDetector rollbackDetector, Loop loop) {
    this.context = context;
    this.groupLoops = groupLoops;
    this.rollbackDetector = rollbackDetector;
    this.loop = loop;
    releasedPosition = context.log.appended();
    // The first interval depends on the node's number, so that nodes that boot together do not
    // checkpoint together and slow a majority of each group at once.
    intervalNanos = context.settings.checkpointNanos() * (1 + context.self.node() % TURNS) / TURNS;
  }

  /** The log written since the last finished round began. Its entries are in memory too. */
  public long backlogBytes() {
    return context.log.appended() - releasedPosition;
  }

  public void tick(long now) {
    context.writers.review(now, running ? now - begunNanos : 0, backlogBytes());
    if (!running && (now >= dueNanos || backlogBytes() >= context.settings.checkpointBytes())) {
      running = true;
      begunNanos = now;
      dueNanos = now + intervalNanos;
      intervalNanos = context.settings.checkpointNanos();
      runRound(context.log.appended());
    }
  }

  private void runRound(long position) {
    // Written before the groups' copies, and so durable whenever those are.
    if (rollbackDetector.restoredMillis() > 0) {
      context.append(List.of(new Restored(rollbackDetector.restoredMillis())));
    }
    context.append(List.of(context.identity, new PeerPositions(rollbackDetector.positions())));
    groupLoops
        .checkpoint()
        .thenAccept(
            whenFlushed ->
                context.writers.execute(
                    () -> {
                      context.ports.store().flush();
                      whenFlushed.run();
                      loop.execute(() -> release(position));
                    }));
  }

  private void release(long position) {
    context.log.release(position);
    releasedPosition = position;
    running = false;
  }
}
