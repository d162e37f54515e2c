package dev.semel.api;

import static java.time.ZoneOffset.UTC;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;

/** The times of a cron expression in a zone. The TypeScript package has its twin. */
record CronTimes(CronExpression wallTimes, ZoneId zone) {
  private static final Duration DAY = Duration.ofDays(1);

  /**
   * Where the present rules put a time whose wall time was worked out with this offset, unless that
   * is earlier. A schedule for every hour keeps its pace instead, as it does in daylight time.
   */
  Instant nowAt(Instant time, int offsetSeconds) {
    Instant moved =
        LocalDateTime.ofInstant(time.plusSeconds(offsetSeconds), UTC).atZone(zone).toInstant();
    return moved.isAfter(time) && !wallTimes.isHourly ? moved : time;
  }

  /**
   * The first time after this one. A wall time that is skipped counts by the offset from before the
   * change. One that comes twice counts only the first time, unless every hour matches.
   */
  Instant after(Instant time) {
    long early = offsetAt(time.minus(DAY));
    long late = offsetAt(time.plus(DAY));
    Instant best = Instant.MAX;
    LocalDateTime wall = LocalDateTime.ofInstant(time.plusSeconds(Math.min(early, late)), UTC);
    while (true) {
      wall = wallTimes.after(wall);
      Instant asUtc = wall.toInstant(UTC);
      long most = Math.max(offsetAt(asUtc.minus(DAY)), offsetAt(asUtc.plus(DAY)));
      if (asUtc.minusSeconds(most).isAfter(best)) {
        return best;
      }
      ZonedDateTime first = wall.atZone(zone);
      Instant own =
          (wallTimes.isHourly && !first.toInstant().isAfter(time)
                  ? first.withLaterOffsetAtOverlap()
                  : first)
              .toInstant();
      best = own.isAfter(time) && own.isBefore(best) ? own : best;
    }
  }

  int offsetAt(Instant time) {
    return zone.getRules().getOffset(time).getTotalSeconds();
  }
}
