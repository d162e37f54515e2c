package dev.semel.larkfield;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Records;
import dev.semel.api.Transaction;
import java.nio.ByteBuffer;

/**
 * A customer's running totals. They are stored as a format byte and two longs.
 *
 * @param version rises by one with every command that succeeds, and with nothing else
 * @param orders how many orders were ever placed
 */
public record Customer(long version, long orders) {
  private static final String RECORD = "c";
  private static final byte FORMAT = 1;
  private static final Customer NEW = new Customer(0, 0);

  /** Opens an account ahead of the first order, which would otherwise do so. */
  public record Registration() {}

  static Customer of(Records records) {
    return records.get(RECORD, byte[].class).map(Customer::decode).orElse(NEW);
  }

  static byte[] register(Transaction tx, Registration registration) {
    return advance(tx, 0);
  }

  /** Counts a command, and returns its reply: the new version. */
  static byte[] advance(Transaction tx, int newOrders) {
    Customer before = of(tx);
    Customer after = new Customer(before.version + 1, before.orders + newOrders);
    tx.put(RECORD, after.encode());
    return ("{\"version\":" + after.version + "}").getBytes(UTF_8);
  }

  private byte[] encode() {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put(FORMAT)
        .putLong(version)
        .putLong(orders)
        .array();
  }

  private static Customer decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (in.get() != FORMAT) {
      throw new IllegalStateException("a customer is stored in the unknown format " + bytes[0]);
    }
    return new Customer(in.getLong(), in.getLong());
  }
}
