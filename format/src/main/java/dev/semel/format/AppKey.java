package dev.semel.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.Arrays;

/**
 * One key of one application: whose records a handler sees.
 *
 * @param prefix what the keys of all its rows start with
 */
public record AppKey(String app, String key, byte[] prefix) {
  /** The application that holds the cluster's map, and takes no message. */
  public static final String MAP_APP = "semel";

  private static final byte RECORD = 'r';
  private static final byte IDEMPOTENCY_RECORD = 'i';
  private static final byte PIN = 'p';
  private static final int CALL_COUNT = 0xFF;

  public static AppKey of(String app, String key) {
    ByteWriter prefix = new ByteWriter().int8(RowKey.APP_KEY).text(app).text(key);
    return new AppKey(app, key, prefix.toArray());
  }

  public static AppKey parse(byte[] prefix) {
    ByteReader in = new ByteReader(prefix);
    in.skip(1);
    return new AppKey(in.text(), in.text(), prefix);
  }

  public byte[] record(String name) {
    return row(RECORD, name);
  }

  public byte[] firstRecordKey() {
    return record("");
  }

  /** A record that no handler can name, since UTF-8 has no byte 255. It counts a chain's calls. */
  public byte[] callCount(long hash) {
    ByteWriter out = new ByteWriter(prefix.length + 16).raw(prefix, 0, prefix.length);
    return out.int8(RECORD).int8(CALL_COUNT).int64(hash).toArray();
  }

  /** The row that says until when a timer keeps one of this key's records. */
  public byte[] pinOf(byte[] record) {
    byte[] pin = record.clone();
    pin[prefix.length] = PIN;
    return pin;
  }

  /** Whether one of this key's records is a {@link #callCount}. */
  public boolean isCallCount(byte[] rowKey) {
    return rowKey.length > prefix.length + 1 && rowKey[prefix.length + 1] == (byte) CALL_COUNT;
  }

  public byte[] idempotencyRecord(String idempotencyKey) {
    return row(IDEMPOTENCY_RECORD, idempotencyKey);
  }

  public static boolean isIdempotencyRecord(byte[] rowKey) {
    ByteReader in = new ByteReader(rowKey);
    if (in.int8() != RowKey.APP_KEY) {
      return false;
    }
    in.skip(in.varint32());
    in.skip(in.varint32());
    return in.int8() == IDEMPOTENCY_RECORD;
  }

  private byte[] row(byte kind, String name) {
    byte[] text = name.getBytes(UTF_8);
    byte[] bytes = Arrays.copyOf(prefix, prefix.length + 1 + text.length);
    bytes[prefix.length] = kind;
    System.arraycopy(text, 0, bytes, prefix.length + 1, text.length);
    return bytes;
  }
}
