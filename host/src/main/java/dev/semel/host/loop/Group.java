package dev.semel.host.loop;

import dev.semel.engine.Engine;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.disk.LogRecord.Left;
import dev.semel.host.disk.LogRecord.Trust;
import dev.semel.host.runtime.LogRetention;
import dev.semel.host.runtime.StoreQueue;
import dev.semel.host.snapshot.SnapshotReceiver;
import dev.semel.host.snapshot.SnapshotSource;
import dev.semel.host.snapshot.Snapshots;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.storage.StateStore;
import dev.semel.vsr.Replica;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.port.StoredReplica;
import dev.semel.vsr.recovery.RestorePoint;
import dev.semel.vsr.recovery.RestoreViews;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group on this node, whether or not the node holds a replica of it. A replica arrives by
 * snapshot, is checkpointed while it is held, and is dropped when it has left the group.
 */
public final class Group
    implements Resident.Work, HostedReplica.Owner, SnapshotSource.Owner, SnapshotReceiver.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(Group.class);

  /** Makes the replica that a group is to hold. */
  interface Replicas {
    HostedReplica open(
        HostedReplica.Owner owner,
        GroupExecutor executor,
        StoredReplica stored,
        Provenance provenance);
  }

  final GroupExecutor executor;
  final GroupDemand demand;
  private final int number;
  private final StoreQueue storeQueue;
  private final KnownCluster cluster;
  private final Replicas replicas;
  private final Snapshots snapshots;
  private final LogRetention retention;
  private final StateStore store;
  private final GroupCheckpoints checkpoints;
  private final long silenceNanos;
  private final SnapshotSource snapshotSource;

  private @Nullable HostedReplica held;
  private @Nullable SnapshotReceiver receiver;
  private @Nullable SnapshotReceiver unwanted;

  /**
   * The group's members when this node dropped its replica; null if it never did, or holds one
   * again.
   */
  private @Nullable Members leftTo;

  /**
   * The provenance that the next replica here starts with. While a replica is held, it has the
   * current one.
   */
  private Provenance provenance = Provenance.ORIGINAL;

  /** The first record of a replica whose snapshot is installed, until that record is durable. */
  private @Nullable Entered arriving;

  /** The store's copy is being dropped or replaced, so nothing else may begin on it. */
  private boolean replacingStore;

  /** An operator's decision that came while the store's copy was being replaced. */
  private @Nullable Runnable afterReplacement;

  /** The node of the primary that last sent a prepare while this node held no replica. */
  private int inviter;

  private long invitedUntilNanos;

  private volatile @Nullable GroupStatus status;

  Group(
      int number,
      GroupLoop firstLoop,
      RandomGenerator random,
      KnownCluster cluster,
      Replicas replicas,
      Snapshots snapshots,
      LogRetention retention,
      StateStore store,
      Engine engine,
      Executor writers,
      long silenceNanos) {
    this.cluster = cluster;
    this.replicas = replicas;
    this.snapshots = snapshots;
    this.retention = retention;
    this.store = store;
    this.silenceNanos = silenceNanos;
    this.number = number;
    executor = new GroupExecutor(number, this, firstLoop, random);
    demand = new GroupDemand(firstLoop.nanoTime());
    storeQueue = new StoreQueue(writers, executor);
    checkpoints =
        new GroupCheckpoints(number, executor, storeQueue, store, engine, cluster.carriedOverBytes);
    snapshotSource = snapshots.sourceFor(this, executor);
  }

  public void hold(StoredReplica stored) {
    held = replicas.open(this, executor, stored, provenance);
    executor.wake();
  }

  public void rememberProvenance(Provenance stored) {
    provenance = stored;
  }

  public void acceptCopy(RestorePoint point, long wallMillis) {
    if (held == null) {
      if (provenance.copy()) {
        forgetLeavingIf(left -> left.epoch() > point.epoch());
      }
      return;
    }
    Replica replica = held.replica;
    if (replica.provenance().divergence() == null
        && awaits(replica, point)
        && replica.members().contains(cluster.self)
        && replica.members().epoch() == point.epoch()) {
      LOG.warn("group {}: going on from a copy at op {}", number, point.lastEntry().op());
      held.restore(RestoreViews.after(point, wallMillis), wallMillis, point);
    }
  }

  public void resolveDivergence(int keptNode, RestorePoint point, long wallMillis) {
    // A snapshot that is on its way may be of the history that is given up.
    unwanted = receiver;
    boolean keeps = keptNode == cluster.self.node();
    if (replacingStore && (held == null || keeps)) {
      afterReplacement = () -> resolveDivergence(keptNode, point, wallMillis);
      return;
    }
    // Every member jumps from the kept log's epoch, whichever history it had.
    long restoreView = RestoreViews.after(point, wallMillis);
    Provenance restored =
        Provenance.ORIGINAL.restoredAt(
            restoreView, wallMillis, point.lastEntry(), point.commonEntry());
    if (held == null) {
      forgetLeavingIf(left -> left.epoch() > point.epoch());
      if (point.precedesItsEpoch()) {
        // The kept log's holder may have no vote, and the first view must still mark the restore.
        setProvenance(restored);
      }
      return;
    }
    Replica replica = held.replica;
    // A replica that has not heard of the loss may hold the other log too. One that is installing
    // a snapshot hears nothing, and may still follow the primary that has stopped.
    if (replica.provenance().divergence() == null && !replacingStore && !awaits(replica, point)) {
      return;
    }
    if (keeps) {
      LOG.warn("group {}: going on with this node's log, at op {}", number, replica.log().lastOp());
      held.restore(restoreView, wallMillis, point);
    } else {
      LOG.warn("group {}: dropping this node's replica for that of node {}", number, keptNode);
      // Record epoch 0 as the one left, so that this disk accepts a snapshot of the kept log
      // whatever its epoch.
      drop(new Members(0, replica.members().slots()), restored);
    }
  }

  /**
   * This disk may have left the group in the history that a restore gives up. It would then refuse
   * the restored log, and keep sending its members to an epoch that nobody holds.
   */
  private void forgetLeavingIf(Predicate<Members> givenUp) {
    if (leftTo != null && givenUp.test(leftTo)) {
      leftTo = new Members(0, leftTo.slots());
      executor.write(new Left(number, leftTo), _ -> {});
    }
  }

  /** Whether the replica has no primary, and has not been told to go on from this log already. */
  private static boolean awaits(Replica replica, RestorePoint point) {
    return replica.primary() == null
        && !(replica.provenance().restoreView() != 0
            && replica.provenance().restoredLog().equals(point.lastEntry()));
  }

  private void setProvenance(Provenance next) {
    provenance = next;
    executor.write(new Trust(number, next), _ -> {});
  }

  public void rememberLeaving(Members members) {
    leftTo = members;
  }

  public void ifHeld(Consumer<HostedReplica> action) {
    if (held != null) {
      action.accept(held);
    }
  }

  @Override
  public boolean serves(Member other) {
    return held != null && held.replica.serves(other);
  }

  @Override
  public boolean hasCaughtUp(Member other) {
    Primary primaryRole = held == null ? null : held.replica.primaryRole();
    return primaryRole != null && primaryRole.isCaughtUp(other);
  }

  @Override
  public long checkpointOp() {
    return held == null ? 0 : held.replica.log().checkpoint().op();
  }

  void submit(GroupRequest request, Consumer<GroupReply> then) {
    if (held != null) {
      held.submit(request, then);
    } else if (servingNode() != GroupReply.NotPrimary.UNKNOWN) {
      then.accept(new GroupReply.NotPrimary(servingNode()));
    } else {
      List<Integer> nodes = cluster.nodesOf(number);
      int node = nodes.get(executor.random.nextInt(nodes.size()));
      then.accept(
          new GroupReply.NotPrimary(
              node == cluster.self.node() ? GroupReply.NotPrimary.UNKNOWN : node));
    }
  }

  /** How long requests wait in this group's own queue. */
  long queueingNanos() {
    return held == null ? 0 : held.queueingNanos();
  }

  /**
   * The node to send clients to. Without a replica, it is the primary that is recruiting this node,
   * because clients ask the assigned nodes, and none of those may hold the group yet.
   */
  private int servingNode() {
    if (held != null) {
      return held.servingNode();
    }
    return executor.nanos() < invitedUntilNanos ? inviter : GroupReply.NotPrimary.UNKNOWN;
  }

  /** Whether this node holds a backup whose primary is {@code member}. */
  boolean follows(Member member) {
    return held != null && member.equals(held.replica.primary());
  }

  void onMessage(Member from, Message message) {
    if (held != null) {
      // The log must stay as it was when the snapshot that is being installed was found to fit it.
      if (!replacingStore) {
        held.onMessage(from, message);
      }
      return;
    }
    if (message instanceof Message.CommitPoint point) {
      forgetLeavingIf(left -> point.timeline().gaveUp(left.timeline(), left.epoch()));
    }
    if (message instanceof Message.RecoveryResponse
        || message instanceof Message.CommitPoint
        || message instanceof Message.Diverged) {
      return; // It is meant for the replica that was here.
    }
    if (leftTo != null && Members.epochOf(message.view()) < leftTo.epoch()) {
      executor.send(
          from,
          new Message.RecoveryResponse(leftTo.firstView(), 0, leftTo, true, provenance.copy()));
    } else {
      // The sender takes this disk for a member or a learner, so fetch its snapshot. It refuses if
      // that is no longer true.
      takeSnapshot(from, /* urgent= */ false);
      if (message instanceof Message.Prepare) {
        inviter = from.node();
        invitedUntilNanos = executor.nanos() + silenceNanos;
      }
    }
  }

  public void onSnapshotMessage(Member from, SnapshotMessage message) {
    if (message instanceof SnapshotMessage.GetChunk request) {
      snapshotSource.onRequest(from, request);
    } else if (receiver != null) {
      receiver.onAnswer(message);
    }
  }

  @Override
  public void takeSnapshot(Member source, boolean urgent) {
    if (receiver == null && !replacingStore) {
      receiver = snapshots.fetch(this, executor, source, urgent);
      if (receiver != null) {
        executor.wake();
      }
    }
  }

  @Override
  public boolean wants(Checkpoint checkpoint) {
    if (unwanted != null && unwanted.equals(receiver)) {
      return false;
    }
    if (held == null) {
      // A snapshot of an earlier epoch is unsafe, because this disk dropped the record of its votes
      // in those epochs along with its replica.
      return !replacingStore && (leftTo == null || checkpoint.members().epoch() >= leftTo.epoch());
    }
    return held.replica.canInstall(checkpoint);
  }

  @Override
  public void install(StateStore.Install install, Checkpoint checkpoint) {
    HostedReplica before = held;
    replacingStore = true;
    storeQueue.add(
        () -> install.commit(checkpoint),
        () -> {
          if (before != null) {
            // If the replica was dropped meanwhile, the store's copy is about to be.
            if (before.equals(held)) {
              endReplacement(() -> before.onSnapshotInstalled(checkpoint));
            }
            return;
          }
          StoredReplica stored = StoredReplica.of(checkpoint);
          leftTo = null;
          arriving = new Entered(number, stored.view(), checkpoint.op(), checkpoint.view());
          executor.write(
              arriving,
              _ -> {
                arriving = null;
                endReplacement(() -> hold(stored));
              });
        });
  }

  private void endReplacement(Runnable lastStep) {
    replacingStore = false;
    lastStep.run();
    Runnable waiting = afterReplacement;
    afterReplacement = null;
    if (waiting != null) {
      waiting.run();
    }
  }

  @Override
  public void leave(HostedReplica replica, Members members) {
    if (replacingStore
        || !replica.equals(held)
        || replica.replica.members().epoch() > members.epoch()) {
      // Not now. If the replica is still a non-voter later, it asks to leave again.
      return;
    }
    boolean copy = replica.replica.provenance().copy();
    drop(members, copy ? Provenance.ORIGINAL.asCopy() : Provenance.ORIGINAL);
  }

  private void drop(Members members, Provenance afterwards) {
    close();
    held = null;
    retention.release(number);
    leftTo = members;
    replacingStore = true;
    executor.write(
        new Left(number, members),
        _ -> storeQueue.add(() -> store.drop(number), () -> endReplacement(() -> {})));
    setProvenance(afterwards);
  }

  /**
   * Writes the committed entries to the store, and appends again whatever else this group needs
   * from the log. The result is to be run on the loop once both are durable.
   */
  CompletableFuture<Runnable> checkpoint() {
    HostedReplica replica = held;
    Provenance latest = replica == null ? provenance : replica.replica.provenance();
    if (!latest.equals(Provenance.ORIGINAL)) {
      setProvenance(latest);
    }
    if (replica == null) {
      if (leftTo != null) {
        executor.write(new Left(number, leftTo), _ -> {});
      } else if (arriving != null) {
        executor.write(arriving, _ -> {});
      }
      return CompletableFuture.completedFuture(() -> {});
    }
    return checkpoints.begin(
        replica.replica, replacingStore, reached -> onCheckpoint(replica, reached));
  }

  private void onCheckpoint(HostedReplica replica, Checkpoint reached) {
    if (replica.equals(held)) {
      replica.onCheckpoint(reached);
      long snapshotOp = snapshotSource.oldestOp(replica.replica.log().baseOp());
      retention.trim(number, replica.replica, snapshotOp, cluster.health());
    }
  }

  @Override
  public void tick() {
    if (held != null) {
      held.tick();
    }
    cluster.setPrimary(number, servingNode());
    if (receiver != null && !receiver.tick()) {

      receiver = null;
    }
    snapshotSource.tick();
  }

  @Override
  public Resident.Pace pace() {
    if (receiver != null) {
      return Resident.Pace.BUSY;
    }
    return held == null ? Resident.Pace.PASSIVE : held.pace();
  }

  @Override
  public void afterTask() {
    if (held != null) {
      held.afterWork();
    }
  }

  @Override
  public void seal() {
    ifHeld(HostedReplica::seal);
  }

  @Override
  public void report() {
    demand.measure(executor.loop().nanoTime(), servingNode() == cluster.self.node());
    boolean fetching = receiver != null || arriving != null;
    if (held != null) {
      status = held.status(fetching);
    } else {
      status = fetching ? GroupStatus.arriving(number) : null;
    }
  }

  /** From any thread: the last report, or null if this node neither holds nor fetches a replica. */
  @Nullable GroupStatus status() {
    return status;
  }

  void close() {
    ifHeld(HostedReplica::close);
  }
}
