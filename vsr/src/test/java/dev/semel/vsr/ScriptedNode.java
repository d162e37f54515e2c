package dev.semel.vsr;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.port.PrimaryLog;
import dev.semel.vsr.port.ReplicaEvent;
import dev.semel.vsr.port.ReplicaHost;
import dev.semel.vsr.port.ReplicaSettings;
import dev.semel.vsr.port.StoredReplica;
import java.util.ArrayList;
import java.util.List;

/** One replica of a {@link Script}, with a disk that syncs only while the script lets it. */
public final class ScriptedNode implements ReplicaHost {
  /** An entry, or with none a view. */
  private record Write(Entry entry, long view, long commit) {}

  public final Member self;
  private final Script script;
  private final Checkpoint origin;
  private final List<Write> writes = new ArrayList<>();
  private int synced;
  private long boots;

  private Provenance provenance = Provenance.ORIGINAL;

  ReplicaSettings settings = ReplicaSettings.DEFAULTS;
  public Replica replica;
  public PrimaryLog primaryLog;
  boolean up = true;
  public boolean diskStalled;
  boolean hasRoom = true;

  /** When the last pulse came, if they have stopped. */
  long lastPulseNanos = Long.MAX_VALUE;

  boolean retired;
  boolean foundOut;
  Member snapshotSource;

  ScriptedNode(Script script, Member self, Checkpoint origin) {
    this.script = script;
    this.self = self;
    this.origin = origin;
    restart();
  }

  /** Loses what was not synced, and boots from the rest. */
  public void restart() {
    writes.subList(synced, writes.size()).clear();
    StoredReplica blank = StoredReplica.of(origin);
    List<Entry> entries = new ArrayList<>();
    long view = blank.view();
    long commit = blank.commit();
    for (Write write : writes) {
      commit = Math.max(commit, write.commit());
      view = Math.max(view, write.view());
      if (write.entry() != null) {
        entries.removeIf(entry -> entry.op() >= write.entry().op());
        entries.add(write.entry());
      }
    }
    up = true;
    diskStalled = false;
    primaryLog = null;
    StoredReplica stored = new StoredReplica(origin, entries, commit, view);
    replica = new Replica(self, stored, provenance, 4 * ++boots, settings, this);
  }

  /** Notes the disk as it is now. The result puts it back so, unnoticed, for the next boot. */
  Runnable snapshotDisk() {
    int length = synced;
    return () -> synced = length;
  }

  /** Takes the disk that this node has in another run, for its next boot. */
  void takeDiskOf(ScriptedNode twin) {
    writes.clear();
    writes.addAll(twin.writes);
    synced = twin.synced;
    boots += twin.boots;
  }

  /** What a boot would find. */
  List<String> disk() {
    return writes.subList(0, synced).stream()
        .map(it -> (it.entry() == null ? it.view() : it.entry().hash()) + " " + it.commit())
        .toList();
  }

  /** Boots from files that can tell that they are copies. */
  void restartAsCopy() {
    provenance = provenance.asCopy();
    restart();
  }

  /** Appends a decision as primary, and lets the group do all that it can without time passing. */
  public long append(String decision) {
    long op = primaryLog.append(decision.getBytes(UTF_8));
    script.settle();
    return op;
  }

  /** Checkpoints, and keeps none of the checkpointed entries in memory. */
  public void forgetThrough(long op) {
    replica.onCheckpoint(replica.log().checkpointAt(op));
    replica.log().forgetThrough(op);
  }

  public List<String> committed() {
    return decisionsThrough(replica.log().commit());
  }

  Entry lastViewStart() {
    return replica.log().between(0, replica.log().lastOp()).stream()
        .filter(entry -> entry.kind() == Entry.Kind.VIEW_START)
        .toList()
        .getLast();
  }

  public List<String> log() {
    return decisionsThrough(replica.log().lastOp());
  }

  /** Does what a host would do next, and says whether there was anything. */
  boolean work() {
    takeEvents();
    if (up && replica.needsFlush()) {
      replica.flush();
      return true;
    }
    if (up && !diskStalled && synced < writes.size()) {
      synced = writes.size();
      replica.onDurable(synced);
      return true;
    }
    return false;
  }

  private void takeEvents() {
    for (ReplicaEvent event = replica.nextEvent(); event != null; event = replica.nextEvent()) {
      switch (event) {
        case ReplicaEvent.LeadStarted(PrimaryLog started) -> primaryLog = started;
        case ReplicaEvent.LeadEnded _ -> primaryLog = null;
        case ReplicaEvent.SnapshotNeeded needed -> snapshotSource = needed.source();
        case ReplicaEvent.Retired _ -> retired = true;
        case ReplicaEvent.RollbackProved _ -> {
          foundOut = true;
          script.crash(this);
          script.replaced.add(self);
        }
        default -> {}
      }
    }
  }

  private List<String> decisionsThrough(long op) {
    return replica.log().between(replica.log().checkpoint().op(), op).stream()
        .filter(entry -> entry.kind() == Entry.Kind.DECISIONS)
        .map(entry -> new String(entry.body(), UTF_8))
        .toList();
  }

  @Override
  public long nowNanos() {
    return script.nowNanos();
  }

  @Override
  public Health healthOf(Member member) {
    Health ifUp = script.slowDisks.contains(member) ? Health.SLOW_DISK : Health.HEALTHY;
    return script.canTalk(self, member) ? ifUp : Health.DOWN;
  }

  @Override
  public boolean isCold(Member member) {
    return script.cold.contains(member);
  }

  @Override
  public boolean isReplaced(Member member) {
    return script.replaced.contains(member);
  }

  @Override
  public long silenceChanges() {
    return 0; // A script's replicas tick between any two changes.
  }

  @Override
  public boolean wasSilentSince(Member member, long changes) {
    return script.isCutOff(self, member);
  }

  @Override
  public boolean hasClosedLate(Member member) {
    return false;
  }

  @Override
  public boolean isShortOfRoom(Member member) {
    return false;
  }

  @Override
  public void storeProvenance(Provenance next) {
    provenance = next;
  }

  @Override
  public long nanosSincePulse(Member member) {
    return Math.max(0, script.nowNanos() - lastPulseNanos);
  }

  @Override
  public void send(Member to, Message message) {
    script.post(self, to, message);
  }

  @Override
  public long store(Entry entry, long commit) {
    writes.add(new Write(entry, 0, commit));
    return writes.size();
  }

  @Override
  public long storeView(long view, long commit, long commitView) {
    writes.add(new Write(null, view, commit));
    return writes.size();
  }

  @Override
  public boolean hasRoomFor(Members members, List<Entry> entries) {
    return hasRoom;
  }

  @Override
  public String toString() {
    return "node " + self.node();
  }
}
