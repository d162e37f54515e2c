package dev.semel.server.restore;

import dev.semel.server.map.NodeEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks for. Every node of one restore asks for the same.
 *
 * @param history the one to restore, or null to let the archive and the time decide
 * @param atMillis the wall time to go back to, or null for the archive's end
 * @param effectsWait whether the new history's effects will wait for the archive
 * @param detached the detachment that the cluster file names, if any
 */
public record RestoreRequest(
    List<NodeEntry> nodes,
    boolean takeOver,
    @Nullable String history,
    @Nullable Long atMillis,
    Trust trust,
    boolean effectsWait,
    long idempotencyRetentionSeconds,
    @Nullable String detached) {
  /** What the operator knows of the archive that the archive cannot show. */
  public enum Trust {
    /** It is complete if it says so, and lies where it was written. */
    AS_FOUND,
    /** It is the original, although its address has changed. */
    MOVED,
    /** The lost cluster may have acted on more than the archive holds. */
    INCOMPLETE
  }
}
