package dev.semel.rows;

import java.util.List;

/**
 * What a run of committed entries does to a group's store.
 *
 * @param permanent the changes to permanent rows, at most one for each key, in no order
 * @param blocks the changes to rows with a lifetime, oldest first. None has expired.
 * @param watermarkSeconds rows whose bucket is at or below it have expired
 */
public record GroupChanges(List<Change> permanent, List<Block> blocks, long watermarkSeconds) {}
