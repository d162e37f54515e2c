package dev.semel.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.util.AsciiString;

/** Takes the header fields of one message as it is written, so that they need not be in a list. */
public interface FieldWriter {
  void field(CharSequence name, CharSequence value);

  /** Adds a field whose value is a prefix and then a number, which is not negative, in decimal. */
  default void number(AsciiString name, AsciiString prefix, long number) {
    field(name, prefix.toString() + number);
  }

  /** Adds a field whose value lies in an array, with one character in each byte. */
  default void field(CharSequence name, byte[] bytes, int offset, int length) {
    field(name, new String(bytes, offset, length, ISO_8859_1));
  }

  default void fields(Headers headers) {
    for (int i = 0; i < headers.size(); i++) {
      field(headers.name(i), headers.value(i));
    }
  }
}
