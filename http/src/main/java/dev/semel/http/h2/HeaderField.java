package dev.semel.http.h2;

import dev.semel.http.LentText;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * One decoded field. It is classified and checked once, however often a peer refers to it.
 *
 * @param valid whether the value is free of line breaks and NUL
 * @param bytes its size as HPACK counts it
 */
record HeaderField(String name, Kind kind, String value, boolean valid, int bytes) {
  static final int OVERHEAD_BYTES = 32;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** What a field's name means to HTTP/2 itself. */
  enum Kind {
    ORDINARY,
    METHOD,
    PATH,
    STATUS,
    OTHER_PSEUDO,
    BAD_NAME;

    static Kind of(String name) {
      return switch (name) {
        case ":method" -> METHOD;
        case ":path" -> PATH;
        case ":status" -> STATUS;
        default -> name.startsWith(":") ? OTHER_PSEUDO : isAllowed(name) ? ORDINARY : BAD_NAME;
      };
    }

    /** By RFC 9113, section 8.2.1. */
    private static boolean isAllowed(String name) {
      return !name.isEmpty()
          && name.chars().allMatch(c -> c > ' ' && c < 0x7f && c != ':' && (c < 'A' || c > 'Z'));
    }
  }

  HeaderField(String name, Kind kind, LentText value) {
    this(name, kind, value.toString(), isValid(value), bytes(name, value));
  }

  static int bytes(String name, CharSequence value) {
    return name.length() + value.length() + OVERHEAD_BYTES;
  }

  /** Goes eight bytes at a time while none is a control character, as nearly none is. */
  static boolean isValid(LentText text) {
    byte[] bytes = text.array();
    int at = text.offset();
    int to = at + text.length();
    for (; at < to && at + Long.BYTES <= bytes.length; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      long controls = (word - ('\r' + 1) * EACH_BYTE) & ~word & (EACH_BYTE << 7);
      if (controls != 0) {
        at += Long.numberOfTrailingZeros(controls) / Byte.SIZE;
        break;
      }
    }
    for (; at < to; at++) {
      if (bytes[at] == 0 || bytes[at] == '\r' || bytes[at] == '\n') {
        return false;
      }
    }
    return true;
  }
}
