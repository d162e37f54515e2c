package dev.semel.server.apps.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.HandlerLimits;
import dev.semel.app.json.Verbatim;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transact} that is to run later.
 *
 * @param after a delay such as {@code 15m}
 * @param at a time with its offset, in place of {@code after}
 */
public record Scheduled(@Nullable String after, @Nullable OffsetDateTime at, Verbatim transact) {
  private static final Duration LONGEST_DELAY = ChronoUnit.MILLENNIA.getDuration().multipliedBy(7);

  public Scheduled {
    if ((after == null) == (at == null)) {
      throw new IllegalArgumentException("a timer has either an after, such as \"15m\", or an at");
    } else if (at != null
        ? at.toInstant().isAfter(HandlerLimits.LATEST_TIME)
        : isTooLong(delay(requireNonNull(after)))) {
      throw new IllegalArgumentException(
          "a timer must be due before the year 10000, and within 7,000 years");
    }
  }

  public Instant due(Transaction tx) {
    return at != null ? at.toInstant() : tx.now().plus(delay(requireNonNull(after)));
  }

  private static boolean isTooLong(Duration delay) {
    return delay.compareTo(LONGEST_DELAY) > 0 || delay.compareTo(LONGEST_DELAY.negated()) < 0;
  }

  /** Libraries write durations in ISO 8601, and people as the cluster file does. */
  private static Duration delay(String text) {
    try {
      return Duration.parse(text);
    } catch (DateTimeParseException notIso) {
      return Settings.parseDuration("after", text);
    }
  }
}
