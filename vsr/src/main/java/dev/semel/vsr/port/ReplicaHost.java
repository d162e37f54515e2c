package dev.semel.vsr.port;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.message.Message;
import java.util.List;

/**
 * What a replica reads of the world, and the buffers that take its messages and writes until the
 * end of the host's turn. No call leads back to the replica, and none waits. All else that a step
 * has to tell the host is a {@link ReplicaEvent}.
 */
public interface ReplicaHost {
  /** Time that this replica has been running. It stands still while the node is paused. */
  long nowNanos();

  /**
   * A clock that the replicas whose messages share frames have in common. It may jump, so it only
   * serves to make them act together.
   */
  default long sharedNanos() {
    return nowNanos();
  }

  /** The wall clock for an echo, or 0 if the host has none. */
  default long wallMillis() {
    return Message.PrepareOk.NO_CLOCK;
  }

  /** How a member's node looks from here. The replica asks about itself too. */
  Health healthOf(Member member);

  /** Whether the member's node is up, and has yet to compile the code of a primary. */
  boolean isCold(Member member);

  /** How unwanted the member is as a primary, for where it is. */
  default int rankOf(Member member) {
    return 0;
  }

  /** Whether the member's node is up with another disk, so that the member is gone for good. */
  boolean isReplaced(Member member);

  /** Rises whenever a node falls silent, or is heard again. */
  long silenceChanges();

  /**
   * Whether the member's node has been silent at any time since {@link #silenceChanges} had this
   * value. A silent node was heard and then was not, with no sign that its process ended. It may be
   * running on behind a partition.
   */
  boolean wasSilentSince(Member member, long changes);

  /**
   * Whether the member's connection closed just after it fell silent, and it has not been heard
   * since. It had then stopped, and was not running unheard.
   */
  boolean hasClosedLate(Member member);

  /** Whether the member's node is up, and may refuse entries for want of memory or disk. */
  boolean isShortOfRoom(Member member);

  /**
   * How long no frame at all has come from the member's node, on the way that its prepares take.
   */
  long nanosSincePulse(Member member);

  /** The bytes that all of this node's groups have sent to the member, and that are still here. */
  default long queuedBytesFor(Member member) {
    return 0;
  }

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

  /** Whether memory and disk allow a backup of a group with these members to take these entries. */
  boolean hasRoomFor(Members members, List<Entry> entries);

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
