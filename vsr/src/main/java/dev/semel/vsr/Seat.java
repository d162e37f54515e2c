package dev.semel.vsr;

import dev.semel.vsr.ReplicaHost.Health;

/** What outlives a replica's roles: who it is, its log, and the epoch and view that it is in. */
final class Seat {
  final Member self;
  final ReplicaHost host;
  final ReplicaSettings settings;
  final ReplicaLog log;

  /** The members of the epoch that {@code view} belongs to, once {@link #enter} has caught up. */
  private Members members;

  /** Never falls. Nothing is promised in it until it is durable. */
  private long view;

  private long viewTicket = Long.MIN_VALUE;
  private long durableTicket = Long.MIN_VALUE;

  Seat(Member self, ReplicaHost host, ReplicaSettings settings, StoredReplica stored) {
    this.self = self;
    this.host = host;
    this.settings = settings;
    log = new ReplicaLog(host, stored);
    members = log.members();
    view = stored.view();
  }

  Members members() {
    return members;
  }

  long view() {
    return view;
  }

  Member primary() {
    return members.primaryOf(view);
  }

  /** False for a newcomer that is catching up, and for a leaver. */
  boolean votes() {
    return members.contains(self);
  }

  long now() {
    return host.nowNanos();
  }

  void enter(long newView) {
    members = log.members();
    Invariant.check(newView > view, "a view only rises");
    Invariant.check(
        Members.epochOf(newView) == members.epoch(),
        "an epoch is entered only once its reconfiguration is known to have committed");
    view = newView;
    viewTicket = host.storeView(view, log.commit(), log.commitStamp());
  }

  /** The view that the log shows the group to have reached, in the epoch that it shows. */
  long viewImpliedByLog() {
    Members latest = log.members();
    if (Members.epochOf(log.lastStamp()) == latest.epoch()
        || Members.epochOf(view) == latest.epoch()) {
      return log.lastStamp();
    }
    // The slot that appended the reconfiguration leads first, so everyone picks the same view.
    Member proposer = latest.primaryOf(log.commitStamp());
    return latest.nextViewLedBy(proposer, latest.firstView() - 1);
  }

  /** Whether the view is on disk, and with it every entry written before it was entered. */
  boolean isViewDurable() {
    return durableTicket >= viewTicket;
  }

  /** Whether an entry of this view is known to have committed. */
  boolean hasViewCommitted() {
    return log.commitStamp() == view;
  }

  void onDurable(long ticket) {
    durableTicket = ticket;
    log.onDurable(ticket);
  }

  void broadcast(Message message) {
    for (Member member : members.slots()) {
      if (!member.equals(self)) {
        host.send(member, message);
      }
    }
  }

  boolean looksAtLeast(Health health, Member member) {
    return host.healthOf(member).compareTo(health) >= 0;
  }

  boolean majorityLooksAtLeast(Health health) {
    int count = 0;
    for (Member member : members.slots()) {
      count += looksAtLeast(health, member) ? 1 : 0;
    }
    return count >= members.majority();
  }
}
