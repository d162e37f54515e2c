package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.vsr.log.Entry;
import org.jspecify.annotations.Nullable;

/**
 * When a primary sealed an entry of decisions.
 *
 * @param wallMillis the time by a majority's clocks, which may go back. Below level 8 it may be
 *     that of the primary's clock alone.
 * @param hybrid the group's hybrid logical clock: the latest wall time that its log has shown, in
 *     milliseconds, above a count of 16 bits. It rises with every entry, in all views, so the
 *     entries up to any reading are a prefix of the log.
 */
public record EntryTime(long wallMillis, long hybrid) {
  /** The time of a log in which no entry has one. */
  public static final EntryTime NONE = new EntryTime(0, 0);

  private static final int COUNT_BITS = 16;

  /**
   * Reads only the entry's first few bytes. It returns null for an entry that holds no decisions,
   * or that was written below {@link FeatureLevel#TAGGED_FIELDS}.
   */
  public static @Nullable EntryTime of(Entry entry) {
    ByteReader in = entry.bodyReader();
    return entry.kind() == Entry.Kind.DECISIONS
            && FeatureLevel.read(in, "an entry") >= FeatureLevel.TAGGED_FIELDS
        ? readFrom(in)
        : null;
  }

  /** The highest reading of the hybrid clock that belongs to this millisecond. */
  public static long lastHybridAt(long wallMillis) {
    return ((wallMillis + 1) << COUNT_BITS) - 1;
  }

  /** The wall time in the hybrid clock. It is ahead of {@link #wallMillis} after a faster clock. */
  public long hybridMillis() {
    return hybrid >>> COUNT_BITS;
  }

  /** The time of the entry after this one. */
  public EntryTime next(long nowMillis) {
    return new EntryTime(nowMillis, Math.max(hybrid + 1, nowMillis << COUNT_BITS));
  }

  public void writeTo(ByteWriter out) {
    out.varint(wallMillis).varint(hybrid - (wallMillis << COUNT_BITS));
  }

  public static EntryTime readFrom(ByteReader in) {
    long wallMillis = in.varint();
    return new EntryTime(wallMillis, (wallMillis << COUNT_BITS) + in.varint());
  }
}
