package dev.semel.format.effect;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * The part of an effect that never changes.
 *
 * @param handler the outcome handler's name, or empty if there is none
 * @param idempotencyKey the key that the handler chose for a third party, as it is sent; or empty
 */
public record Intent(
    String handler, String context, String path, byte[] body, String idempotencyKey) {
  /**
   * An intent's options are a varint of flags, and then a field for each flag that is set. There is
   * only this flag, since all later fields are {@link EffectField}s.
   */
  private static final int HAS_IDEMPOTENCY_KEY = 1;

  public Intent(String handler, String context, String path, byte[] body) {
    this(handler, context, path, body, "");
  }

  public boolean hasChosenKey() {
    return !idempotencyKey.isEmpty();
  }

  boolean hasOptions() {
    return hasChosenKey();
  }

  public boolean hasHandler() {
    return !handler.isEmpty();
  }

  void writeHead(ByteWriter out) {
    out.text(handler).text(context).text(path);
  }

  void writeOptions(ByteWriter out) {
    out.varint(HAS_IDEMPOTENCY_KEY).text(idempotencyKey);
  }

  public Intent withOptionsFrom(ByteReader in) {
    return new Intent(handler, context, path, body, readOptions(in));
  }

  static void skipOptions(ByteReader in) {
    readOptions(in);
  }

  private static String readOptions(ByteReader in) {
    long flags = in.varint();
    if ((flags & ~HAS_IDEMPOTENCY_KEY) != 0) {
      throw new ByteReader.Malformed("unknown options of an effect: " + flags);
    }
    return (flags & HAS_IDEMPOTENCY_KEY) != 0 ? in.text() : "";
  }

  /** Reads all but the options. The two readers may be the same. */
  public static Intent readFrom(ByteReader head, ByteReader body) {
    return new Intent(head.text(), head.text(), head.text(), body.bytes());
  }

  /** Passes over all but the body without building it, and tells whether there is a handler. */
  static boolean skipHead(ByteReader in) {
    int handlerLength = in.varint32();
    in.skip(handlerLength);
    in.skip(in.varint32());
    in.skip(in.varint32());
    return handlerLength > 0;
  }
}
