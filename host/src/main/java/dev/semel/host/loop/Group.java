package dev.semel.host.loop;

import dev.semel.engine.Engine;
import dev.semel.engine.TurnBudget;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.disk.LogRecord.Left;
import dev.semel.host.disk.LogRecord.Trust;
import dev.semel.host.relay.GroupRelay;
import dev.semel.host.relay.OpenClaims;
import dev.semel.host.runtime.LogRetention;
import dev.semel.host.runtime.StoreQueue;
import dev.semel.host.snapshot.SnapshotReceiver;
import dev.semel.host.snapshot.SnapshotSource;
import dev.semel.host.snapshot.Snapshots;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.Parcel;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.storage.StateStore;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.port.StoredReplica;
import dev.semel.vsr.state.ReplicaTimeouts;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One group on this node, whether or not the node holds a replica of it. A replica arrives by
 * snapshot, is checkpointed while it is held, and is dropped when it has left the group.
 */
public final class Group
    implements Resident.Work,
        HostedReplica.Owner,
        GroupRelay.Owner,
        SnapshotSource.Owner,
        SnapshotReceiver.Owner {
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
  final VoteWatch votes = new VoteWatch();
  private final GroupRelay relay;
  private final OpenClaims claims;

  /** Gives a parcel to a group on this node. */
  private final ObjIntConsumer<Parcel> localPost;

  /** Moves a group that has just been taken over to a loop for primaries. */
  private final IntConsumer place;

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

  /** The last snapshot's op, and how many were installed in a row with no entry between them. */
  private long installedOp;

  private int installsInRow;

  /** Where the log ended when the present snapshot began to be fetched. */
  private long fetchedAtOp;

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

  /** The node of the primary that last sent a prepare while this node held no replica. */
  private int inviter;

  private long invitedUntilNanos;

  /** Until when the group stays awake for another member's snapshot. */
  private long copiedUntilNanos;

  private volatile @Nullable GroupStatus status;

  /** Null unless the group is led here, and has to do with an archive. */
  volatile ArchiveStatus.@Nullable Report archiveReport;

  Group(
      int number,
      GroupLoop firstLoop,
      RandomGenerator random,
      KnownCluster cluster,
      Replicas replicas,
      Snapshots snapshots,
      ObjIntConsumer<Parcel> localPost,
      IntConsumer place,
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
    this.localPost = localPost;
    this.place = place;
    relay = new GroupRelay(executor, cluster, this);
    claims = new OpenClaims(executor, cluster.groupCount(), relay);
    demand = new GroupDemand(firstLoop.nanoTime());
    storeQueue = new StoreQueue(writers, executor);
    checkpoints =
        new GroupCheckpoints(number, executor, storeQueue, store, engine, cluster.backlog);
    snapshotSource = snapshots.sourceFor(this, executor);
  }

  public void hold(StoredReplica stored) {
    held = replicas.open(this, executor, stored, provenance);
    executor.wake();
  }

  public void rememberProvenance(Provenance stored) {
    provenance = stored;
  }

  private void setProvenance(Provenance next) {
    provenance = next;
    executor.write(new Trust(number, next), _ -> {});
  }

  public void rememberLeaving(Members members) {
    leftTo = members;
  }

  @Override
  public OpenClaims claims() {
    return claims;
  }

  @Override
  public GroupRelay relay() {
    return relay;
  }

  @Override
  public void post(int node, int group, Parcel parcel) {
    if (node == cluster.self.node()) {
      localPost.accept(parcel, group);
    } else {
      executor.post(node, group, parcel);
    }
  }

  @Override
  public void onParcel(int fromGroup, Parcel.Content content) {
    switch (content) {
      case Parcel.Claim claim -> submit(claim.claim(), reply -> answer(fromGroup, claim, reply));
      case Parcel.ClaimAnswer answer -> claims.onAnswer(answer);
      case Parcel.Retired _ -> {}
      case Parcel.Mail(byte[] batch) -> ifHeld(replica -> replica.receive(fromGroup, batch));
    }
  }

  /** A refusal is not passed on, since the claim will be sent again anyway. */
  private void answer(int fromGroup, Parcel.Claim claim, GroupReply reply) {
    if (reply instanceof GroupReply.OfClaim claimed) {
      relay.send(fromGroup, new Parcel.ClaimAnswer(claim.nonce(), claimed), false);
    }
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

  @Override
  public void onLead() {
    demand.onLead(executor.loop().nanoTime());
    demand.announceTo(executor.loop());
    place.accept(number);
  }

  /** Takes a request that came from outside the host. */
  void offer(GroupRequest request, Consumer<GroupReply> then) {
    if (!(request instanceof GroupRequest.Operation) && cluster.leadsHere(number)) {
      demand.onOffered();
    }
    submit(request, then);
  }

  private void submit(GroupRequest request, Consumer<GroupReply> then) {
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

  @Override
  public long behindNanos() {
    return held == null ? 0 : held.behindNanos();
  }

  /**
   * The node to send clients to. Without a replica, it is the primary that is recruiting this node,
   * because clients ask the assigned nodes, and none of those may hold the group yet.
   */
  @Override
  public int servingNode() {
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
        executor.wake();
        inviter = from.node();
        invitedUntilNanos = executor.nanos() + silenceNanos;
      }
    }
  }

  public void onSnapshotMessage(Member from, SnapshotMessage message) {
    if (message instanceof SnapshotMessage.GetChunk request) {
      executor.wake();
      copiedUntilNanos = executor.nanos() + ReplicaTimeouts.SILENCE_NANOS;
      snapshotSource.onRequest(from, request);
    } else if (receiver != null) {
      receiver.onAnswer(message);
    }
  }

  @Override
  public void takeSnapshot(Member source, boolean urgent) {
    if (receiver == null && !replacingStore) {
      if (held == null || held.replica.log().lastOp() != installedOp) {
        installsInRow = 0;
      }
      fetchedAtOp = held == null ? 0 : held.replica.log().lastOp();
      receiver = snapshots.fetch(this, executor, source, urgent);
      if (receiver != null) {
        executor.wake();
      }
    }
  }

  @Override
  public boolean wants(Checkpoint checkpoint) {

    if (held == null) {
      // A snapshot of an earlier epoch is unsafe, because this disk dropped the record of its votes
      // in those epochs along with its replica.
      return !replacingStore && (leftTo == null || checkpoint.members().epoch() >= leftTo.epoch());
    }
    // A log that grows is being served. The advice was then an old one, which had queued with the
    // entries while the last snapshot overtook them.
    return held.replica.log().lastOp() <= fetchedAtOp && held.replica.canInstall(checkpoint);
  }

  @Override
  public int outrunSnapshots() {
    return installsInRow;
  }

  @Override
  public void install(StateStore.Install install, Checkpoint checkpoint) {
    HostedReplica before = held;
    installedOp = checkpoint.op();
    installsInRow++;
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

    close();
    held = null;
    executor.wake();
    retention.release(number);
    leftTo = members;
    replacingStore = true;
    executor.write(
        new Left(number, members),
        _ -> storeQueue.add(() -> store.drop(number), () -> endReplacement(() -> {})));
    setProvenance(copy ? Provenance.ORIGINAL.asCopy() : Provenance.ORIGINAL);
  }

  /**
   * Writes the committed entries to the store, and appends again whatever else this group needs
   * from the log. It calls back once the store has the first, and the second is durable.
   */
  void checkpoint(Runnable whenDone) {
    Runnable covered = cluster.backlog.cover(number);
    CompletableFuture<Runnable> written = beginCheckpoint();
    executor.afterWrites(
        _ ->
            written.thenAccept(
                onStored -> {
                  onStored.run();
                  covered.run();
                  whenDone.run();
                }));
  }

  private CompletableFuture<Runnable> beginCheckpoint() {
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
        replica.replica,
        replacingStore
            ? 0
            : replica.archive.checkpointLimit(retention.mostCarriedBytes(cluster.health())),
        (reached, hasReaders) -> onCheckpoint(replica, reached, hasReaders));
  }

  private void onCheckpoint(HostedReplica replica, Checkpoint reached, boolean hasReaders) {
    if (replica.equals(held)) {
      long feedOp = hasReaders ? checkpointOp() : LogRetention.NO_READERS;
      replica.archive.onCheckpoint(reached.op());
      replica.onCheckpoint(reached);
      long snapshotOp = snapshotSource.oldestOp(replica.replica.log().baseOp());
      retention.trim(
          number,
          replica.replica,
          snapshotOp,
          replica.archive.neededOp(),
          feedOp,
          cluster.health());
    }
  }

  @Override
  public void tick() {
    if (held != null) {
      votes.majority = held.replica.members().majority();
      held.tick();
    }
    cluster.setPrimary(number, servingNode());
    if (receiver != null && !receiver.tick()) {

      receiver = null;
    }
    snapshotSource.tick();
    claims.tick();
  }

  @Override
  public Resident.Pace pace() {
    if (receiver != null) {
      return Resident.Pace.BUSY;
    }
    return held == null ? Resident.Pace.PASSIVE : held.pace();
  }

  @Override
  public long sleepNanos() {
    if (executor.nanos() < Math.max(invitedUntilNanos, copiedUntilNanos) || replacingStore) {
      return 0;
    }
    return held == null ? Long.MAX_VALUE : held.sleep.nanos();
  }

  /** Moves the group to a loop, unless it sleeps on the pulses that its present one reads. */
  void moveTo(GroupLoop target) {
    if (held == null || !held.replica.followsSleepingPrimary()) {
      ifHeld(replica -> replica.sleep.beforeMove());
      executor.moveTo(target);
    }
  }

  @Override
  public void afterTask() {
    if (held != null) {
      held.afterWork();
    }
  }

  @Override
  public void makeCalls() {
    ifHeld(HostedReplica::makeCalls);
  }

  @Override
  public boolean runOutcomes(long nanos) {
    return held != null && held.runOutcomes(nanos);
  }

  @Override
  public void seal(TurnBudget budget) {
    if (held != null) {
      int refused = budget.refused();
      long waitNanos = budget.totalWaitNanos();
      held.seal(budget);
      if (votes.majority == 1) {
        executor.loop().nudgeWhenDurable();
      }
      demand.onLeftOver(budget.refused() - refused, budget.totalWaitNanos() - waitNanos);
    }
  }

  @Override
  public void report() {
    demand.measure(executor.loop().nanoTime(), servingNode() == cluster.self.node(), behindNanos());
    archiveReport = held == null ? null : held.archiveReport();
    boolean fetching = receiver != null || arriving != null;
    if (held != null) {
      status = held.status(fetching);
    } else {
      status = fetching ? GroupStatus.arriving(number) : null;
    }
  }

  /** See {@link LoggedAttachment#readUngatedOp}. It is 0 if one of these nodes leads the group. */
  void readUngatedOp(Set<Integer> heard, LongConsumer then) {
    if (held == null || heard.contains(servingNode())) {
      then.accept(0);
    } else {
      held.readUngatedOp(then);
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
