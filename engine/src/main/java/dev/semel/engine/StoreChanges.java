package dev.semel.engine;

import dev.semel.rows.Change;
import java.util.List;

/**
 * What a run of committed entries does to the store.
 *
 * @param changes at most one for each key, sorted by key
 * @param watermarkSeconds rows whose bucket is at or below it have expired
 */
public record StoreChanges(List<Change> changes, long watermarkSeconds) {}
