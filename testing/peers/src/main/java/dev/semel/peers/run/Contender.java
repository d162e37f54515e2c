package dev.semel.peers.run;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A system, and the range of rates in which its highest held rate is still thought to lie. */
final class Contender {
  private static final Pattern FORM =
      Pattern.compile("(semel|aeron|postgres)=([1-9][0-9]{2,6})(?:\\.\\.([1-9][0-9]{2,6}))?");

  final String system;
  private int low;
  private int high;

  Contender(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not like semel=80000, aeron=50000 or postgres=5000..40000");
    }
    system = parts.group(1);
    low = Integer.parseInt(parts.group(2));
    high = parts.group(3) == null ? low : Integer.parseInt(parts.group(3));
  }

  /** The geometric middle, to the nearest hundred. */
  int nextRate() {
    return low == high ? low : 100 * (int) Math.round(Math.sqrt((double) low * high) / 100);
  }

  void onResult(boolean held) {
    if (held) {
      low = nextRate();
    } else {
      high = nextRate();
    }
  }
}
