package dev.semel.host.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.runtime.StoreQueue;
import dev.semel.host.snapshot.SnapshotIntake.Purpose;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.host.wire.SnapshotMessage.Chunk;
import dev.semel.host.wire.SnapshotMessage.GetChunk;
import dev.semel.host.wire.SnapshotMessage.Refused;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.port.ReplicaHost.Health;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls one snapshot into the store, beside the group's current rows. It first takes the sealed
 * files that it lacks from a near member, the <i>helper</i>, and then the rest from the source. So
 * the source, which is usually the primary, keeps its log for the receiver only briefly, however
 * large the group is. The next chunks travel while the last ones are stored.
 */
public final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

  /** A request is small. It is the source that decides whether to send the chunk again. */
  static final long RESEND_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The wait after a failure, so that a source that keeps refusing is not asked in a tight loop.
   */
  private static final long REST_NANOS = MILLISECONDS.toNanos(100);

  private static final int MOST_UNSTORED_CHUNKS = 3;

  /** The group that the snapshot is for. */
  public interface Owner {
    /** Whether a snapshot at this checkpoint would be both safe and of use. */
    boolean wants(Checkpoint checkpoint);

    /** How many snapshots in a row have come too late for the log that follows them. */
    int outrunSnapshots();

    void install(StateStore.Install install, Checkpoint checkpoint);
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

  private final Member source;
  private final Owner group;
  private final GroupTasks executor;
  private final BiConsumer<Member, SnapshotMessage> sender;
  private final StateStore store;
  private final SnapshotIntake intake;
  private final KnownCluster cluster;
  private final boolean urgent;
  private final StoreQueue queue;
  private final long begunNanos;

  /** The member that is being asked for files; null once it is the source's turn. */
  private @Nullable Member helper;

  private long transfer;

  /** Made by a task of the queue, for each of the two members. */
  private StateStore.@Nullable Install install;

  /** The last chunk, which the next one must continue. */
  private @Nullable Chunk previous;

  private Step step = Step.PREPARING;
  private int index;
  private Purpose purpose = Purpose.MOVE;
  private int unstoredChunks;
  private long bytes;
  private long helperBytes;

  /** When the current chunk was first asked for. */
  private long askedNanos;

  /** When to ask next; once over, when to make way for the next attempt. */
  private long dueNanos;

  SnapshotReceiver(
      Owner group,
      GroupTasks executor,
      BiConsumer<Member, SnapshotMessage> sender,
      StateStore store,
      StoreQueue queue,
      SnapshotIntake intake,
      KnownCluster cluster,
      Member source,
      boolean urgent) {
    this.group = group;
    this.urgent = urgent;
    this.source = source;
    this.executor = executor;
    this.sender = sender;
    this.store = store;
    this.queue = queue;
    this.intake = intake;
    this.cluster = cluster;

    begunNanos = now();
    helper = chooseHelper();
    begin();
  }

  /** Returns false once the transfer is over, and has given up its place in the node's intake. */
  public boolean tick() {
    if (step == Step.ASKING && now() - askedNanos > intake.patienceNanos(isAskedUp())) {
      intake.onChunkAwaited(isAskedUp() ? now() - askedNanos : 0);
      abort("no answer came");
    } else if ((step == Step.ASKING || step == Step.PAUSING) && !hasRoom()) {
      abort("this node's disk is full");
    }
    askIfDue();
    boolean over = step == Step.OVER && now() >= dueNanos;
    if (over) {
      intake.end(source);
    }
    return !over;
  }

  public void onAnswer(SnapshotMessage answer) {
    if (step != Step.ASKING && step != Step.PAUSING) {
      return;
    }
    if (answer instanceof Refused refused && refused.transfer() == transfer) {
      abort("it was refused");
    } else if (answer instanceof Chunk chunk
        && chunk.transfer() == transfer
        && chunk.index() == index) {
      if (previous != null && !chunk.continues(previous)) {
        // A late copy of the first request has reached a source that had forgotten the transfer.
        abort("the source began again");
      } else if (helper != null || group.wants(chunk.checkpoint())) {
        take(chunk);
      } else {
        abort("it is of no use any more");
      }
    }
  }

  private @Nullable Member chooseHelper() {
    List<Integer> nodes = cluster.nodesOf(executor.group());
    ClusterHealth health = cluster.health();
    List<Member> members =
        nodes.stream()
            .filter(node -> node != cluster.self.node() && node != source.node())
            .map(health.up()::get)
            .filter(Objects::nonNull)
            .map(ClusterHealth.Node::member)
            .filter(member -> health.healthOf(member) == Health.HEALTHY)
            .toList();
    return HelperChoice.among(members, source, cluster::roundTripNanos, executor.random());
  }

  private void begin() {
    step = Step.PREPARING;
    transfer = executor.random().nextLong();
    previous = null;
    index = 0;
    queue.add(
        () -> install = store.beginInstall(executor.group()),
        () -> {
          step = Step.PAUSING;
          dueNanos = now();
          askIfDue();
        });
  }

  /** The store keeps whatever files the helper has given, and offers them to the source. */
  private void turnToSource() {
    helper = null;
    helperBytes = bytes;
    queue.add(() -> requireNonNull(install).abort(), () -> {});
    begin();
  }

  private void take(Chunk chunk) {
    if (step == Step.ASKING) {
      intake.onChunkAwaited(now() - askedNanos);
    }
    step = chunk.isLast() ? Step.FINISHING : Step.PAUSING;
    previous = chunk;
    index++;
    unstoredChunks++;
    bytes += chunk.bytes().length;
    purpose = purposeAmong(chunk.checkpoint().members());
    // The pace spares the network, but a snapshot that the group's writes outrun only wastes it.
    double pacedBytes = Math.scalb((double) chunk.bytes().length, -group.outrunSnapshots());
    dueNanos = now() + intake.pauseNanosAfter((int) pacedBytes, purpose);
    queue.add(() -> requireNonNull(install).add(chunk.bytes()), () -> onStored(chunk));
    askIfDue();
  }

  private Purpose purposeAmong(Members members) {
    if (urgent || members.slots().stream().anyMatch(it -> it.node() == cluster.self.node())) {
      return Purpose.CATCH_UP;
    }
    return members.slots().stream().anyMatch(it -> cluster.health().healthOf(it) == Health.DOWN)
        ? Purpose.HEAL
        : Purpose.MOVE;
  }

  private void onStored(Chunk chunk) {
    unstoredChunks--;
    if (chunk.isLast() && helper != null) {
      turnToSource();
    } else if (chunk.isLast()) {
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
        "group {}: took a snapshot of {} KB from node {} in {} ms, with {} KB of files from another",
        executor.group(),
        (bytes - helperBytes) / 1000,
        source.node(),
        NANOSECONDS.toMillis(now() - begunNanos),
        helperBytes / 1000);
    group.install(requireNonNull(install), reached);
    step = Step.OVER;
    dueNanos = now();
  }

  private void abort(String reason) {
    if (helper != null) {
      turnToSource();
      return;
    }
    step = Step.OVER;
    dueNanos = now() + REST_NANOS;
    if (index > 0) {
      LOG.info("group {}: gave up node {}'s snapshot: {}", executor.group(), source.node(), reason);
    }
    queue.add(() -> requireNonNull(install).abort(), () -> {});
  }

  private void askIfDue() {
    if (now() < dueNanos) {
      return;
    }
    if (step == Step.PAUSING && unstoredChunks < MOST_UNSTORED_CHUNKS && hasRoom()) {
      step = Step.ASKING;
      askedNanos = now();
    }
    if (step == Step.ASKING) {
      dueNanos = now() + RESEND_NANOS;
      byte[] inventory = index == 0 ? requireNonNull(install).inventory() : new byte[0];
      // A move has a low rate, which a window would spend in bursts.
      int window = purpose == Purpose.MOVE ? 1 : intake.windowChunks();
      GetChunk request = new GetChunk(transfer, index, window, urgent, helper != null, inventory);
      sender.accept(asked(), request);
    }
  }

  private Member asked() {
    return helper == null ? source : helper;
  }

  private boolean isAskedUp() {
    return cluster.health().healthOf(asked()) != Health.DOWN;
  }

  private boolean hasRoom() {
    return cluster.health().room().allowsSnapshot();
  }

  private long now() {
    return executor.nanos();
  }
}
