package dev.semel.format.message;

import dev.semel.format.SystemTable;
import java.nio.ByteBuffer;

/**
 * Names a message at the group that runs it, which keeps a <i>receipt</i> with the answer under it.
 *
 * @param group the one that sent it
 * @param call its {@link dev.semel.format.effect.Lineage#call}. A restored group may use a sequence
 *     again.
 */
public record Ticket(int group, long sequence, long call) {
  private static final int GROUP_OFFSET = SystemTable.RECEIPTS.key().size();

  public byte[] receiptKey() {
    return SystemTable.RECEIPTS.key().int32(group).int64(sequence).int64(call).toArray();
  }

  public static Ticket ofReceipt(byte[] key) {
    ByteBuffer in = ByteBuffer.wrap(key).position(GROUP_OFFSET);
    return new Ticket(in.getInt(), in.getLong(), in.getLong());
  }
}
