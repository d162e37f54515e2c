package dev.semel.vsr.port;

import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.util.List;

/**
 * What a replica starts from. All of it is durable.
 *
 * @param entries those that follow on from the checkpoint
 * @param commit how far the entries are known to be committed
 * @param view the highest view that the replica has entered
 */
public record StoredReplica(Checkpoint checkpoint, List<Entry> entries, long commit, long view) {
  /** A replica that has nothing but a checkpoint: a founder, or a learner with its snapshot. */
  public static StoredReplica of(Checkpoint checkpoint) {
    // A replica never leads the view that it starts in. Founders start in a view of the last slot,
    // so that slot 0 becomes the first primary.
    Members members = checkpoint.members();
    long view = members.nextViewLedBy(members.slots().getLast(), members.firstView() - 1);
    return new StoredReplica(
        checkpoint, List.of(), checkpoint.op(), checkpoint.op() == 0 ? view : checkpoint.view());
  }
}
