package dev.semel.host.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.ResendTimer;
import dev.semel.host.port.HostSettings;
import dev.semel.host.runtime.GroupTasks;
import dev.semel.host.runtime.StoreQueue;
import dev.semel.host.wire.SnapshotMessage;
import dev.semel.host.wire.SnapshotMessage.Chunk;
import dev.semel.host.wire.SnapshotMessage.GetChunk;
import dev.semel.host.wire.SnapshotMessage.Refused;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Member;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves one group's snapshots. */
public final class SnapshotSource {
  /**
   * A transfer that gets no request for this long is closed, because it pins files and entries. By
   * then a receiver that has the last chunk has installed it, and is getting entries from the
   * primary.
   */
  private static final long IDLE_NANOS = SECONDS.toNanos(10);

  /**
   * A transfer starts with chunks this many times smaller than the largest. They double while they
   * arrive before the receiver asks again, and halve otherwise, so a slow link carries small ones.
   */
  private static final int CHUNK_SIZE_RANGE = 16;

  /** The group whose snapshots these are. */
  public interface Owner {
    boolean serves(Member other);

    /** Whether the member is known to have the whole log, and so needs no snapshot. */
    boolean hasCaughtUp(Member other);

    /** The op that the store has durably reached; 0 without a replica. */
    long checkpointOp();
  }

  private final Owner group;
  private final GroupTasks executor;
  private final BiConsumer<Member, SnapshotMessage> sender;
  private final StateStore store;
  private final Function<Boolean, StoreQueue> queueByUrgency;
  private final HostSettings settings;
  private final Map<Member, Transfer> transfers = new LinkedHashMap<>();

  SnapshotSource(
      Owner group,
      GroupTasks executor,
      BiConsumer<Member, SnapshotMessage> sender,
      StateStore store,
      Function<Boolean, StoreQueue> queueByUrgency,
      HostSettings settings) {
    this.group = group;
    this.executor = executor;
    this.sender = sender;
    this.store = store;
    this.queueByUrgency = queueByUrgency;
    this.settings = settings;
  }

  public void onRequest(Member from, GetChunk request) {
    Transfer transfer = transfers.get(from);
    boolean known = transfer != null && transfer.id == request.transfer();
    boolean allowed = request.filesOnly() ? group.checkpointOp() > 0 : group.serves(from);
    if (!allowed || (!known && request.index() > 0)) {
      sender.accept(from, new Refused(request.transfer()));
      return;
    }
    if (transfer == null || !known) {
      if (transfer != null) {
        transfer.close();
      }
      transfer = new Transfer(from, request);
      transfers.put(from, transfer);
      transfer.read(0);
    }
    transfer.onRequest(request.index());
  }

  /**
   * The lowest op after which a receiver will need entries. Transfers from before {@code baseOp}
   * are ignored, because their entries have already left memory.
   */
  public long oldestOp(long baseOp) {
    return transfers.values().stream()
        .filter(transfer -> !transfer.first.filesOnly())
        .mapToLong(transfer -> transfer.op)
        .filter(op -> op >= baseOp)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public void tick() {
    if (!transfers.isEmpty()) {
      long idleSince = executor.nanos() - IDLE_NANOS;
      // A finished transfer must not keep its entries in memory, where other groups need the room.
      Predicate<Transfer> over = it -> it.askedNanos < idleSince || group.hasCaughtUp(it.receiver);
      transfers.values().stream().filter(over).forEach(Transfer::close);
      transfers.values().removeIf(over);
    }
  }

  /** One snapshot on its way to one receiver. It is read a chunk ahead of the requests. */
  private final class Transfer {
    final long id;
    private final Member receiver;
    private final GetChunk first;
    private final StoreQueue queue;

    /** Not 0 if the snapshot follows the group's writes; see {@link Chunk#opening}. */
    private final long opening;

    private final ResendTimer resends =
        new ResendTimer(SnapshotReceiver.RESEND_NANOS / 2, SnapshotIntake.MOST_PATIENCE_NANOS / 2);

    /** The op that the snapshot has reached; until it is open, a lower bound. */
    long op = group.checkpointOp();

    long askedNanos;
    private int askedIndex;
    private int chunkBytes = settings.snapshotChunkBytes() / CHUNK_SIZE_RANGE;

    /** Whether the last chunk was asked for again after it had been sent. */
    private boolean late;

    /** Belongs to the queue's tasks. */
    private StateStore.@Nullable Snapshot snapshot;

    /** Kept in case it is asked for again. */
    private @Nullable Chunk sent;

    private @Nullable Chunk ahead;
    private boolean closed;

    Transfer(Member receiver, GetChunk first) {
      this.receiver = receiver;
      id = first.transfer();
      this.first = first;
      queue = queueByUrgency.apply(first.urgent());
      opening = first.filesOnly() ? 0 : executor.random().nextLong() | 1;
    }

    void onRequest(int index) {
      if (index > askedIndex) {
        // The receiver may have paused since the chunk came, so go by its last repeat.
        resends.onAnswer(Math.min(executor.nanos(), askedNanos + SnapshotReceiver.RESEND_NANOS));
        askedIndex = index;
        int most = settings.snapshotChunkBytes();
        chunkBytes =
            Math.clamp(late ? chunkBytes / 2 : 2L * chunkBytes, most / CHUNK_SIZE_RANGE, most);
      }
      askedNanos = executor.nanos();
      late = sent != null && sent.index() == askedIndex;
      if (sent != null && late && resends.take(askedNanos)) {
        sender.accept(receiver, sent);
      }
      sendIfAsked();
    }

    void read(int index) {
      int maxBytes = chunkBytes;
      queue.add(() -> readChunk(index, maxBytes), () -> {});
    }

    void close() {
      closed = true;
      queue.add(
          () -> {
            if (snapshot != null) {
              snapshot.close();
            }
          },
          () -> {});
    }

    private void readChunk(int index, int maxBytes) {
      if (index == 0) {
        // A following snapshot keeps rows in place of the log, and in half as much memory.
        snapshot =
            opening == 0
                ? store.openSnapshot(executor.group(), first.inventory(), first.filesOnly())
                : store.followSnapshot(
                    executor.group(), first.inventory(), settings.spareBytes() / 2);
      }
      // The group may have left since it was asked. It refuses the receiver's next request.
      if (snapshot != null) {

        byte[] bytes = snapshot.next(maxBytes);
        Chunk chunk = new Chunk(id, index, snapshot.checkpoint(), bytes, opening);
        executor.execute(() -> onRead(chunk));
      }
    }

    private void onRead(Chunk chunk) {
      op = chunk.checkpoint().op();
      ahead = chunk;
      sendIfAsked();
    }

    private void sendIfAsked() {
      if (closed || ahead == null || ahead.index() != askedIndex) {
        return;
      }
      sent = ahead;
      ahead = null;
      resends.take(executor.nanos());
      sender.accept(receiver, sent);
      if (!sent.isLast()) {
        read(askedIndex + 1);
      }
    }
  }
}
