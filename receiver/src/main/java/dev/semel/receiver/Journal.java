package dev.semel.receiver;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * The durable, ordered record behind a {@link Receiver}. A crash loses only a suffix that was not
 * yet durable, and never part of a record. The receiver makes one call at a time.
 */
public interface Journal {
  /** Hands back what earlier runs appended, in order. Each buffer holds whole records. */
  void replay(Consumer<ByteBuffer> records);

  /** Copies the remaining bytes of one record to the end of the journal, without waiting. */
  void append(ByteBuffer record);

  /** Runs the task once everything appended so far is durable; never, if the journal fails. */
  void whenDurable(Runnable task);

  /**
   * Says that a change could not be appended, as when memory has run out. The receiver turns every
   * later call away, and the journal may stop as after a failed write.
   */
  default void fail(Throwable cause) {}

  /** Whether so much waits to be written that new calls should be turned away. */
  default boolean isCongested() {
    return false;
  }

  /**
   * Begins a compaction if one is due, and says whether it did. The receiver then appends its whole
   * state again, among new records, and calls {@link #endCompaction}.
   */
  default boolean beginCompactionIfDue() {
    return false;
  }

  /** Once what has been appended is durable, all from before the compaction began may go. */
  default void endCompaction() {}
}
