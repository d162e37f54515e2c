package dev.semel.app.json;

/** Checks that text can be stored as UTF-8 without change. */
public final class Unicode {
  /** The length of text that UTF-8 cannot hold. */
  public static final int MALFORMED = -1;

  private Unicode() {}

  /** False if it has half of a surrogate pair, as text that was cut within an emoji does. */
  public static boolean isWellFormed(String text) {
    return utf8Length(text) != MALFORMED;
  }

  /** How many bytes the text takes as UTF-8, or {@link #MALFORMED}. */
  public static int utf8Length(String text) {
    int bytes = text.length();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < 0x80) {
        continue;
      }
      bytes += c < 0x800 ? 1 : 2;
      if (Character.isSurrogate(c) && Character.isBmpCodePoint(text.codePointAt(i++))) {
        return MALFORMED;
      }
    }
    return bytes;
  }
}
