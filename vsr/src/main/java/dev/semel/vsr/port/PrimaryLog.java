package dev.semel.vsr.port;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import java.util.List;

/**
 * A primary's access to its group's log during one view. The host gets it once the view-start entry
 * has committed, and with that entry all earlier ones.
 */
public interface PrimaryLog {
  long view();

  /** The op of the last entry in the log. The next {@link #append} gets the one after it. */
  long lastOp();

  /** The highest op that is durable on a majority. */
  long commit();

  /** The entries after this op are in memory. */
  long baseOp();

  /** That of the entry at {@link #baseOp}, or of a later one. */
  long hashAt(long op);

  /** The committed entries after an op, up to about this size. Any thread may read the list. */
  List<Entry> committedAfter(long op, int maxBytes);

  /** Adds an entry of decisions and starts to replicate it. Returns its op. */
  long append(byte[] body);

  /** Bytes appended and not yet committed. The engine refuses commands when they pile up. */
  long uncommittedBytes();

  /**
   * Asks for a confirmation round that starts after this call, and returns its number. An entry
   * appended after a request arrived confirms the view just as well, once it commits.
   */
  long requestRound();

  /** The highest round in which a majority confirmed this view. */
  long confirmedRound();

  /** Whether a majority has answered lately. Without one, refuse clients and send no effects. */
  boolean inContact();

  Member self();

  /** Whether this is another member, and has yet to answer in this view. It may then be paused. */
  boolean isSilent(Member member);
}
