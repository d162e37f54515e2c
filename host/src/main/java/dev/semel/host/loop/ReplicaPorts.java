package dev.semel.host.loop;

import dev.semel.host.disk.LogRecord.Appended;
import dev.semel.host.disk.LogRecord.Entered;
import dev.semel.host.disk.LogRecord.Trust;
import dev.semel.host.port.Network;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.KnownCluster;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.port.ReplicaHost;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * What a group's replica sees of its node.
 *
 * @param whenDurable gets the ticket of each of the replica's writes
 */
record ReplicaPorts(
    GroupExecutor executor,
    KnownCluster cluster,
    StateStore store,
    Network network,
    LongSupplier logPosition,
    LongConsumer whenDurable)
    implements ReplicaHost {

  @Override
  public long nowNanos() {
    return executor.nanos();
  }

  @Override
  public long sharedNanos() {
    return executor.loopNanos();
  }

  @Override
  public long wallMillis() {
    return Math.max(1, cluster.clocks().ownMillis());
  }

  @Override
  public Health healthOf(Member member) {
    return cluster.health().healthOf(member);
  }

  @Override
  public boolean isCold(Member member) {
    ClusterHealth.Node node = cluster.health().of(member);
    return node != null && !node.nodeHealth().warm();
  }

  @Override
  public int rankOf(Member member) {
    return cluster.assignment().rankOf(member.node());
  }

  @Override
  public boolean isReplaced(Member member) {
    ClusterHealth.Node node = cluster.health().up().get(member.node());
    return node != null && !node.member().equals(member);
  }

  @Override
  public long silenceChanges() {
    return cluster.silenceChanges();
  }

  @Override
  public boolean wasSilentSince(Member member, long changes) {
    return cluster.wasSilentSince(member.node(), changes);
  }

  @Override
  public boolean hasClosedLate(Member member) {
    return cluster.hasClosedLate(member.node());
  }

  @Override
  public boolean isShortOfRoom(Member member) {
    ClusterHealth.Node node = cluster.health().of(member);
    return node != null && node.nodeHealth().shortOfRoom();
  }

  @Override
  public long nanosSincePulse(Member member) {
    return executor.loop().nanosSincePulse(member.node());
  }

  @Override
  public long queuedBytesFor(Member member) {
    return network.queuedBytes(member.node());
  }

  @Override
  public void send(Member to, Message message) {
    if (message instanceof Message.Sleep) {
      executor.loop().promisePulses(to);
    }
    executor.send(to, message);
  }

  @Override
  public long store(Entry entry, long commit) {
    cluster.backlog.add(executor.group, entry);
    return executor.write(new Appended(executor.group, entry, commit), whenDurable);
  }

  @Override
  public long storeView(long view, long commit, long commitView) {
    return executor.write(new Entered(executor.group, view, commit, commitView), whenDurable);
  }

  @Override
  public void storeProvenance(Provenance provenance) {
    executor.write(new Trust(executor.group, provenance), whenDurable);
  }

  @Override
  public boolean hasRoomFor(Members members, List<Entry> entries) {
    return cluster.health().hasRoomFor(members, entries, logPosition);
  }
}
