package dev.semel.engine.outbox.effect;

import dev.semel.base.Invariant;
import dev.semel.engine.entry.EffectRow;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The new effects of a fenced destination, from their emission to the end of their first call. Each
 * is a few cells in a ring, at its sequence. Nearly all effects close from here, so they need no
 * object, queue or map of their own. The {@link EffectTable} adds and removes them.
 */
public final class EffectSlots {
  private static final int LEAST_CAPACITY = 16;

  /** A full ring grows if more than one slot in this many is in use. */
  private static final int SPARSE = 4;

  // The cells of one slot. The op is 0 while it is free. The last holds the size in bytes, and in
  // its lowest bit whether the
  // effect has a handler.
  private static final int OP = 0;
  private static final int COMMAND_ID = 1;
  private static final int SIZE = 2;
  private static final int CELLS = 3;

  // The references of one slot. The row is out of the cache by the time that its entry commits, so
  // a call finds the path and the body here.
  private static final int ROW = 0;
  private static final int PATH = 1;
  private static final int BODY = 2;

  private int capacity = LEAST_CAPACITY;
  private @Nullable Object[] references = new Object[CELLS * LEAST_CAPACITY];
  private long[] cells = new long[CELLS * LEAST_CAPACITY];
  private int count;

  // The ring covers the sequences from first up to end. Those from unsent on have had no call.
  private long first;
  private long unsent;
  private long end;

  /** The op that emitted the sequence {@link #unsent}, if there is one. */
  private long unsentOp;

  @SuppressWarnings("ShortCircuitBoolean")
  public boolean holds(long sequence) {
    // Both arrays are read here, so that their cache misses overlap.
    return sequence >= first
        && sequence < end
        && (isUsed(sequence) & references[CELLS * index(sequence) + ROW] != null);
  }

  public int unsentCount() {
    return (int) (end - unsent);
  }

  /** Whether an effect that has had no call was emitted by this op or an earlier one. */
  public boolean hasUnsentThrough(long op) {
    return unsent < end && unsentOp <= op;
  }

  /** Returns the sequence of the oldest unsent effect, which counts as sent from now on. */
  public long takeUnsent() {
    Invariant.check(unsent < end, "only an effect that has had no call is sent from its slot");
    unsentOp = cells[CELLS * index(unsent + 1) + OP];
    return unsent++;
  }

  public EffectRow row(long sequence) {
    return (EffectRow) reference(sequence, ROW);
  }

  public String path(long sequence) {
    return (String) reference(sequence, PATH);
  }

  public byte[] body(long sequence) {
    return (byte[]) reference(sequence, BODY);
  }

  public int bytes(long sequence) {
    return (int) (cell(sequence, SIZE) >> 1);
  }

  public boolean hasHandler(long sequence) {
    return (cell(sequence, SIZE) & 1) != 0;
  }

  public long commandId(long sequence) {
    return cell(sequence, COMMAND_ID);
  }

  long op(long sequence) {
    return cell(sequence, OP);
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** The lowest sequence here. There must be one. */
  long first() {
    return first;
  }

  /** Whether the oldest effect must leave, because a few slow calls would make the ring grow. */
  boolean isHeldUpByFirst() {
    return end - first == capacity && count <= capacity / SPARSE && first < unsent;
  }

  void add(long sequence, EffectRow row, long op, int bytes) {
    if (count == 0) {
      first = sequence;
      unsent = sequence;
      end = sequence;
    }
    Invariant.check(sequence == end, "effects get their slots in order of sequence");
    if (end - first == capacity) {
      resize(2 * capacity);
    }
    int index = index(sequence);
    references[CELLS * index + ROW] = row;
    references[CELLS * index + PATH] = row.intent().path();
    references[CELLS * index + BODY] = row.intent().body();
    cells[CELLS * index + OP] = op;
    cells[CELLS * index + COMMAND_ID] = row.commandId();
    cells[CELLS * index + SIZE] = (long) bytes << 1 | (row.intent().hasHandler() ? 1 : 0);
    unsentOp = unsent == end ? op : unsentOp;
    end++;
    count++;
  }

  void remove(long sequence) {
    Invariant.check(holds(sequence) && sequence < unsent, "a slot is freed once, after its turn");
    int at = CELLS * index(sequence);
    cells[at + OP] = 0;
    references[at + ROW] = null;
    references[at + PATH] = null;
    references[at + BODY] = null;
    count--;
    if (sequence == first) {
      do {
        first++;
      } while (first < unsent && !isUsed(first));
    }
  }

  /** Gives back the memory that a burst has left unused. */
  void shrink() {
    if (capacity > LEAST_CAPACITY && end - first < capacity / (2 * SPARSE)) {
      resize(capacity / 2);
    }
  }

  /** Visits the sequences in ascending order. The action may remove the one that it is given. */
  void forEach(LongConsumer action) {
    for (long sequence = first; sequence < end; sequence++) {
      if (isUsed(sequence)) {
        action.accept(sequence);
      }
    }
  }

  /** {@link Long#MAX_VALUE} if no effect here has a handler. */
  long leastCommandIdWithHandler() {
    long least = Long.MAX_VALUE;
    for (long sequence = first; sequence < end; sequence++) {
      if (isUsed(sequence) && hasHandler(sequence)) {
        least = Math.min(least, commandId(sequence));
      }
    }
    return least;
  }

  private void resize(int newCapacity) {
    @Nullable Object[] newReferences = new Object[CELLS * newCapacity];
    long[] newCells = new long[CELLS * newCapacity];
    for (long sequence = first; sequence < end; sequence++) {
      int to = CELLS * ((int) sequence & (newCapacity - 1));
      System.arraycopy(references, CELLS * index(sequence), newReferences, to, CELLS);
      System.arraycopy(cells, CELLS * index(sequence), newCells, to, CELLS);
    }
    references = newReferences;
    cells = newCells;
    capacity = newCapacity;
  }

  private boolean isUsed(long sequence) {
    return op(sequence) != 0;
  }

  private Object reference(long sequence, int which) {
    return Objects.requireNonNull(references[CELLS * index(sequence) + which], "the slot is empty");
  }

  private long cell(long sequence, int which) {
    return cells[CELLS * index(sequence) + which];
  }

  private int index(long sequence) {
    return (int) sequence & (capacity - 1);
  }
}
