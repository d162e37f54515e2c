package dev.semel.format;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import java.util.HexFormat;

/**
 * Keeps a handler from a key on which it has hung. It is a row of {@link SystemTable#BARS}.
 *
 * @param id eight random hexadecimal digits, so a run that hangs after a lift makes a new bar
 * @param handler such as "command place of shop"
 * @param node where the run was
 * @param atMillis since 1970
 * @param endMillis by the group's clock, or {@link #UNTIL_LIFTED}
 */
public record Bar(String id, String handler, String key, int node, long atMillis, long endMillis) {
  /** The end of a bar whose run could not be stopped, and has not ended since. */
  public static final long UNTIL_LIFTED = Long.MAX_VALUE;

  public static Bar decode(byte[] value) {
    ByteReader in = new ByteReader(value);
    return new Bar(in.text(), in.text(), in.text(), in.int32(), in.int64(), in.int64());
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().text(id).text(handler).text(key);
    return out.int32(node).int64(atMillis).int64(endMillis).toArray();
  }

  public byte[] rowKey() {
    return SystemTable.BARS.key().int32(HexFormat.fromHexDigits(id)).toArray();
  }

  public boolean needsLift() {
    return endMillis == UNTIL_LIFTED;
  }

  public Bar endingAt(long millis) {
    return new Bar(id, handler, key, node, atMillis, millis);
  }

  /** Quotes a key so that it cannot break a line of the log or steer a terminal. */
  public static String quoted(String key) {
    return '"' + key.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}\"]", "?") + '"';
  }
}
