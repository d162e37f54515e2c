package dev.semel.engine.json;

/** Tells the text that survives being stored as UTF-8. */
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
