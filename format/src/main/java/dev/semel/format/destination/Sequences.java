package dev.semel.format.destination;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Range;
import dev.semel.format.entry.Applier;
import java.util.ArrayList;
import java.util.List;

/**
 * One destination's effect counters. The primary and the {@link Applier} both update them through
 * {@link #issue} and {@link #close}, so they agree.
 */
public final class Sequences {
  /**
   * A receiver that is this far ahead of a restored log may have seen another restore's jump. Jumps
   * are made from the time of day, so those of two restores 8 s apart differ by this much. A lost
   * log that issued so many has long closed the copy's effects, which are then unknown anyway.
   */
  private static final long SIGN_OF_A_JUMP = 1L << 23;

  /** See {@link #timesUncertain}. A restore adds at most two ranges. */
  public final List<Range> uncertain = new ArrayList<>();

  private long issued;
  private long highestClosed;
  private long open;
  private long lastWithHandler;
  private final SequenceSet excused = new SequenceSet();

  /** Returns the new effect's sequence. */
  public long issue(boolean hasHandler) {
    issued++;
    open++;
    if (hasHandler) {
      lastWithHandler = issued;
    }
    return issued;
  }

  public void close(long sequence) {
    open--;
    highestClosed = Math.max(highestClosed, sequence);
  }

  /**
   * Passes over the sequences up to this one, which no effect will have, after a restore below
   * feature level 5. If the receiver has served another restored history, that may have parted from
   * this one anywhere.
   */
  public void skipThrough(long sequence, ReceiverRecord receiver) {
    if (showsAnotherRestore(receiver)) {
      markUncertainAbove(0);
    }
    issued = sequence;
  }

  /** Whether a receiver seems to have served a history that another restore began. */
  private boolean showsAnotherRestore(ReceiverRecord receiver) {
    return receiver.highest() - issued >= SIGN_OF_A_JUMP;
  }

  public void markUncertainAbove(long sequence) {
    if (open == 0) {
      uncertain.clear();
    } else if (sequence < issued) {
      uncertain.add(new Range(sequence + 1, issued));
    }
  }

  /**
   * How often a restore has found that a lost history may have lacked the entry which issued this
   * sequence. That history may then have made the same action under another ID and key, or another
   * action under the same ID.
   */
  public int timesUncertain(long sequence) {
    return uncertain.isEmpty()
        ? 0
        : (int)
            uncertain.stream()
                .filter(it -> it.first() <= sequence && sequence <= it.last())
                .count();
  }

  public void setExcused(Range range, boolean isExcused) {
    if (isExcused) {
      excused.add(range);
    } else {
      excused.remove(range);
    }
  }

  /**
   * The sequences that a fenced receiver need not know when they are reported closed: those that
   * were given up or skipped, or whose loss an operator has accepted. Each leaves this set once the
   * receiver has closed it, since the receiver must know it from then on.
   */
  public SequenceSet excused() {
    return excused;
  }

  public long issued() {
    return issued;
  }

  public long highestClosed() {
    return highestClosed;
  }

  /** How many effects have rows: those that are open, and those with a pending outcome. */
  public long open() {
    return open;
  }

  /** No fewer than the open effects that have outcome handlers. */
  public long mostOpenWithHandler() {
    return Math.min(open, lastWithHandler);
  }

  /** No effect above this sequence has an outcome handler. */
  public long lastWithHandler() {
    return lastWithHandler;
  }

  public void writeTo(ByteWriter out) {
    out.varint(issued).varint(highestClosed).varint(open).varint(lastWithHandler);
    excused.writeTo(out);
  }

  public static Sequences readFrom(ByteReader in, int level) {
    Sequences sequences = new Sequences();
    sequences.issued = in.varint();
    sequences.highestClosed = in.varint();
    sequences.open = in.varint();
    sequences.lastWithHandler = in.varint();
    if (level >= FeatureLevel.EFFECT_PAGES) {
      sequences.excused.addFrom(in);
    }
    return sequences;
  }
}
