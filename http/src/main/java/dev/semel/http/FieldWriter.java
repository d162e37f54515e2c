package dev.semel.http;

import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;

/** Takes the header fields of one message as it is written, so that they need not be in a list. */
public interface FieldWriter {
  void field(CharSequence name, CharSequence value);

  /** Adds a field whose value is a prefix and then a number, which is not negative, in decimal. */
  default void number(AsciiString name, AsciiString prefix, long number) {
    field(name, prefix.toString() + number);
  }

  /** Adds a field whose value is a range of bytes, which are copied. */
  default void bytes(AsciiString name, byte[] value, int offset, int length) {
    field(name, new String(value, offset, length, StandardCharsets.ISO_8859_1));
  }

  default void fields(Headers headers) {
    for (int i = 0; i < headers.size(); i++) {
      field(headers.name(i), headers.value(i));
    }
  }

  /**
   * Adds fields that many messages share. HTTP/2 encodes the list once and then copies the bytes,
   * so the list must never change.
   */
  default void sharedFields(Headers headers) {
    fields(headers);
  }
}
