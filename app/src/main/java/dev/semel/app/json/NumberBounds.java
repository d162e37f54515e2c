package dev.semel.app.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Which numbers a handler may be given, whatever their type and however they were spelt. */
public final class NumberBounds {
  /**
   * Rounding or adding a {@code BigDecimal} writes out its exponent as digits, in code of the JDK
   * that cannot be stopped. This many take microseconds. Jackson allows a number as many digits.
   */
  private static final int MAX_EXPONENT = 1_000;

  private static final BigDecimal ONE_NANOSECOND = new BigDecimal("1e-9");
  private static final BigDecimal MOST_SECONDS = BigDecimal.valueOf(Long.MAX_VALUE);
  private static final Pattern NOT_ZERO = Pattern.compile("^[^eE]*[1-9]");

  private NumberBounds() {}

  /**
   * Whether a bound value is small enough to compute with, and has not wrapped, or become infinite
   * or zero, on its way from {@code text}.
   */
  static boolean fits(@Nullable Object value, String text) {
    return switch (value) {
      case BigDecimal decimal -> fits(decimal);
      case Byte small -> small >= 0 || text.strip().startsWith("-");
      case Double wide -> fits(wide.doubleValue(), text);
      case Float narrow -> fits(narrow.doubleValue(), text);
      case null, default -> true;
    };
  }

  /** Whether a time can hold this many seconds without wrapping or becoming zero. */
  static boolean fitsTime(BigDecimal seconds) {
    BigDecimal size = seconds.abs();
    return fits(seconds)
        && size.compareTo(MOST_SECONDS) <= 0
        && (size.signum() == 0 || size.compareTo(ONE_NANOSECOND) >= 0);
  }

  public static boolean fits(BigDecimal decimal) {
    return Math.abs(decimal.precision() - 1L - decimal.scale()) <= MAX_EXPONENT;
  }

  static InputCoercionException outOfRange(JsonParser parser, Class<?> type) throws IOException {
    return new InputCoercionException(
        parser, parser.getText() + " is out of range", parser.currentToken(), type);
  }

  private static boolean fits(double value, String text) {
    return (value != 0 && !Double.isInfinite(value)) || !NOT_ZERO.matcher(text).find();
  }
}
