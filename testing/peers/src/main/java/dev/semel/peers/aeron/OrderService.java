package dev.semel.peers.aeron;

import dev.semel.peers.app.Results;
import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One member's copy of a shard. The leader hands results straight to the partitions in its own
 * process, which saves the trip through Aeron's egress.
 */
final class OrderService implements ClusteredService {
  private final List<Replication> groups;
  private final Map<Integer, Consumer<Results>> partitions = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> elected = new CompletableFuture<>();
  private final Compression compression = new Compression();

  OrderService(List<Replication> groups) {
    this.groups = groups;
  }

  /** Waits until this member leads, and from then on reports the group's results. */
  void lead(int group, Consumer<Results> onDurable) {
    elected.join();
    partitions.put(group, onDurable);
  }

  @Override
  public void onSessionMessage(
      ClientSession session,
      long time,
      DirectBuffer buffer,
      int offset,
      int length,
      Header header) {
    int group = Compression.groupOf(buffer, offset);
    Consumer<Results> partition = partitions.get(group);
    if (partition == null) {
      groups.get(group).follow(compression.unpack(buffer, offset, length));
    } else {
      partition.accept(groups.get(group).lead(() -> compression.unpack(buffer, offset, length)));
    }
  }

  @Override
  public void onRoleChange(Cluster.Role role) {
    if (role == Cluster.Role.LEADER) {
      elected.complete(null);
    } else if (elected.isDone()) {
      throw new IllegalStateException("the leader changed, and this peer has no fail-over");
    }
  }

  @Override
  public void onTakeSnapshot(ExclusivePublication snapshot) {
    throw new UnsupportedOperationException("this peer takes no snapshots");
  }

  @Override
  public void onStart(Cluster cluster, @Nullable Image snapshot) {}

  @Override
  public void onSessionOpen(ClientSession session, long time) {}

  @Override
  public void onSessionClose(ClientSession session, long time, CloseReason reason) {}

  @Override
  public void onTimerEvent(long correlationId, long time) {}

  @Override
  public void onTerminate(Cluster cluster) {}
}
