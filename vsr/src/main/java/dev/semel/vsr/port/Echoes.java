package dev.semel.vsr.port;

import dev.semel.vsr.log.Member;

/** A primary's confirmation rounds, and what each backup has answered in its view. */
public interface Echoes {
  /** See {@link PrimaryLog#requestRound}. */
  long requestRound();

  /** The round that the next flush starts, or 0 if it starts none. */
  long roundAboutToStart();

  /** Whether a backup has echoed this round, or a later one. */
  boolean hasEchoed(Member backup, long round);

  /** A wall time that the backup's clock showed after this round had begun, or 0 if none came. */
  long clockSince(Member backup, long round);
}
