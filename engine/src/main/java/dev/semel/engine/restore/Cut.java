package dev.semel.engine.restore;

import dev.semel.format.Attachment;
import dev.semel.format.EntryTime;
import java.time.Duration;
import java.util.List;

/**
 * Where a group is restored to, and how.
 *
 * @param history the one that the state is taken from
 * @param lastHybrid entries with a later {@link EntryTime#hybrid} are dropped
 * @param provedOp later entries may never have committed
 * @param complete whether no history has acted on anything that the archive lacks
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
    boolean drill,
    Attachment attachment,
    Duration idempotencyRetention,
    List<byte[]> obsoleteRows,
    MessageCut messages) {}
