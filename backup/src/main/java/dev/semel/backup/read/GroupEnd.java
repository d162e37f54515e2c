package dev.semel.backup.read;

import dev.semel.backup.layout.ArchivedCheckpoint;

/**
 * How far a history restores one group.
 *
 * @param latest the group's latest checkpoint, from which entries lead to {@code op} with no gap
 * @param committedOp the last op that is known to be committed. It is below {@code op} only after
 *     an import.
 * @param complete whether the group's effects waited for the archive at its end, so that no later
 *     entry has caused anything
 */
public record GroupEnd(ArchivedCheckpoint latest, long op, long committedOp, boolean complete) {}
