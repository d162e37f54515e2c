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

  // The cells of one slot. The last holds the size in bytes, and in its lowest bit whether the
  // effect has a handler.
  private static final int OP = 0;
  private static final int COMMAND_ID = 1;
  private static final int SIZE = 2;
  private static final int CELLS = 3;

  private @Nullable EffectRow[] rows = new EffectRow[LEAST_CAPACITY];
  private long[] cells = new long[CELLS * LEAST_CAPACITY];
  private int count;

  // The ring covers the sequences from first up to end. Those from unsent on have had no call.
  private long first;
  private long unsent;
  private long end;

  /** The op that emitted the sequence {@link #unsent}, if there is one. */
  private long unsentOp;

  public boolean holds(long sequence) {
    return sequence >= first && sequence < end && rows[index(sequence)] != null;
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
    return Objects.requireNonNull(rows[index(sequence)], "the slot is empty");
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
    return end - first == rows.length && count <= rows.length / SPARSE && first < unsent;
  }

  void add(long sequence, EffectRow row, long op, int bytes) {
    if (count == 0) {
      first = sequence;
      unsent = sequence;
      end = sequence;
    }
    Invariant.check(sequence == end, "effects get their slots in order of sequence");
    if (end - first == rows.length) {
      resize(2 * rows.length);
    }
    int index = index(sequence);
    rows[index] = row;
    cells[CELLS * index + OP] = op;
    cells[CELLS * index + COMMAND_ID] = row.commandId();
    cells[CELLS * index + SIZE] = (long) bytes << 1 | (row.intent().hasHandler() ? 1 : 0);
    unsentOp = unsent == end ? op : unsentOp;
    end++;
    count++;
  }

  void remove(long sequence) {
    Invariant.check(holds(sequence) && sequence < unsent, "a slot is freed once, after its turn");
    rows[index(sequence)] = null;
    count--;
    if (sequence == first) {
      do {
        first++;
      } while (first < unsent && rows[index(first)] == null);
    }
  }

  /** Gives back the memory that a burst has left unused. */
  void shrink() {
    if (rows.length > LEAST_CAPACITY && end - first < rows.length / (2 * SPARSE)) {
      resize(rows.length / 2);
    }
  }

  /** Visits the sequences in ascending order. The action may remove the one that it is given. */
  void forEach(LongConsumer action) {
    for (long sequence = first; sequence < end; sequence++) {
      if (rows[index(sequence)] != null) {
        action.accept(sequence);
      }
    }
  }

  /** {@link Long#MAX_VALUE} if no effect here has a handler. */
  long leastCommandIdWithHandler() {
    long least = Long.MAX_VALUE;
    for (long sequence = first; sequence < end; sequence++) {
      if (rows[index(sequence)] != null && hasHandler(sequence)) {
        least = Math.min(least, commandId(sequence));
      }
    }
    return least;
  }

  private void resize(int capacity) {
    @Nullable EffectRow[] newRows = new EffectRow[capacity];
    long[] newCells = new long[CELLS * capacity];
    for (long sequence = first; sequence < end; sequence++) {
      int to = (int) sequence & (capacity - 1);
      newRows[to] = rows[index(sequence)];
      System.arraycopy(cells, CELLS * index(sequence), newCells, CELLS * to, CELLS);
    }
    rows = newRows;
    cells = newCells;
  }

  private long cell(long sequence, int which) {
    return cells[CELLS * index(sequence) + which];
  }

  private int index(long sequence) {
    return (int) sequence & (rows.length - 1);
  }
}
