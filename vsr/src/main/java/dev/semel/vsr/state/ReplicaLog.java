package dev.semel.vsr.state;

import static dev.semel.base.Invariant.check;

import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance.ViewStart;
import dev.semel.vsr.message.Message.LogEnd;
import dev.semel.vsr.port.ReplicaEvent;
import dev.semel.vsr.port.ReplicaHost;
import dev.semel.vsr.port.StoredReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;

/**
 * A replica's recent entries in memory, and how far they are durable and committed. It holds every
 * entry above the checkpoint, and some below for backups that lag.
 */
public final class ReplicaLog {
  /** A log that lacks more entries than this, a second of a busy group's, is far behind. */
  public static final int FAR_BEHIND_OPS = 200;

  /** What an entry costs in memory beside its body. */
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  /**
   * How many risky view starts are remembered. If a member was away for more of them than this, a
   * divergence of its log may go unnoticed.
   */
  private static final int REMEMBERED_VIEW_STARTS = 16;

  private record TailEntry(PackedEntries.Placed placed, long ticket, long bytesThrough) {
    Entry entry() {
      return placed.entry();
    }
  }

  /** See {@link ReplicaHost#store}. */
  interface EntryStore {
    long store(Entry entry, long commit);
  }

  private final EntryStore host;
  private final Queue<ReplicaEvent> events;

  /** The entries from {@code baseOp + 1} through {@code packedOp}: committed and durable. */
  private final PackedEntries packed = new PackedEntries();

  private long packedOp;

  /** The entries from {@code packedOp + 1} on, without gaps. */
  private final ArrayList<TailEntry> tail = new ArrayList<>();

  /** The last op that has left memory; never above the checkpoint. */
  private long baseOp;

  private long baseView;
  private long baseHash;
  private long baseBytes;

  /** What the store holds; never above {@code commit} or {@code durableOp}. */
  private Checkpoint checkpoint;

  /** Entries up to here are final. It never falls, and may pass {@code durableOp}. */
  private long commit;

  private long durableOp;

  /** The members as of {@code commit}. */
  private Members members;

  /** Oldest first. They outlast the entries, to check the log of a member that was long away. */
  private final List<ViewStart> riskyViewStarts;

  ReplicaLog(
      EntryStore host,
      Queue<ReplicaEvent> events,
      StoredReplica stored,
      List<ViewStart> riskyViewStarts) {
    this.host = host;
    this.events = events;
    this.riskyViewStarts = new ArrayList<>(riskyViewStarts);
    checkpoint = stored.checkpoint();
    members = checkpoint.members();
    baseOp = checkpoint.op();
    baseView = checkpoint.view();
    baseHash = checkpoint.hash();
    packedOp = baseOp;
    commit = baseOp;
    for (Entry entry : stored.entries()) {
      add(entry, Long.MIN_VALUE);
    }
    durableOp = lastOp();
    commitTo(stored.commit());
  }

  /** A stored log, to compare with others. Nothing may be added to it. */
  public static ReplicaLog forReading(StoredReplica stored, List<ViewStart> riskyViewStarts) {
    EntryStore none =
        (_, _) -> {
          throw new IllegalStateException("this log is only for reading");
        };
    return new ReplicaLog(none, new ArrayDeque<>(), stored, riskyViewStarts);
  }

  public Checkpoint checkpoint() {
    return checkpoint;
  }

  /** The checkpoint that the committed entries through {@code op} lead to. */
  public Checkpoint checkpointAt(long op) {
    return members.equals(checkpoint.members())
        ? new Checkpoint(op, viewAt(op), hashAt(op), members)
        : checkpoint.after(between(checkpoint.op(), op));
  }

  public long commit() {
    return commit;
  }

  public long commitView() {
    return viewAt(commit);
  }

  public long durableOp() {
    return durableOp;
  }

  public long lastOp() {
    return packedOp + tail.size();
  }

  /** The entries with {@code afterOp < op <= throughOp}. The list never changes. */
  public List<Entry> between(long afterOp, long throughOp) {
    check(afterOp >= baseOp, "only entries in memory are read");
    long lastPacked = Math.clamp(packedOp, afterOp, throughOp);
    List<Entry> newer = new ArrayList<>((int) (throughOp - lastPacked));
    for (long op = lastPacked + 1; op <= throughOp; op++) {
      newer.add(tailAt(op).entry());
    }
    return lastPacked == afterOp ? newer : packed.between(afterOp, lastPacked, newer);
  }

  /** The memory that the entries above {@code op} take. */
  public long bytesAfter(long op) {
    return bytesThrough(lastOp()) - bytesThrough(op);
  }

  /** The last op that has left memory. */
  public long baseOp() {
    return baseOp;
  }

  /** The memory that the checkpointed entries above {@code op} take. */
  public long spareBytesAfter(long op) {
    return bytesThrough(checkpoint.op()) - bytesThrough(Math.min(op, checkpoint.op()));
  }

  /** Lets go of the entries up to {@code unneededOp}, as far as they are checkpointed. */
  public void forgetThrough(long unneededOp) {
    long op = Math.clamp(unneededOp, baseOp, checkpoint.op());
    baseView = viewAt(op);
    baseHash = hashAt(op);
    baseBytes = bytesThrough(op);
    packed.dropThrough(op);
    baseOp = op;
  }

  public Members members() {
    return members;
  }

  public long lastView() {
    return viewAt(lastOp());
  }

  public long viewAt(long op) {
    check(op >= baseOp, "only entries in memory are read");
    if (op > packedOp) {
      return tailAt(op).entry().view();
    }
    return op == baseOp ? baseView : packed.viewAt(op);
  }

  public long hashAt(long op) {
    check(op >= baseOp, "only entries in memory are read");
    if (op > packedOp) {
      return tailAt(op).entry().hash();
    }
    return op == baseOp ? baseHash : packed.hashAt(op);
  }

  /** Whether the entries that follow {@code op} are still in memory. */
  public boolean canServeAfter(long op) {
    return op >= baseOp && op <= lastOp();
  }

  /**
   * Whether this log has this entry. Entries that have left memory were committed, so they are
   * taken to match.
   */
  public boolean holds(long op, long entryView, long hash) {
    return op < baseOp || (op <= lastOp() && viewAt(op) == entryView && hashAt(op) == hash);
  }

  /**
   * Whether this log has another entry with this op and view. That view's primary has then been put
   * back with its memory, and has written the op a second time.
   */
  public boolean forksAt(long op, long entryView, long hash) {
    return canServeAfter(op) && viewAt(op) == entryView && hashAt(op) != hash;
  }

  /** Whether this log holds the entry that the given one was made after. */
  public boolean isFollowedBy(Entry next) {
    long op = next.op() - 1;
    return op < baseOp
        || (op <= lastOp() && viewAt(op) == next.previousView() && next.follows(hashAt(op)));
  }

  /** The hashes of the last committed entry, and of all that follow it. */
  public List<Long> tailHashes() {
    return LongStream.rangeClosed(commit, lastOp()).mapToObj(this::hashAt).toList();
  }

  List<ViewStart> riskyViewStarts() {
    return List.copyOf(riskyViewStarts);
  }

  /** The lowest view that a committed entry at {@code op} can have, given what committed here. */
  public long lowestCommittedViewAt(long op) {
    if (op >= baseOp) {
      return viewAt(Math.min(op, commit));
    }
    return riskyViewStarts.stream()
        .filter(start -> start.op() <= op)
        .mapToLong(ViewStart::view)
        .max()
        .orElse(0);
  }

  /** The highest view that a committed entry at {@code op} can have. */
  public long highestCommittedViewAt(long op) {
    if (op >= baseOp) {
      return op > commit ? Long.MAX_VALUE : viewAt(op);
    }
    return riskyViewStarts.stream()
        .filter(start -> start.op() >= op)
        .mapToLong(ViewStart::view)
        .reduce(baseView, Math::min);
  }

  /**
   * Whether another replica's last committed entry, and the epoch that it has reached, show that it
   * has replaced entries that are committed here.
   */
  public boolean wasReplacedBy(long op, long entryView, long hash, int epoch) {
    // A reconfiguration shows in the epoch before any entry of that epoch has committed.
    return entryView > highestCommittedViewAt(op)
        || (op <= commit && (epoch > members.epoch() || forksAt(op, entryView, hash)));
  }

  public LogEnd end(long agreedOp) {
    return new LogEnd(Math.max(agreedOp, commit), lastOp(), lastView(), hashAt(lastOp()));
  }

  /** The highest op at which another replica's log is known to match this one. */
  public long commonOp(LogEnd other) {
    boolean endMatches = canServeAfter(other.op()) && holds(other.op(), other.view(), other.hash());
    return endMatches ? other.op() : other.agreedOp();
  }

  /** The entries after {@code afterOp} that fill one message; at least one, if there is any. */
  public List<Entry> batch(long afterOp, long limitOp, int maxBytes) {
    long op = afterOp;
    while (op < limitOp && bytesThrough(op) - bytesThrough(afterOp) < maxBytes) {
      op++;
    }
    return between(afterOp, op);
  }

  public long bytesThrough(long op) {
    if (op > packedOp) {
      return tailAt(op).bytesThrough();
    }
    return op <= baseOp ? baseBytes : packed.bytesThrough(op);
  }

  public long append(long view, Entry.Kind kind, byte[] body) {

    Entry entry = new Entry(lastOp() + 1, view, lastView(), kind, body).chainedTo(hashAt(lastOp()));
    check(entry.view() >= lastView(), "views never fall along a log");
    add(entry, host.store(entry, commit));
    return entry.op();
  }

  /**
   * Takes over a run of another replica's entries, cutting this log only where they conflict. This
   * log must hold the entry before the first. It keeps no reference to their arrays.
   */
  public void adopt(List<Entry> entries) {
    for (Entry entry : entries) {
      if (!holds(entry.op(), entry.view(), entry.hash())) {
        check(entry.op() > commit, "a committed entry is never replaced");
        if (entry.op() <= lastOp()) {
          tail.subList((int) (entry.op() - 1 - packedOp), tail.size()).clear();
          durableOp = Math.min(durableOp, lastOp());
        }
        add(entry, host.store(entry, commit));
      }
    }
  }

  public void commitTo(long op) {
    check(op <= lastOp(), "only entries in the log commit");
    while (commit < op) {
      commit++;
      Entry entry = tailAt(commit).entry();
      members = members.after(entry);
      if (entry.isRiskyViewStart() || Members.followsEpochJump(entry)) {
        remember(new ViewStart(entry.op(), entry.view()));
      }
      events.add(new ReplicaEvent.EntryCommitted(entry));
    }
    pack();
  }

  void onDurable(long ticket) {
    while (durableOp < lastOp() && tailAt(durableOp + 1).ticket() <= ticket) {
      durableOp++;
    }
    pack();
  }

  /** The store has reached a checkpoint made here, or durably installed a snapshot. */
  public void onCheckpoint(Checkpoint reached) {
    if (reached.op() <= checkpoint.op()) {
      return;
    }
    checkpoint = reached;
    if (holds(reached.op(), reached.view(), reached.hash())) {
      // Entries acknowledged while a snapshot streamed stay, because they follow on from it.
      commitTo(reached.op());
      durableOp = Math.max(durableOp, reached.op());
      pack();
      return;
    }
    check(reached.op() > commit, "a snapshot never contradicts a committed entry");
    tail.clear();
    packed.dropThrough(packedOp);
    baseOp = reached.op();
    packedOp = baseOp;
    baseView = reached.view();
    baseHash = reached.hash();
    commit = baseOp;
    durableOp = baseOp;
    members = reached.members();
  }

  private void add(Entry entry, long ticket) {
    check(
        entry.op() == lastOp() + 1 && entry.previousView() == lastView(),
        "an entry follows on from the one before");
    long bytes = bytesThrough(lastOp()) + entry.bodyLength() + ENTRY_OVERHEAD_BYTES;
    tail.add(new TailEntry(packed.place(entry, bytes - baseBytes), ticket, bytes));
  }

  private void remember(ViewStart start) {
    if (!riskyViewStarts.contains(start)) {
      riskyViewStarts.add(start);
      if (riskyViewStarts.size() > REMEMBERED_VIEW_STARTS) {
        riskyViewStarts.removeFirst();
      }
    }
  }

  private void pack() {
    int count = (int) (Math.min(commit, durableOp) - packedOp);
    if (count > 0) {
      List<TailEntry> settled = tail.subList(0, count);
      settled.forEach(each -> packed.add(each.placed(), each.bytesThrough()));
      settled.clear();
      packedOp += count;
    }
  }

  private TailEntry tailAt(long op) {
    return tail.get((int) (op - packedOp - 1));
  }
}
