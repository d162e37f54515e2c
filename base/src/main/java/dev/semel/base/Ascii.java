package dev.semel.base;

/** Copies text into arrays with no array of its own. Most text is ASCII. */
public final class Ascii {
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Ascii() {}

  /**
   * Copies the text if it is all ASCII. If it returns false, the bytes at its place mean nothing.
   */
  public static boolean tryCopy(String text, byte[] to, int start) {
    if (!tryCopyLatin1(text, to, start)) {
      return false;
    }
    int end = start + text.length();
    long all = 0;
    int at = start;
    for (; at < end && at <= to.length - Long.BYTES; at += Long.BYTES) {
      // The word is big-endian, so what lies beyond the text is shifted out below.
      all |= (long) ByteWriter.LONG.get(to, at) >>> Byte.SIZE * Math.max(0, at + Long.BYTES - end);
    }
    for (; at < end; at++) {
      all |= to[at];
    }
    return (all & HIGH_BITS) == 0;
  }

  /** Copies each character as a byte, unless one does not fit. */
  @SuppressWarnings("deprecation") // It keeps only each character's low byte.
  public static boolean tryCopyLatin1(String text, byte[] to, int start) {
    // For a string that the JVM holds as bytes, the compiler removes this loop if its bound is
    // local.
    int length = text.length();
    for (int i = 0; i < length; i++) {
      if (text.charAt(i) > 0xFF) {
        return false;
      }
    }
    text.getBytes(0, length, to, start);
    return true;
  }
}
