package dev.semel.engine.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * The part of an effect that never changes.
 *
 * @param handler the outcome handler's name, or empty if there is none
 */
public record Intent(String handler, String context, String path, byte[] body) {
  public boolean hasHandler() {
    return !handler.isEmpty();
  }

  void writeHead(ByteWriter out) {
    out.text(handler).text(context).text(path);
  }

  /** The two readers may be the same. */
  static Intent readFrom(ByteReader head, ByteReader body) {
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
