package dev.semel.receiver;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Appends a receiver's whole state to its journal again, so that the older records can go. Each
 * step restates part of one source, so no call waits long and the journal buffers little. A step
 * that throws is taken again. The receiver's lock guards it.
 */
final class Compaction {
  /** After this many bytes, nothing more is restated until the journal has synced. */
  private static final int BYTES_A_SYNC = 1 << 20;

  private final Journal journal;
  private final JournalRecords records;
  private final ReceiverState state;
  private final String identity;

  /** Calls {@link #onSynced} with the receiver's lock. */
  private final Runnable whenSynced;

  /** The sources that are not wholly restated yet; null between compactions. */
  private @Nullable Queue<Source> toRestate;

  /** The first of those is restated through this sequence. Later changes have their own records. */
  private long restatedThrough;

  /** Its highest sequence when its turn began. Chasing later effects might never end. */
  private long lastToRestate;

  private int bytesSinceSync;

  Compaction(
      Journal journal,
      JournalRecords records,
      ReceiverState state,
      String identity,
      Runnable whenSynced) {
    this.journal = journal;
    this.records = records;
    this.state = state;
    this.identity = identity;
    this.whenSynced = whenSynced;
  }

  /** Takes the next step, if a compaction is running or due. */
  void advance() {
    if (toRestate == null) {
      if (journal.beginCompactionIfDue()) {
        toRestate = new ArrayDeque<>(state.sources());
      }
    } else if (toRestate.isEmpty()) {
      // Last, so that a journal without an identity is known to be incomplete.
      records.identity(identity);
      journal.endCompaction();
      toRestate = null;
    } else if (!awaitsSync()) {
      restatePartOf(toRestate.element());
      if (awaitsSync()) {
        journal.whenDurable(whenSynced);
      } else {
        toRestate.remove();
        restatedThrough = 0;
      }
    }
  }

  /** Goes on at once, since an idle sender makes too few calls for a large source. */
  void onSynced() {
    bytesSinceSync = 0;
    advance();
  }

  private boolean awaitsSync() {
    return bytesSinceSync >= BYTES_A_SYNC;
  }

  private void restatePartOf(Source source) {
    SourceState known = state.of(source);
    if (restatedThrough == 0) {
      lastToRestate = known.highest();
      records.fence(source, known.fence().view());
      records.highest(source, known.highest());
      if (known.reservations() > 0) {
        records.reservations(source, known.reservations());
      }
      records.closed(source, known.closed());
    }
    known.scan(
        restatedThrough,
        lastToRestate,
        (sequence, effect) -> {
          bytesSinceSync += records.taken(source, sequence, effect);
          restatedThrough = sequence;
          return !awaitsSync();
        });
  }
}
