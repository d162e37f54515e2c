package dev.semel.format.message;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.SystemTable;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a group has heard from another.
 *
 * @param heardOp the furthest that the other's log had come when it sent a batch, in this history
 * @param hasGap whether a restore has lost a part of the other's log that this group had heard of
 */
public record Contact(long heardOp, boolean hasGap) {
  private static final Contact NONE = new Contact(0, false);

  public static byte[] rowKey(int group) {
    return SystemTable.CONTACTS.key().int32(group).toArray();
  }

  public static int groupOf(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getInt(rowKey.length - Integer.BYTES);
  }

  /** Its length is fixed, so that a primary can overwrite it in place. */
  public byte[] encode() {
    return new ByteWriter(Long.BYTES + 1).int64(heardOp).bool(hasGap).toArray();
  }

  public static Contact decode(byte @Nullable [] value) {
    if (value == null) {
      return NONE;
    }
    ByteReader in = new ByteReader(value);
    return new Contact(in.int64(), in.bool());
  }
}
