package dev.semel.format.message;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.SystemTable;
import dev.semel.format.entry.FullRestart;
import dev.semel.format.message.Epochs.Epoch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a group has heard from another.
 *
 * @param heardOp the furthest that the other's log had come when it sent a batch, in this history
 * @param hasGap whether a restore has lost a part of the other's log that this group had heard of
 * @param epoch the other's epoch at that batch
 * @param epochHasGap whether that epoch began from old disks, which lacked such a part
 * @param doubtedMillis a lost history of the other may have sent what it can have had by this time
 * @param heardByMillis if the epoch is unknown, a time by which that batch had come; or {@link
 *     Long#MAX_VALUE}. Level 7 drops it with the epoch, whenever it stores a later op.
 */
public record Contact(
    long heardOp,
    boolean hasGap,
    Epoch epoch,
    boolean epochHasGap,
    long doubtedMillis,
    long heardByMillis) {
  private static final Contact NONE = unheard(false);

  public Contact(
      long heardOp, boolean hasGap, Epoch epoch, boolean epochHasGap, long doubtedMillis) {
    this(heardOp, hasGap, epoch, epochHasGap, doubtedMillis, Long.MAX_VALUE);
  }

  public static Contact unheard(boolean hasGap) {
    return new Contact(0, hasGap, Epoch.UNKNOWN, false, 0);
  }

  /** This, at a full restart of its own group, which had stopped at that time. */
  public Contact atRestart(long stoppedMillis) {
    return heardOp == 0 || !epoch.equals(Epoch.UNKNOWN) || heardByMillis != Long.MAX_VALUE
        ? this
        : new Contact(heardOp, hasGap, epoch, epochHasGap, doubtedMillis, stoppedMillis);
  }

  /** This, after a batch that was sent at an op. */
  public Contact after(long op, Epochs senders) {
    Epoch now = senders.newestFirst().isEmpty() ? Epoch.UNKNOWN : senders.current();
    if (heardOp == 0 || now.equals(Epoch.UNKNOWN) || now.matches(epoch)) {
      return op > heardOp ? new Contact(op, hasGap, now, epochHasGap, doubtedMillis) : this;
    } else if (op < epoch.op() && now.millis() <= epoch.millis()) {
      return this; // It has been on its way since before the epoch that is known.
    } else if (heardOp >= endOp(senders)) {
      return new Contact(op, hasGap, now, true, Math.max(doubtedMillis, now.millis()));
    }
    long forgotten = senders.forgetsEndOf(epoch) ? senders.newestFirst().getLast().millis() : 0;
    return new Contact(
        Math.max(op, heardOp), hasGap, now, false, Math.max(doubtedMillis, forgotten));
  }

  /**
   * Where the sender's log leaves the epoch that was heard. A sound restart comes after every
   * committed entry, and so after all that was heard before it.
   */
  private long endOp(Epochs senders) {
    if (epoch.equals(Epoch.UNKNOWN)) {
      return senders.firstOp(it -> it.millis() > heardByMillis);
    }
    boolean isLost =
        epoch.isDated()
            ? senders.newestFirst().stream().noneMatch(epoch::matches)
                && !senders.forgetsEndOf(epoch)
            : epoch.op() > senders.current().op();
    return isLost ? 0 : senders.firstOp(it -> it.op() > epoch.op());
  }

  /** Whether a message with this {@link FullRestart#leadOf} may have run in a lost history. */
  public boolean doubts(int lead, Epochs senders) {
    return lead != 0
        && (epochHasGap
            || FullRestart.millisOfLead(lead, senders.stoppedMillis()) <= doubtedMillis);
  }

  public static byte[] rowKey(int group) {
    return SystemTable.CONTACTS.key().int32(group).toArray();
  }

  public static int groupOf(byte[] rowKey) {
    return ByteBuffer.wrap(rowKey).getInt(rowKey.length - Integer.BYTES);
  }

  /** Its length is fixed, so that a primary can overwrite it in place. */
  public byte[] encode() {
    return new ByteWriter(5 * Long.BYTES + 2)
        .int64(heardOp)
        .bool(hasGap)
        .int64(epoch.op())
        .bool(epochHasGap)
        .int64(epoch.millis())
        .int64(doubtedMillis)
        .int64(heardByMillis)
        .toArray();
  }

  public static Contact decode(byte @Nullable [] value) {
    if (value == null) {
      return NONE;
    }
    ByteReader in = new ByteReader(value);
    long heardOp = in.int64();
    boolean hasGap = in.bool();
    long epochOp = in.hasMore() ? in.int64() : Epoch.UNKNOWN.op();
    boolean epochHasGap = in.hasMore() && in.bool();
    Epoch epoch = new Epoch(epochOp, in.hasMore() ? in.int64() : 0);
    long doubtedMillis = in.hasMore() ? in.int64() : 0;
    long heardByMillis = in.hasMore() ? in.int64() : Long.MAX_VALUE;
    return new Contact(heardOp, hasGap, epoch, epochHasGap, doubtedMillis, heardByMillis);
  }
}
