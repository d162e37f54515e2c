package dev.semel.engine.entry;

import dev.semel.base.ByteReader;

/**
 * The format version that starts every entry and the group metadata row. The version in that row
 * covers all of the group's rows.
 */
final class EntryFormat {
  static final int VERSION = 2;

  /** The kinds of mutation in an entry. The order is part of the format. */
  enum Mutation {
    APP_KEY,
    PUT,
    DELETE,
    COMMAND_ID,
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
