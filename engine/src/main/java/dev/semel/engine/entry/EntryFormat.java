package dev.semel.engine.entry;

import dev.semel.base.ByteReader;

/**
 * The version that starts every entry and the tally row; the tally's covers all of a group's rows.
 */
final class EntryFormat {
  static final int VERSION = 2;

  /** The steps that an entry is made of. The order is part of the format. */
  enum Mutation {
    SUBJECT,
    PUT,
    DELETE,
    ORIGIN,
    EMIT,
    CLOSE,
    AMEND,
    DESTINATION,
    /** An effect with the same body as the one before it in the entry. */
    EMIT_SAME_BODY,
    DICTIONARY,
    /** The nonce of the next effect. */
    NONCE
  }

  private EntryFormat() {}

  static int readVersion(ByteReader in, String what) {
    int version = in.int8();
    if (version < 1 || version > VERSION) {
      throw new ByteReader.Malformed(
          what + " has format " + version + ", and this Semel reads only formats 1 to " + VERSION);
    }
    return version;
  }
}
