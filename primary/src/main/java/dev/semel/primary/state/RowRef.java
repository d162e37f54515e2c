package dev.semel.primary.state;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.rows.KeyHash;
import dev.semel.rows.KeyShape;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One row of the pending state as it was found, which may be absent. It points into the index's
 * memory, so it is valid only until the primary's next tick, and until the row is written through
 * another reference.
 */
@SuppressWarnings("InconsistentHashCode") // A primary derives each hint from its key.
public final class RowRef {
  /** The page ID of a row that the index does not hold. */
  static final int NO_PAGE = 0;

  /** Rows are sorted into this many classes by their {@link KeyShape}. */
  static final int CLASSES = 16;

  /** Never modified. */
  public final byte[] key;

  private final int hint;

  /** The bucket that holds the row, expired or not; {@link Change#NOTHING} if none does. */
  long bucket = Change.NOTHING;

  int pageId = NO_PAGE;

  /** False while the row is being fetched. Until then nothing reads or writes it. */
  boolean loaded = true;

  /** What holds the value, or null if the row is absent. */
  private byte @Nullable [] source;

  private int valueStart;
  private int valueLength;

  RowRef(byte[] key, int hint) {
    this.key = key;
    this.hint = hint;
  }

  /** The salt keeps clients from choosing keys that collide. */
  static RowRef of(byte[] key, long salt) {
    int hash = (int) KeyHash.of(key, 0, key.length, salt);
    int shape = Long.numberOfTrailingZeros(KeyShape.bitOf(key));
    return new RowRef(key, (hash & -CLASSES) | (shape & (CLASSES - 1)));
  }

  public boolean isLoaded() {
    return loaded;
  }

  /** The hash by which the index finds it. Its lowest bits are its class. */
  public int hint() {
    return hint;
  }

  public long bucket() {
    return bucket;
  }

  /** The size of the value, or 0 if the row is absent or not loaded. */
  public int valueBytes() {
    return source == null ? 0 : valueLength;
  }

  /** Whether both refer to the same row. */
  @Override
  public boolean equals(Object other) {
    return other instanceof RowRef ref && Arrays.equals(key, ref.key);
  }

  @Override
  public int hashCode() {
    return hint;
  }

  boolean exists() {
    return source != null;
  }

  byte @Nullable [] copyValue() {
    return source == null ? null : Arrays.copyOfRange(source, valueStart, valueStart + valueLength);
  }

  /** Appends the value, or returns false if the row is absent. */
  boolean appendValue(ByteWriter out) {
    if (source != null) {
      out.raw(source, valueStart, valueLength);
    }
    return source != null;
  }

  /** Replaces the value in its page, if the new one has the same length. */
  boolean tryOverwrite(byte[] values, int start, int length) {
    if (source == null || length != valueLength) {
      return false;
    }
    System.arraycopy(values, start, source, valueStart, length);
    return true;
  }

  boolean pointsAt(int id, int row) {
    return pageId == id && valueStart == RowPage.valueStart(row, key);
  }

  void pointAt(int id, byte[] page, int row) {
    pageId = id;
    valueStart = RowPage.valueStart(row, key);
    valueLength = RowPage.valueLength(page, row);
    source = valueLength == RowPage.ABSENT ? null : page;
    bucket = RowPage.bucket(page, row);
  }
}
