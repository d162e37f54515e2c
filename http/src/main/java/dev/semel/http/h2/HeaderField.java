package dev.semel.http.h2;

/**
 * One decoded field. It is classified and checked once, however often a peer refers to it.
 *
 * @param valid whether the value is free of line breaks and NUL
 * @param bytes its size as HPACK counts it
 */
record HeaderField(String name, Kind kind, String value, boolean valid, int bytes) {
  static final int OVERHEAD_BYTES = 32;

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

  HeaderField(String name, Kind kind, String value) {
    this(name, kind, value, isValid(value), bytes(name, value));
  }

  static int bytes(String name, CharSequence value) {
    return name.length() + value.length() + OVERHEAD_BYTES;
  }

  private static boolean isValid(String text) {
    for (int i = 0; i < text.length(); i++) {
      char each = text.charAt(i);
      if (each <= '\r' && (each == 0 || each == '\r' || each == '\n')) {
        return false;
      }
    }
    return true;
  }
}
