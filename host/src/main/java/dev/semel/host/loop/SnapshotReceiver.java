package dev.semel.host.loop;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.runtime.HostContext;
import dev.semel.host.runtime.StoreQueue;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.host.wire.SnapshotMessage.Chunk;
import dev.semel.host.wire.SnapshotMessage.GetChunk;
import dev.semel.host.wire.SnapshotMessage.Refused;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.ReplicaHost.Health;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls one snapshot into the store, beside the group's current rows. The source leaves out the
 * blocks that this store has already. The next chunk travels while the last ones are stored.
 */
final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

  private static final long RESEND_NANOS = MILLISECONDS.toNanos(500);
  private static final long GIVE_UP_NANOS = SECONDS.toNanos(4);

  /**
   * The wait after a failure, so that a source that keeps refusing is not asked in a tight loop.
   */
  private static final long REST_NANOS = MILLISECONDS.toNanos(100);

  private static final int MOST_UNSTORED_CHUNKS = 3;

  /** The group that the snapshot is for. */
  interface Owner {
    /** Whether a snapshot at this checkpoint would be both safe and of use. */
    boolean wants(Checkpoint checkpoint);

    void install(StateStore.Install install, Checkpoint checkpoint);

    void send(Member to, SnapshotMessage message);
  }

  private enum Step {
    /** The store is listing what it has. */
    PREPARING,
    /** Waiting, before the next request, for the rate limit or for the store to catch up. */
    PAUSING,
    ASKING,
    /** The last chunk has come. */
    FINISHING,
    OVER
  }

  final Member source;
  private final Owner group;
  private final GroupExecutor executor;
  private final HostContext context;
  private final boolean urgent;
  private final long transfer;
  private final StoreQueue queue;
  private final long begunNanos;

  /** Made by the queue's first task. */
  private StateStore.@Nullable Install install;

  /** The first chunk's checkpoint, which every other chunk must have too. */
  private @Nullable Checkpoint checkpoint;

  private Step step = Step.PREPARING;
  private int index;
  private int unstoredChunks;
  private long bytes;

  /** When the current chunk was first asked for. */
  private long askedNanos;

  /** When to ask next; once over, when to make way for the next attempt. */
  private long dueNanos;

  SnapshotReceiver(
      Owner group, GroupExecutor executor, HostContext context, Member source, boolean urgent) {
    this.group = group;
    this.urgent = urgent;
    this.source = source;
    this.executor = executor;
    this.context = context;
    transfer = executor.random.nextLong();
    queue = new StoreQueue(context.copiers(urgent), executor);
    begunNanos = now();
    dueNanos = begunNanos;
    queue.add(
        () -> install = context.ports.store().beginInstall(executor.group),
        () -> {
          step = Step.PAUSING;
          askIfDue();
        });
  }

  /**
   * Returns whether the transfer still needs its place in the node's limit on concurrent snapshots.
   */
  boolean tick() {
    if (step == Step.ASKING && now() - askedNanos > GIVE_UP_NANOS) {
      abort("no answer came");
    }
    askIfDue();
    return step != Step.OVER || now() < dueNanos;
  }

  void onAnswer(SnapshotMessage answer) {
    if (step != Step.ASKING) {
      return;
    }
    if (answer instanceof Refused refused && refused.transfer() == transfer) {
      abort("it was refused");
    } else if (answer instanceof Chunk chunk
        && chunk.transfer() == transfer
        && chunk.index() == index) {
      if (checkpoint != null && !checkpoint.equals(chunk.checkpoint())) {
        // A late copy of the first request has reached a source that had forgotten the transfer.
        abort("the source began again at another checkpoint");
      } else if (group.wants(chunk.checkpoint())) {
        take(chunk);
      } else {
        abort("it is of no use any more");
      }
    }
  }

  private void take(Chunk chunk) {
    step = chunk.isLast() ? Step.FINISHING : Step.PAUSING;
    checkpoint = chunk.checkpoint();
    index++;
    unstoredChunks++;
    bytes += chunk.bytes().length;
    boolean repair = lacksCopy(chunk.checkpoint().members());
    dueNanos = now() + context.snapshotIntake.pauseNanosAfter(chunk.bytes().length, repair);
    queue.add(() -> requireNonNull(install).add(chunk.bytes()), () -> onStored(chunk));
    askIfDue();
  }

  private boolean lacksCopy(Members members) {
    return members.slots().stream()
        .anyMatch(
            member ->
                member.node() == context.self.node()
                    || context.clusterHealth.healthOf(member) == Health.DOWN);
  }

  private void onStored(Chunk chunk) {
    unstoredChunks--;
    if (chunk.isLast()) {
      finish(chunk.checkpoint());
    } else {
      askIfDue();
    }
  }

  private void finish(Checkpoint reached) {
    if (!group.wants(reached)) {
      abort("it is of no use any more");
      return;
    }
    LOG.info(
        "group {}: took a snapshot of {} KB from node {} in {} ms",
        executor.group,
        bytes / 1000,
        source.node(),
        NANOSECONDS.toMillis(now() - begunNanos));
    group.install(requireNonNull(install), reached);
    step = Step.OVER;
    dueNanos = now();
  }

  private void abort(String reason) {
    step = Step.OVER;
    dueNanos = now() + REST_NANOS;
    if (index > 0) {
      LOG.info("group {}: gave up node {}'s snapshot: {}", executor.group, source.node(), reason);
    }
    queue.add(() -> requireNonNull(install).abort(), () -> {});
  }

  private void askIfDue() {
    if (now() < dueNanos) {
      return;
    }
    if (step == Step.PAUSING && unstoredChunks < MOST_UNSTORED_CHUNKS) {
      step = Step.ASKING;
      askedNanos = now();
    }
    if (step == Step.ASKING) {
      dueNanos = now() + RESEND_NANOS;
      byte[] inventory = index == 0 ? requireNonNull(install).inventory() : new byte[0];
      group.send(source, new GetChunk(transfer, index, urgent, inventory));
    }
  }

  private long now() {
    return executor.nanos();
  }
}
