package dev.semel.primary.port;

import java.util.List;

/**
 * What a primary's node knows of its archive.
 *
 * @param archive the archive's identity, or 0 if the node has not reached one
 * @param origins what tells that archive from a copy, the present one first. It is empty until a
 *     majority of the group has shown that it reads what this node stores
 * @param agreed whether every member that is up has that same archive
 * @param archivedOp the archive restores this very log through that op; or -1
 * @param forked whether the archive names an entry that differs from this log's, or lies beyond it
 * @param unmatchedOp the archive's highest op when this view read it, if the log no longer has the
 *     hash to compare; otherwise 0, or {@link #UNREAD}
 * @param stalled whether the archive fails, or has long taken nothing
 */
public record ArchiveProgress(
    Use use,
    long archive,
    List<Long> origins,
    boolean agreed,
    long archivedOp,
    boolean forked,
    long unmatchedOp,
    boolean stalled) {
  /** This view has yet to read the archive. */
  public static final long UNREAD = -1;

  public static final ArchiveProgress NONE =
      new ArchiveProgress(Use.NONE, 0, false, -1, false, false);

  /** For no archive, or one that has no copy. */
  public ArchiveProgress(
      Use use, long archive, boolean agreed, long archivedOp, boolean forked, boolean stalled) {
    this(
        use,
        archive,
        archive == 0 ? List.of() : List.of(archive),
        agreed,
        archivedOp,
        forked,
        0,
        stalled);
  }

  /** What the node's settings ask for. */
  public enum Use {
    NONE,
    EFFECTS_GO_ON,
    EFFECTS_WAIT
  }
}
