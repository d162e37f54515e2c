package dev.semel.vsr.port;

import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;

/**
 * Everything that a replica asks of the world. No call waits, and none calls back into the replica,
 * except through the {@link PrimaryLog}.
 */
public interface ReplicaHost {
  /** Time that this replica has been running. It stands still while the node is paused. */
  long nowNanos();

  /** How a member's node looks from here. The replica asks about itself too. */
  Health healthOf(Member member);

  /** Whether the member's node is up with another disk, so that the member is gone for good. */
  boolean isReplaced(Member member);

  void send(Member to, Message message);

  /**
   * Writes an entry, which replaces any other at its op and all that follow that one.
   *
   * @param commit kept with the entry, so that a restart knows how much of its log is final
   * @return a ticket for {@link Replica#onDurable}; tickets never fall and become durable in order
   */
  long store(Entry entry, long commit);

  /** Writes the view that the replica has entered, and returns a ticket as above. */
  long storeView(long view, long commit, long commitView);

  /** Writes the replica's provenance, in order with its other writes. */
  void storeProvenance(Provenance provenance);

  /** Whether memory and disk allow a backup to take more entries. */
  boolean hasRoom();

  /** Asks for a call of {@link Replica#flush} soon. */
  void requestFlush();

  /** The entry is final. Entries come in order, but not those that a snapshot brought. */
  void onCommit(Entry entry);

  /** The replica has entered a view, for the reason given. */
  void onViewChange(long view, String reason);

  /** This replica is primary, and its whole log has committed. */
  void onLeadStart(PrimaryLog primaryLog);

  /** The primary's commit number or confirmed round has risen. */
  void onLeadProgress();

  /**
   * The view that {@link #onLeadStart} announced has ended, and its {@link PrimaryLog} must not be
   * used again.
   */
  void onLeadEnd();

  /**
   * Only a snapshot from {@code source} can bring this replica up to date.
   *
   * @param urgent the group cannot commit without that replica
   */
  void onSnapshotNeeded(Member source, boolean urgent);

  /** The group has settled on these members and no longer needs this replica's copy. */
  void onRetired(Members members);

  /** A lost commit has been proved, and the replica has stopped. */
  void onDiverged(Divergence proof);

  /** What heartbeats say about a node, from worst to best. */
  enum Health {
    /** The node is silent, does not hear this node, or is back with another disk. */
    DOWN,
    /** Up, but its syncs are slow. */
    SLOW_DISK,
    /**
     * The node can vote but should not lead, because it is stopping, catching up, or out of touch
     * with a majority.
     */
    CANNOT_LEAD,
    HEALTHY
  }
}
