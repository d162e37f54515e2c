package dev.semel.vsr.state;

import dev.semel.base.Invariant;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;
import dev.semel.vsr.port.ReplicaEvent;
import dev.semel.vsr.port.ReplicaHost;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.port.ReplicaSettings;
import dev.semel.vsr.port.StoredReplica;
import java.util.ArrayDeque;
import java.util.Queue;

/** The state that a replica keeps across roles: its identity, its log, and its epoch and view. */
public final class ReplicaState {
  public final Member self;
  public final ReplicaHost host;
  public final ReplicaSettings settings;
  public final ReplicaLog log;

  /** What has happened that the host has not taken yet, oldest first. */
  public final Queue<ReplicaEvent> events = new ArrayDeque<>();

  /** The members of the epoch that {@code view} belongs to, once {@link #enter} has caught up. */
  private Members members;

  /** Never falls. Nothing is promised in it until it is durable. */
  private long view;

  private long viewTicket = Long.MIN_VALUE;
  private long durableTicket = Long.MIN_VALUE;

  private Provenance provenance;

  private boolean hasCaughtUp;

  /** The view of the last fork that the host was told of. */
  private long forkedView = -1;

  private final CutOffDetector cutOffs;

  /** The last view that this replica was in while it was cut off. */
  private long cutOffView;

  /** When a majority had answered this replica's boot, or when it was last cut off. */
  private long recoveredNanos;

  /** The last tick at which no silence cut this replica off. */
  private long notCutOffNanos;

  public ReplicaState(
      Member self,
      ReplicaHost host,
      ReplicaSettings settings,
      StoredReplica stored,
      Provenance provenance) {
    this.provenance = provenance;
    this.self = self;
    this.host = host;
    this.settings = settings;
    cutOffs = new CutOffDetector(self, host);
    log = new ReplicaLog(host::store, events, stored, provenance.riskyViewStarts());
    members = log.members();
    view = stored.view();
    if (Members.epochOf(view) > members.epoch()) {
      // An earlier release let a snapshot of another history replace the log after a restore. What
      // this disk promised in that view is gone, as it is from a copy.
      view = log.lastView();
      this.provenance = provenance.asCopy();
    } else if (Members.epochOf(provenance.restoreView()) > Members.epochOf(view)) {
      this.provenance = provenance.asCopy();
    }
  }

  public Members members() {
    return members;
  }

  public long view() {
    return view;
  }

  public Member primary() {
    return members.primaryOf(view);
  }

  /** False for a learner that is catching up, and for a leaver. */
  public boolean votes() {
    return members.contains(self);
  }

  public Provenance provenance() {
    return provenance.with(log.riskyViewStarts());
  }

  public void setProvenance(Provenance next) {
    provenance = next;
    host.storeProvenance(provenance());
  }

  public boolean isCopy() {
    return provenance.copy();
  }

  /**
   * Whether this replica has been up to date with a primary since it booted, and has stayed in
   * touch. Its node would then notice if a disk that held a commit had gone back in time.
   */
  public boolean isWitness() {
    return hasCaughtUp && !cutOffs.wasCutOff();
  }

  /** Whether this replica can speak for its own disk, but no longer for the others'. */
  public boolean isFormerWitness() {
    return hasCaughtUp && cutOffs.wasCutOff();
  }

  public long cutOffView() {
    return cutOffView;
  }

  /**
   * Notes whether a disk that this node does not hear may be taking commits that this replica does
   * not get. To be called at each tick, and before a message if it {@link #hasNewSilences}.
   *
   * @param lags whether this replica knows of commits that it lacks
   */
  public void noteIfCutOff(boolean lags) {
    boolean wasCutOff = cutOffs.wasCutOff();
    if (!cutOffs.tick(members, primary(), lags)) {
      notCutOffNanos = now();
      return;
    }
    cutOffView = view;
    // Views pass over each silent member in turn while a group waits. If those moments began the
    // wait anew, it would never end.
    if (!wasCutOff || now() - notCutOffNanos >= ReplicaTimeouts.CONTACT_NANOS) {
      recoveredNanos = now();
    }
  }

  /** Whether a silence has begun or ended since {@link #noteIfCutOff} was last called. */
  public boolean hasNewSilences() {
    return cutOffs.hasNews();
  }

  /** A message has just shown this replica to be up to date with its group. */
  public void onInTouch() {
    cutOffs.onInTouch();
  }

  /** This replica holds all that a primary has committed in the current view. */
  public void onCaughtUp() {
    hasCaughtUp = true;
    if (provenance.copy() || provenance.restoreView() != 0) {
      setProvenance(provenance.caughtUp());
    }
  }

  /**
   * The witness's log and another hold different entries with one op and this view. Their author
   * has forgotten what it promised, so it must give up its disk.
   */
  public void onFork(long entryView, Member witness) {
    if (Members.epochOf(entryView) != members.epoch()) {
      return; // That epoch's members are no longer known.
    }
    Member author = members.primaryOf(entryView);
    if (author.equals(self)) {
      events.add(new ReplicaEvent.RollbackProved(witness));
      return;
    }
    host.send(author, new Message.Forked(view));
    if (forkedView != entryView) {
      forkedView = entryView;
      events.add(new ReplicaEvent.ForkFound(author));
    }
  }

  public void onRecovered() {
    recoveredNanos = now();
  }

  public boolean isRestartWaitOver() {
    return now() - recoveredNanos >= settings.restartWaitNanos();
  }

  public long now() {
    return host.nowNanos();
  }

  public void enter(long newView) {
    members = log.members();
    Invariant.check(newView > view, "a view only rises");
    Invariant.check(
        Members.epochOf(newView) == members.epoch(),
        "an epoch is entered only once its reconfiguration is known to have committed");
    view = newView;
    viewTicket = host.storeView(view, log.commit(), log.commitView());
  }

  /** The view that the log shows the group to have reached, in the epoch that it shows. */
  public long viewImpliedByLog() {
    Members latest = log.members();
    if (Members.epochOf(log.lastView()) == latest.epoch()
        || Members.epochOf(view) == latest.epoch()) {
      return log.lastView();
    }
    // The slot that appended the reconfiguration leads first, so everyone picks the same view.
    Member proposer = latest.primaryOf(log.commitView());
    return latest.nextViewLedBy(proposer, latest.firstView() - 1);
  }

  /** Whether the view is on disk, and with it every entry written before it was entered. */
  public boolean isViewDurable() {
    return durableTicket >= viewTicket;
  }

  /** Whether an entry of this view is known to have committed. */
  public boolean hasViewCommitted() {
    return log.commitView() == view;
  }

  public void onDurable(long ticket) {
    durableTicket = ticket;
    log.onDurable(ticket);
  }

  public void broadcast(Message message) {
    for (Member member : members.slots()) {
      if (!member.equals(self)) {
        host.send(member, message);
      }
    }
  }

  public boolean looksAtLeast(Health health, Member member) {
    return host.healthOf(member).compareTo(health) >= 0;
  }

  public boolean majorityLooksAtLeast(Health health) {
    int count = 0;
    for (Member member : members.slots()) {
      count += looksAtLeast(health, member) ? 1 : 0;
    }
    return count >= members.majority();
  }
}
