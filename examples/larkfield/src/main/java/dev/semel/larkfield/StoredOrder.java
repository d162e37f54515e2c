package dev.semel.larkfield;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An order's record: the submitted bytes, behind a header from which outcome handlers get its
 * {@link OrderSummary} without parsing it again. The header points at the address within the order,
 * and holds a copy only if the client escaped it in some other way than {@link JsonText} does.
 *
 * <pre>format:1 channels:1 cents:8 addressAt:4 addressLength:2 orderAt:2 [address] order</pre>
 */
record StoredOrder(byte[] bytes) {
  private static final byte FORMAT = 1;
  private static final int CHANNELS = 1;
  private static final int CENTS = 2;
  private static final int ADDRESS_AT = 10;
  private static final int ADDRESS_LENGTH = 14;
  private static final int ORDER_AT = 16;
  private static final int HEADER_BYTES = 18;

  /** A bit beside the channels. Before 2.0.0 an order had no progress until its first outcome. */
  private static final int PLACED_WITH_PROGRESS = 0x40;

  StoredOrder {
    if (bytes[0] != FORMAT) {
      throw new IllegalStateException("an order is stored in the unknown format " + bytes[0]);
    }
  }

  static StoredOrder of(OrderSummary summary, byte[] submitted) {
    byte[] address = summary.address();
    int found = indexOf(address, submitted);
    int copied = found < 0 ? address.length : 0;
    return new StoredOrder(
        ByteBuffer.allocate(HEADER_BYTES + copied + submitted.length)
            .put(FORMAT)
            .put((byte) (summary.channels() | PLACED_WITH_PROGRESS))
            .putLong(summary.cents())
            .putInt(HEADER_BYTES + Math.max(found, 0))
            .putChar((char) address.length)
            .putChar((char) (HEADER_BYTES + copied))
            .put(address, 0, copied)
            .put(submitted)
            .array());
  }

  OrderSummary summary(String id) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    int at = header.getInt(ADDRESS_AT);
    byte[] address = Arrays.copyOfRange(bytes, at, at + header.getChar(ADDRESS_LENGTH));
    int channels = bytes[CHANNELS] & ~PLACED_WITH_PROGRESS;
    return new OrderSummary(id, header.getLong(CENTS), address, channels);
  }

  boolean wasPlacedWithProgress() {
    return (bytes[CHANNELS] & PLACED_WITH_PROGRESS) != 0;
  }

  ByteBuffer submitted() {
    ByteBuffer all = ByteBuffer.wrap(bytes);
    return all.position(all.getChar(ORDER_AT));
  }

  private static int indexOf(byte[] part, byte[] whole) {
    for (int at = 0; at + part.length <= whole.length; at++) {
      if (whole[at] == part[0]
          && Arrays.equals(part, 0, part.length, whole, at, at + part.length)) {
        return at;
      }
    }
    return -1;
  }
}
