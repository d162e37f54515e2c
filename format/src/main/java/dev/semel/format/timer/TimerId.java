package dev.semel.format.timer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteReader;
import dev.semel.format.AppKey;
import dev.semel.format.SystemTable;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Names a timer. A key has at most one of each name. */
public record TimerId(AppKey appKey, String name) {
  private static final byte[] TABLE = SystemTable.TIMERS.key().toArray();

  /** What follows the table's byte in its row's key, and the due time in its index row's. */
  public byte[] encode() {
    byte[] prefix = appKey.prefix();
    byte[] text = name.getBytes(UTF_8);
    return ByteBuffer.allocate(prefix.length - 1 + text.length)
        .put(prefix, 1, prefix.length - 1)
        .put(text)
        .array();
  }

  public static TimerId decode(byte[] id) {
    ByteReader in = new ByteReader(id);
    AppKey appKey = AppKey.of(in.text(), in.text());
    return new TimerId(appKey, new String(id, in.position(), id.length - in.position(), UTF_8));
  }

  /** The key in {@link SystemTable#TIMERS} for an encoded ID. */
  public static byte[] rowKey(byte[] id) {
    return ByteBuffer.allocate(TABLE.length + id.length).put(TABLE).put(id).array();
  }

  /** The encoded ID in such a key. */
  public static byte[] inRowKey(byte[] rowKey) {
    return Arrays.copyOfRange(rowKey, TABLE.length, rowKey.length);
  }
}
