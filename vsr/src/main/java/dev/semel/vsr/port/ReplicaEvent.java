package dev.semel.vsr.port;

import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;

/**
 * Something that a replica's host must act on. The host takes these in order after each step of the
 * replica, so that none of its own code runs while the replica is half-way through a step.
 */
public sealed interface ReplicaEvent {
  /** The entry is final. Entries come in order, but not those that a snapshot brought. */
  record EntryCommitted(Entry entry) implements ReplicaEvent {}

  /** The replica has entered a view that {@code primary} is to lead, for the reason given. */
  record ViewEntered(Member primary, String reason) implements ReplicaEvent {}

  /** This replica is primary, and its whole log has committed. */
  record LeadStarted(PrimaryLog primaryLog) implements ReplicaEvent {}

  /** The primary's commit number or confirmed round has risen, and its view has not ended. */
  record LeadProgressed() implements ReplicaEvent {}

  /**
   * The view that {@link LeadStarted} announced has ended. Its {@link PrimaryLog} still says how
   * far the view got, which may be further than the last {@link LeadProgressed}, but takes no more
   * entries.
   */
  record LeadEnded() implements ReplicaEvent {}

  /** This primary is resigning, because its entries do not reach backups that answer it. */
  record EntriesUndelivered() implements ReplicaEvent {}

  /**
   * Only a snapshot from {@code source} can bring this replica up to date.
   *
   * @param urgent the group cannot commit without this replica
   */
  record SnapshotNeeded(Member source, boolean urgent) implements ReplicaEvent {}

  /** The group has settled on these members and no longer needs this replica's copy. */
  record Retired(Members members) implements ReplicaEvent {}

  /** Two logs hold different entries that the author wrote with one op and view. */
  record ForkFound(Member author) implements ReplicaEvent {}

  /**
   * The witness knows of an entry that this replica wrote and has forgotten, so it was put back.
   */
  record RollbackProved(Member witness) implements ReplicaEvent {}

  /** A lost commit has been proved, and the replica has stopped. */
  record DivergenceProved(Divergence proof) implements ReplicaEvent {}
}
