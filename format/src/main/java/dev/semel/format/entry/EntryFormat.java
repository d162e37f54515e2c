package dev.semel.format.entry;

import dev.semel.base.ByteReader;
import dev.semel.format.EntryTime;
import dev.semel.format.FeatureLevel;
import dev.semel.format.GroupField;
import dev.semel.format.destination.Sequences;

/**
 * The layout of an entry of decisions: a header, then <i>steps</i>, then blocks. Every replica
 * follows the steps, which are short. It stores the blocks, which hold the rows with a lifetime,
 * without opening them. A block's tail holds the rows of effects, and is opened only for an effect
 * that is still open at a checkpoint or a take-over.
 */
final class EntryFormat {

  /** A step starts with a varint that has its kind in this many low bits, above them a number. */
  static final int STEP_BITS = 4;

  /** With these low bits, the kind is this plus the number, and the step's own number follows. */
  static final int ESCAPE = (1 << STEP_BITS) - 1;

  /** The kinds of step. The order is part of the format. */
  enum Step {
    /** Of a permanent row. The number is how much of its key the last such row's key shares. */
    PUT,
    DELETE,
    /**
     * This and the next two take the next effect row from the tails. The number is a destination.
     */
    EMIT,
    EMIT_WITH_HANDLER,
    AMEND,
    CLOSE,
    DESTINATION,
    /** For the entries after this one. */
    DICTIONARY,
    /** For this entry's blocks, and later ones. */
    ROW_HASH,
    /** The number is the group's feature level from here on. */
    FEATURE_LEVEL,
    /** Adds a range to a destination's {@link Sequences#excused} sequences, or removes one. */
    EXCUSE,
    /** Passes over a destination's next sequences, which a lost part of the log had issued. */
    SKIP,
    /** Sets the {@link GroupField} whose tag is the number. */
    GROUP_FIELD,
    /** Closes an effect, and logs the answer that its handler got. Only a restore reads that. */
    CLOSE_WITH_ANSWER,
    /** Makes a destination's sequences above a given one {@link Sequences#timesUncertain}. */
    UNCERTAIN,
    /** As {@link #PUT}, of a row that is absent. */
    INSERT,
    /** Gives an effect its answer, and leaves the rest of its row as it is. */
    ANSWER,
  }

  private EntryFormat() {}

  /** Passes over what follows an entry's level, up to its steps. */
  static void skipHeader(ByteReader in, int level) {
    if (level >= FeatureLevel.TAGGED_FIELDS) {
      EntryTime.readFrom(in);
    }
    in.varint(); // The clock.
    in.varint(); // The expiry watermark.
    in.varint(); // The rise of the last command ID.
  }
}
