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
  private static final byte[] MAP_PREFIX = prefixOf(MAP_APP);

  public static AppKey of(String app, String key) {
    int usualBytes = 3 + app.length() + key.length();
    ByteWriter out = new ByteWriter(usualBytes).int8(RowKey.APP_KEY).text(app).text(key);
    return new AppKey(app, key, out.size() == out.array().length ? out.array() : out.toArray());
  }

  /** Its records are the entries of one group's lists. No handler can run on the empty key. */
  public static AppKey ofLists(String app) {
    return of(app, "");
  }

  public static AppKey parse(byte[] prefix) {
    ByteReader in = new ByteReader(prefix);
    in.skip(1);
    return new AppKey(in.text(), in.text(), prefix);
  }

  public boolean isSameAs(AppKey other) {
    return Arrays.equals(prefix, other.prefix);
  }

  public byte[] record(String name) {
    return row(RECORD, name);
  }

  public byte[] firstRecordKey() {
    return record("");
  }

  /** The least key above those of the records whose names have this prefix. */
  public byte[] afterRecords(String namePrefix) {
    byte[] first = record(namePrefix);
    return new ByteWriter().raw(first, 0, first.length).int8(CALL_COUNT).toArray();
  }

  /** What the keys of all of an application's rows start with. */
  public static byte[] prefixOf(String app) {
    return new ByteWriter().int8(RowKey.APP_KEY).text(app).toArray();
  }

  /** Whether a row is a record that a handler has named, and that is not the cluster's own. */
  public static boolean isUsersRecord(byte[] rowKey) {
    if (rowKey[0] != RowKey.APP_KEY || Arrays.mismatch(rowKey, MAP_PREFIX) == MAP_PREFIX.length) {
      return false;
    }
    ByteReader in = new ByteReader(rowKey);
    in.skip(1);
    in.skip(in.varint32());
    int kind = prefixLength(rowKey);
    return in.varint32() > 0
        && rowKey[kind] == RECORD
        && (kind + 1 == rowKey.length || rowKey[kind + 1] != (byte) CALL_COUNT);
  }

  public static String nameOf(byte[] record) {
    int start = prefixLength(record) + 1;
    return new String(record, start, record.length - start, UTF_8);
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
    return rowKey[0] == RowKey.APP_KEY && rowKey[prefixLength(rowKey)] == IDEMPOTENCY_RECORD;
  }

  private static int prefixLength(byte[] rowKey) {
    ByteReader in = new ByteReader(rowKey);
    in.skip(1);
    in.skip(in.varint32());
    in.skip(in.varint32());
    return in.position();
  }

  private byte[] row(byte kind, String name) {
    byte[] text = name.getBytes(UTF_8);
    byte[] bytes = Arrays.copyOf(prefix, prefix.length + 1 + text.length);
    bytes[prefix.length] = kind;
    System.arraycopy(text, 0, bytes, prefix.length + 1, text.length);
    return bytes;
  }
}
