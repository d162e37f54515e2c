package dev.semel.app;

import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.Unicode;
import org.jspecify.annotations.Nullable;

/** The rules for the names that {@link Effect#once} takes. */
public final class OnceRules {
  /** What a name's rows cost a run, apart from its text. */
  static final int BYTES_A_NAME = 64;

  private static final int LONGEST_NAME = 255;

  private OnceRules() {}

  public static boolean isName(String name) {
    return whyNoName(name) == null;
  }

  static void checkName(String name) {
    String why = whyNoName(name);
    if (why != null) {
      throw new MalformedInput(why);
    }
  }

  private static @Nullable String whyNoName(String name) {
    if (name.isBlank() || name.codePointCount(0, name.length()) > LONGEST_NAME) {
      return "a once name has 1 to " + LONGEST_NAME + " characters, and is not blank";
    }
    return Unicode.isWellFormed(name) ? null : "a once name has half of a surrogate pair";
  }

  /** What fails a run that emits a name which is taken. */
  public static Refusal secondEmission(String name) {
    return Refusal.conflict(
        "this key has already emitted the action "
            + name
            + "; a different action needs its own once name");
  }
}
