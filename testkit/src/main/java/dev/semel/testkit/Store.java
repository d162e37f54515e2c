package dev.semel.testkit;

import dev.semel.api.ReservedNames;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Committed records, and the clock by which they expire. */
final class Store {
  record Name(String key, String record) {}

  /** A null {@code expiry} never comes. */
  private record Value(byte[] bytes, @Nullable Duration expiry) {}

  private final Map<Name, Value> values = new HashMap<>();
  private final Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
  private Duration now = Duration.ZERO;
  private long lines;

  final TakenNames onceNames = new TakenNames();

  Instant now() {
    return start.plus(now);
  }

  String nextLine() {
    return ReservedNames.HISTORY + ReservedNames.stamp(lines++);
  }

  void advance(Duration time) {
    if (time.isNegative()) {
      throw new IllegalArgumentException("time cannot run backwards");
    }
    now = now.plus(time);
  }

  byte @Nullable [] get(Name name) {
    Value value = values.get(name);
    return value == null ? null : value.bytes;
  }

  List<String> namesOf(String key) {
    return values.keySet().stream().filter(it -> it.key.equals(key)).map(Name::record).toList();
  }

  /** Null {@code bytes} delete the record. */
  void set(Name name, byte @Nullable [] bytes, @Nullable Duration lifetime) {
    if (bytes == null) {
      values.remove(name);
    } else {
      values.put(name, new Value(bytes, lifetime == null ? null : now.plus(lifetime)));
    }
  }

  void purge(String key) {
    values.keySet().removeIf(name -> name.key.equals(key));
  }

  /** Drops what is due by now, but for the records that are kept. */
  void expire(Predicate<Name> isKept) {
    values
        .entrySet()
        .removeIf(
            each -> {
              Duration expiry = each.getValue().expiry;
              return expiry != null && expiry.compareTo(now) <= 0 && !isKept.test(each.getKey());
            });
  }
}
