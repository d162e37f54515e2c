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
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Serves one group's snapshots. */
public final class SnapshotSource {
  /**
   * A transfer that gets no request for this long is closed, because it pins files and entries. By
   * then a receiver that has the last chunk has installed it, and is getting entries from the
   * primary.
   */
  private static final long IDLE_NANOS = SECONDS.toNanos(10);

  /** A transfer's least window, and so its smallest chunk, is the largest chunk divided by this. */
  private static final int CHUNK_SIZE_RANGE = 16;

  private record Sent(Chunk chunk, long nanos) {}

  private record Finished(long op, long askedNanos) {}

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

  /**
   * Transfers that were sent whole, and then replaced. Their receivers may have installed them and
   * asked again on old advice, so they still need the entries that follow.
   */
  private final Map<Member, Finished> replaced = new LinkedHashMap<>();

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
        if (transfer.isSent && !transfer.first.filesOnly()) {
          replaced.put(from, new Finished(transfer.op, transfer.askedNanos));
        }
      }
      transfer = new Transfer(from, request);
      transfers.put(from, transfer);
      transfer.read(0);
    }
    transfer.onRequest(request);
  }

  /**
   * The lowest op after which a receiver will need entries. Transfers from before {@code baseOp}
   * are ignored, because their entries have already left memory.
   */
  public long oldestOp(long baseOp) {
    return LongStream.concat(
            transfers.values().stream().filter(it -> !it.first.filesOnly()).mapToLong(it -> it.op),
            replaced.values().stream().mapToLong(Finished::op))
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
      replaced
          .entrySet()
          .removeIf(
              it -> it.getValue().askedNanos() < idleSince || !transfers.containsKey(it.getKey()));
    }
  }

  /**
   * One snapshot on its way to one receiver. Its window of bytes grows with each chunk that is
   * acknowledged before the receiver would ask again, and shrinks with each that is not. A far link
   * is thus kept full, and a slow one carries one small chunk at a time.
   */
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
    private int windowChunks;
    private long windowBytes = settings.snapshotChunkBytes() / CHUNK_SIZE_RANGE;

    /** Belongs to the queue's tasks. */
    private StateStore.@Nullable Snapshot snapshot;

    /** The chunks on their way, which are kept in case they are asked for again. */
    private final ArrayDeque<Sent> sent = new ArrayDeque<>();

    private long sentBytes;

    /** The chunk that has been read, and waits for room in the window. */
    private @Nullable Chunk ahead;

    private boolean closed;

    /** Whether the last chunk has left. */
    private boolean isSent;

    Transfer(Member receiver, GetChunk first) {
      this.receiver = receiver;
      id = first.transfer();
      this.first = first;
      queue = queueByUrgency.apply(first.urgent());
      opening = first.filesOnly() ? 0 : executor.random().nextLong() | 1;
    }

    void onRequest(GetChunk request) {
      long lastAskedNanos = askedNanos;
      askedNanos = executor.nanos();
      windowChunks = request.window();
      Sent oldest = sent.peek();
      if (oldest != null && oldest.chunk().index() < request.index()) {
        // The receiver may have paused since the chunk came, so go by its last repeat.
        resends.onAnswer(Math.min(askedNanos, lastAskedNanos + SnapshotReceiver.RESEND_NANOS));
        acknowledgeBefore(request.index());
      } else if (oldest != null
          && oldest.chunk().index() == request.index()
          && resends.take(askedNanos)) {
        // The receiver has dropped whatever came after a chunk that was lost.
        sent.forEach(each -> sender.accept(receiver, each.chunk()));
      }
      sendIfRoom();
    }

    private void acknowledgeBefore(int index) {
      long least = settings.snapshotChunkBytes() / CHUNK_SIZE_RANGE;
      long most = (long) settings.snapshotChunkBytes() * Math.max(1, windowChunks);
      while (!sent.isEmpty() && sent.element().chunk().index() < index) {
        Sent arrived = sent.remove();
        long bytes = arrived.chunk().bytes().length;
        boolean timely = askedNanos - arrived.nanos() < SnapshotReceiver.RESEND_NANOS;
        sentBytes -= bytes;
        windowBytes = Math.clamp(windowBytes + (timely ? bytes : -bytes / 2), least, most);
      }
      if (!sent.isEmpty()) {
        resends.take(askedNanos);
      }
    }

    void read(int index) {
      int maxBytes = (int) Math.min(windowBytes, settings.snapshotChunkBytes());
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
      sendIfRoom();
    }

    private void sendIfRoom() {
      Chunk next = ahead;
      if (closed || next == null || sent.size() >= windowChunks || sentBytes >= windowBytes) {
        return;
      }
      ahead = null;
      if (sent.isEmpty()) {
        resends.take(executor.nanos());
      }
      sent.add(new Sent(next, executor.nanos()));
      sentBytes += next.bytes().length;
      sender.accept(receiver, next);
      isSent = next.isLast();
      if (!isSent) {
        read(next.index() + 1);
      }
    }
  }
}
