package dev.semel.primary.port;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * The bytes of a disk that each kind of work may still take. Each kind stops at 0, and so leaves
 * room for the next.
 *
 * @param forFreeing for deletions, and for the copies of records that let expiry pass open effects
 */
public record DiskRoom(long forCommands, long forOutcomes, long forFreeing) {
  public static final DiskRoom AMPLE = new DiskRoom(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  /**
   * One part in this many of the room may be logged before it is renewed. It can be five renewals
   * old, and a byte in the log takes another in the store.
   */
  private static final int PARTS = 16;

  /** Whether some room still lasts, after this much was logged since it was renewed. */
  public static boolean allows(long roomBytes, long loggedBytes) {
    return loggedBytes * PARTS < roomBytes;
  }

  public boolean isShort() {
    return forCommands == 0;
  }

  /** What a {@link SpoolFile} would still take, at least. */
  public long forSpool() {
    return Math.max(0, forOutcomes - SpoolFile.LEFT_FREE_BYTES);
  }

  public void writeTo(ByteWriter out) {
    out.varint(forCommands).varint(forOutcomes).varint(forFreeing);
  }

  public static DiskRoom readFrom(ByteReader in) {
    return new DiskRoom(in.varint(), in.varint(), in.varint());
  }
}
