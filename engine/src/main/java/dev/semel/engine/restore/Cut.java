package dev.semel.engine.restore;

import dev.semel.format.Attachment;
import dev.semel.format.EntryTime;
import dev.semel.format.entry.GroupMetadata;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a group is restored to, and how.
 *
 * @param history the one that the state is taken from
 * @param lastHybrid entries with a later {@link EntryTime#hybrid} are dropped
 * @param provedOp later entries may never have committed
 * @param complete whether no history has acted on anything that the archive lacks
 * @param exact whether every group is restored to the end of a complete archive, so that no history
 *     has acted on anything beyond the restored state
 * @param hasLaterHistories whether any will be added after the restored one
 * @param parting null unless the restored state has run beside a lost history without knowing it
 * @param plannedMillis the wall time of the restore, which is the same for every node
 * @param attachment the new history's first
 * @param idempotencyRetention for how long the retry of a dropped command is refused
 * @param obsoleteRows the keys of rows that describe the old cluster
 */
public record Cut(
    int group,
    long history,
    long lastHybrid,
    long provedOp,
    boolean complete,
    boolean exact,
    boolean hasLaterHistories,
    @Nullable Parting parting,
    long plannedMillis,
    boolean drill,
    Attachment attachment,
    Duration idempotencyRetention,
    List<byte[]> obsoleteRows,
    MessageCut messages) {

  /**
   * An earlier restore that took its archive for complete, which it may not have been. Any run
   * since then may have repeated a lost one.
   *
   * @param start the group's metadata after that restore, or null if the archive lacks it
   */
  public record Parting(@Nullable GroupMetadata start) {
    /** No lost run came before this wall time. */
    long wallMillis() {
      return start == null ? 0 : start.time().wallMillis();
    }
  }
}
