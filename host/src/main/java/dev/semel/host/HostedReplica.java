package dev.semel.host;

import dev.semel.engine.Inheritance;
import dev.semel.engine.Primary;
import dev.semel.engine.port.GroupId;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Request;
import dev.semel.host.disk.LogRecord.Appended;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.disk.LogRecord.Trust;
import dev.semel.vsr.Cadence;
import dev.semel.vsr.Checkpoint;
import dev.semel.vsr.Divergence;
import dev.semel.vsr.Entry;
import dev.semel.vsr.Leadership;
import dev.semel.vsr.Member;
import dev.semel.vsr.Members;
import dev.semel.vsr.Message;
import dev.semel.vsr.Provenance;
import dev.semel.vsr.Replica;
import dev.semel.vsr.ReplicaHost;
import dev.semel.vsr.StoredReplica;
import dev.semel.vsr.Term;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica wired to its loop's log and network, and to an engine while it is primary. */
final class HostedReplica implements ReplicaHost {
  private static final Logger LOG = LoggerFactory.getLogger(HostedReplica.class);

  final Replica replica;
  private final Group group;
  private final Shard shard;
  private final Context context;
  private final LongConsumer whenDurable = this::onDurable;
  private final Cadence searches = new Cadence(TimeUnit.SECONDS.toNanos(3));
  private final Cadence stewarding = new Cadence(Shard.STATUS_NANOS);
  private final Understudy understudy;
  private final Lobby lobby;
  private final Respite respite;

  private @Nullable Primary engine;
  private boolean awaitingSeal;
  private boolean engineWantsFlush;
  private boolean shortOfRoom;

  /** Once the replica has left, events still on their way to it must write and send nothing. */
  private boolean closed;

  HostedReplica(Group group, StoredReplica stored, Provenance provenance) {
    this.group = group;
    shard = group.shard;
    context = shard.context;
    understudy =
        new Understudy(
            () ->
                new Inheritance(
                    context.ports.store().rows(group.number), new EnginePorts(group, this)),
            shard.clock);
    lobby = new Lobby(shard.clock);
    respite = new Respite(shard.clock, shard.random);
    replica =
        new Replica(
            context.self,
            stored,
            provenance,
            shard.random.nextLong(),
            context.settings.replica(),
            this);
  }

  void submit(Request request, Consumer<Reply> then) {
    if (lobby.isOpen() && context.self.equals(comingPrimary())) {
      lobby.add(request, then);
    } else if (engine != null) {
      engine.submit(request, then);
    } else {
      then.accept(new Reply.NotPrimary(servingNode()));
    }
  }

  /** The node that takes this group's requests, as far as this one knows. */
  int servingNode() {
    Member primary = lobby.isOpen() ? comingPrimary() : replica.primary();
    if (primary == null) {
      return Reply.NotPrimary.UNKNOWN;
    }
    // A primary that is cut off never hears of its successor, whom a forwarded request may find.
    boolean serving =
        primary.equals(context.self)
            ? (engine != null || lobby.isOpen()) && context.outlook.hasMajorityUp(replica.members())
            : healthOf(primary) != Health.DOWN;
    return serving ? primary.node() : Reply.NotPrimary.UNKNOWN;
  }

  /** Who leads this view, if it comes about. */
  private @Nullable Member comingPrimary() {
    Members members = replica.members();
    return context.outlook.hasMajorityUp(members) ? members.primaryOf(replica.view()) : null;
  }

  /** Unlike the replica, the engine may ask during a seal for the one after it. */
  void requestEngineFlush() {
    engineWantsFlush = true;
    requestFlush();
  }

  void seal() {
    engineWantsFlush = false;
    if (engine != null) {
      engine.flush();
    }
    awaitingSeal = false;
    if (engineWantsFlush) {
      requestFlush();
    }
    if (!closed) {
      replica.flush();
    }
  }

  void tick() {
    replica.tick();
    if (engine == null && context.outlook.isHeir(group.number, replica.primary())) {
      understudy.expect(replica.log());
    }
    understudy.tick(replica.log());
    if (!lobby.isOpen()) {
      lobby.release(this::submit);
    }
    if (searches.take(nowNanos())) {
      searchIfStranded();
    }
    Leadership leadership = replica.leadership();
    if (engine != null && leadership != null) {
      engine.tick();
      if (stewarding.take(nowNanos()) && leadership.isServing()) {
        shortOfRoom = context.outlook.lacksRoomFor(replica.members());
        steer(leadership, engine);
      }
    }
  }

  /** Hands the group over, if this replica still serves it and {@code to} is still fit to. */
  void handOver(Member to, String reason) {
    Leadership leadership = replica.leadership();
    if (engine != null
        && leadership != null
        && leadership.isServing()
        && replica.members().contains(to)
        && leadership.isCaughtUp(to)) {
      LOG.info("group {}: handing over to node {}: {}", group.number, to.node(), reason);
      context.handOvers.increment();
      lobby.open();
      engine.quiesce();
      leadership.handOverTo(to);
      seal();
    }
  }

  /** The store has flushed this checkpoint. */
  void onCheckpoint(Checkpoint checkpoint) {
    replica.onCheckpoint(checkpoint);
    if (engine != null) {
      engine.onCheckpoint(checkpoint.op());
    }
  }

  void close() {
    closed = true;
    understudy.dismiss();
    lobby.close();
    onTermEnd();
  }

  boolean isShortOfRoom() {
    return shortOfRoom;
  }

  GroupStatus status(boolean takingSnapshot) {
    return GroupStatus.of(
        group.number,
        replica,
        engine == null ? null : engine.report(),
        takingSnapshot,
        context.outlook);
  }

  @Override
  public long nowNanos() {
    return shard.clock.nanos();
  }

  @Override
  public Health healthOf(Member member) {
    return context.outlook.healthOf(member);
  }

  @Override
  public boolean isReplaced(Member member) {
    Outlook.Node node = context.outlook.up().get(member.node());
    return node != null && !node.member().equals(member);
  }

  @Override
  public void send(Member to, Message message) {
    shard.output.send(to, group.number, message);
  }

  @Override
  public long store(Entry entry, long commit) {
    return shard.output.write(new Appended(group.number, entry, commit), whenDurable);
  }

  @Override
  public long storeView(long view, long commit, long commitStamp) {
    return shard.output.write(new Entered(group.number, view, commit, commitStamp), whenDurable);
  }

  @Override
  public void storeProvenance(Provenance provenance) {
    shard.output.write(new Trust(group.number, provenance), whenDurable);
  }

  @Override
  public boolean hasRoom() {
    return context.outlook.hasRoom();
  }

  @Override
  public void requestFlush() {
    if (!awaitingSeal) {
      awaitingSeal = true;
      if (engine != null) {
        shard.sealSoon(this);
      } else {
        shard.loop.execute(this::seal); // A view's start has nothing to be batched with.
      }
    }
  }

  @Override
  public void onCommit(Entry entry) {
    context.ports.listener().onCommit(group.number, entry);
  }

  @Override
  public void onViewChange(long view, String reason) {
    context.viewChanges.increment();
    Member primary = replica.members().primaryOf(view);
    LOG.info(
        "group {}: changing view, for node {} to lead: {}", group.number, primary.node(), reason);
    lobby.open();
    if (primary.equals(context.self)) {
      understudy.expect(replica.log());
    }
  }

  @Override
  public void onTermStart(Term term) {
    engine =
        context.engine.lead(
            new GroupId(context.cluster, group.number, context.assignment.groups().size()),
            term,
            understudy.take(replica.log()),
            new EnginePorts(group, this));
    shortOfRoom = context.outlook.lacksRoomFor(replica.members());
    respite.afterPause(lobby.size());
    lobby.close();
    lobby.release(this::submit);
  }

  @Override
  public void onTermProgress() {
    if (engine != null) {
      engine.onProgress();
    }
  }

  @Override
  public void onTermEnd() {
    Primary ending = engine;
    engine = null;
    if (ending != null) {
      ending.close();
    }
    lobby.release(this::submit);
  }

  @Override
  public void onSnapshotNeeded(Member source, boolean urgent) {
    group.takeSnapshot(source, urgent);
  }

  @Override
  public void onRetired(Members members) {
    // Not at once: the replica is in the middle of a step, which may still write.
    shard.loop.execute(() -> group.leave(this, members));
  }

  @Override
  public void onDiverged(Divergence proof) {
    LOG.error(
        "group {}: stopping, because a commit was lost: by op {}, node {} has committed entries that"
            + " node {} has replaced; see `semel status`",
        group.number,
        proof.op(),
        proof.olderNode(),
        proof.newerNode());
    lobby.close();
    context.ports.listener().onDiverged(group.number, proof);
  }

  /** Every member that this replica knows of may be gone. Then only the assigned nodes can say. */
  private void searchIfStranded() {
    if (!context.outlook.upAmong(replica.members()).stream().allMatch(context.self::equals)) {
      return;
    }
    for (int assigned : context.assignment.groups().get(group.number)) {
      Outlook.Node node = context.outlook.up().get(assigned);
      if (node != null && assigned != context.self.node()) {
        send(node.member(), new Message.Probe(replica.view(), 0));
      }
    }
  }

  private void onDurable(long ticket) {
    if (!closed) {
      replica.onDurable(ticket);
    }
  }

  private void steer(Leadership leadership, Primary engine) {
    List<Integer> assigned = context.assignment.groups().get(group.number);
    Steward steward =
        new Steward(group.number, leadership, replica.members(), assigned, context.outlook);
    Steward.Swap swap = steward.nextSwap();
    if (swap == null) {
      respite.whileInPlace();
    } else if (leadership.isCaughtUp(swap.leaver())
        && !respite.isOver(engine.report().commands())) {
      return;
    }
    if (swap == null || !swap.newcomer().equals(leadership.newcomer())) {
      leadership.setNewcomer(swap == null ? null : swap.newcomer());
    } else if (steward.isReady(swap) && understudy.expect(replica.log())) {
      carryOut(swap, leadership);
    }
  }

  private void carryOut(Steward.Swap swap, Leadership leadership) {
    if (engine != null) {
      LOG.info("group {}: swapping {} in for {}", group.number, swap.newcomer(), swap.leaver());
      engine.quiesce();
      leadership.swap(swap.leaver(), swap.newcomer());
      lobby.open();
      seal();
    }
  }
}
