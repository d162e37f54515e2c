package dev.semel.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogLimiterTest {
  @Test
  void aPeriodAllowsAFewDifferentLinesOnceEach() {
    LogLimiter limiter = LogLimiter.perPeriod(2, Duration.ofNanos(100));
    assertThat(allowed(limiter, 0, "a", "a", "b", "c")).containsExactly("a", "b");
    assertThat(allowed(limiter, 99, "a", "c")).isEmpty();
    assertThat(allowed(limiter, 100, "c", "a", "b")).containsExactly("c", "a");
  }

  @Test
  void aPeriodBeginsWithItsFirstLineWhateverTheClockReads() {
    LogLimiter limiter = LogLimiter.perPeriod(1, Duration.ofNanos(100));
    assertThat(limiter.allows("a", -1000)).isTrue();
    assertThat(limiter.allows("a", -850)).isTrue();
    assertThat(limiter.allows("a", -751)).isFalse();
    assertThat(limiter.allows("a", -750)).isTrue();
  }

  @Test
  void anUnchangedLineIsRepeatedOnlyAfterAReset() {
    LogLimiter limiter = LogLimiter.onChange();
    assertThat(allowed(limiter, 0, "a", "a", "b", "b", "a")).containsExactly("a", "b", "a");
    long later = Duration.ofDays(365).toNanos();
    assertThat(limiter.allows("a", later)).isFalse();
    limiter.reset();
    assertThat(limiter.allows("a", later)).isTrue();
  }

  private static List<String> allowed(LogLimiter limiter, long nowNanos, String... lines) {
    return Stream.of(lines).filter(line -> limiter.allows(line, nowNanos)).toList();
  }
}
