package dev.semel.vsr.port;

import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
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
    long view = checkpoint.members().foundingView();
    return new StoredReplica(
        checkpoint, List.of(), checkpoint.op(), checkpoint.op() == 0 ? view : checkpoint.view());
  }
}
