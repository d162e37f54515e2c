package dev.semel.host;

import dev.semel.host.disk.LogRecord.Marks;
import dev.semel.host.disk.LogRecord.Restored;
import dev.semel.host.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Moves the log's contents into the store, a round at a time, and frees the log behind them. Lives
 * on the control loop.
 *
 * <p>A round notes where the log ends. Then each group hands over its committed entries, and writes
 * whatever else it needs to the log again. Once the store has flushed and those copies are durable,
 * nothing before the noted position is needed, so no idle or stuck group pins the log.
 */
final class Checkpointer {
  private static final int TURNS = 5;

  private final Context context;
  private final Shards shards;
  private final Witness witness;
  private final Loop loop;
  private long releasedPosition;
  private long intervalNanos;
  private long dueNanos;
  private long begunNanos;
  private boolean running;

  Checkpointer(Context context, Shards shards, Witness witness, Loop loop) {
    this.context = context;
    this.shards = shards;
    this.witness = witness;
    this.loop = loop;
    releasedPosition = context.log.appended();
    // Nodes that boot together get out of step, so that most of a group always has time to spare.
    intervalNanos = context.settings.checkpointNanos() * (1 + context.self.node() % TURNS) / TURNS;
  }

  /** The log written since the last finished round began. Its entries are in memory too. */
  long backlogBytes() {
    return context.log.appended() - releasedPosition;
  }

  void tick(long now) {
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
    if (witness.restoredMillis() > 0) {
      context.append(List.of(new Restored(witness.restoredMillis())));
    }
    context.append(List.of(context.identity, new Marks(witness.marks())));
    List<CompletableFuture<Runnable>> cuts = new ArrayList<>();
    shards.forEach(shard -> cuts.add(shard.checkpoint()));
    CompletableFuture.allOf(cuts.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () ->
                context.writers.execute(
                    () -> {
                      context.ports.store().flush();
                      cuts.forEach(cut -> cut.join().run());
                      loop.execute(() -> release(position));
                    }));
  }

  private void release(long position) {
    context.log.release(position);
    releasedPosition = position;
    running = false;
  }
}
