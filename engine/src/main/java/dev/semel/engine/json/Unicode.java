package dev.semel.engine.json;

/** Checks that text can be stored as UTF-8 without change. */
public final class Unicode {
  private Unicode() {}

  /** False if it has half of a surrogate pair, as text that was cut within an emoji does. */
  public static boolean isWellFormed(String text) {
    int index = 0;
    while (index < text.length()) {
      int point = text.codePointAt(index);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        return false;
      }
      index += Character.charCount(point);
    }
    return true;
  }
}
