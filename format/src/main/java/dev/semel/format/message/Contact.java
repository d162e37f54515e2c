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
 * @param restartOp the op of the other's last full restart before that batch, or {@link #UNKNOWN}
 * @param restartHasGap whether that restart, from old disks, has lost such a part
 */
public record Contact(long heardOp, boolean hasGap, long restartOp, boolean restartHasGap) {
  /** Builds below feature level 8 neither send nor store the op of a restart. */
  public static final long UNKNOWN = -1;

  private static final Contact NONE = unheard(false);

  public static Contact unheard(boolean hasGap) {
    return new Contact(0, hasGap, UNKNOWN, false);
  }

  /** This, after a batch that was sent at an op and after a restart. */
  public Contact after(long op, long sendersRestartOp) {
    if (sendersRestartOp == UNKNOWN || restartOp == UNKNOWN || sendersRestartOp == restartOp) {
      return op > heardOp ? new Contact(op, hasGap, sendersRestartOp, restartHasGap) : this;
    } else if (op < restartOp) {
      return this; // It may have been on its way since before the restart that is known.
    }
    // A sound restart comes after every committed entry, and so after all that was heard before it.
    boolean isGap = heardOp >= sendersRestartOp;
    return new Contact(isGap ? op : Math.max(op, heardOp), hasGap, sendersRestartOp, isGap);
  }

  public static byte[] rowKey(int group) {
    return SystemTable.CONTACTS.key().int32(group).toArray();
  }

  public static int groupOf(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getInt(rowKey.length - Integer.BYTES);
  }

  /** Its length is fixed, so that a primary can overwrite it in place. */
  public byte[] encode() {
    return new ByteWriter(2 * Long.BYTES + 2)
        .int64(heardOp)
        .bool(hasGap)
        .int64(restartOp)
        .bool(restartHasGap)
        .toArray();
  }

  public static Contact decode(byte @Nullable [] value) {
    if (value == null) {
      return NONE;
    }
    ByteReader in = new ByteReader(value);
    long heardOp = in.int64();
    boolean hasGap = in.bool();
    return in.hasMore()
        ? new Contact(heardOp, hasGap, in.int64(), in.bool())
        : new Contact(heardOp, hasGap, UNKNOWN, false);
  }
}
