package dev.semel.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.app.Decision.Touched;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The records that one run has read or written, in the order of their first use. */
final class TouchedRecords<R> {
  static final int UNTOUCHED = -1;
  private static final int USUAL_RECORDS = 6;

  private final List<Touched<R>> records = new ArrayList<>(USUAL_RECORDS);

  /** The places of the records after the usual few, which are searched in order. */
  private @Nullable Map<String, Integer> laterPlaces;

  List<Touched<R>> all() {
    return records;
  }

  Touched<R> get(int place) {
    return records.get(place);
  }

  int placeOf(String name) {
    for (int i = 0; i < Math.min(records.size(), USUAL_RECORDS); i++) {
      if (records.get(i).name().equals(name)) {
        return i;
      }
    }
    return laterPlaces == null ? UNTOUCHED : laterPlaces.getOrDefault(name, UNTOUCHED);
  }

  /** Returns the new record's place. */
  int add(String name, R row) {
    int place = records.size();
    records.add(new Touched<>(name, row, false, null, null));
    if (place >= USUAL_RECORDS) {
      laterPlaces = Objects.requireNonNullElseGet(laterPlaces, HashMap::new);
      laterPlaces.put(name, place);
    }
    return place;
  }

  void write(int place, byte @Nullable [] value, @Nullable Duration lifetime) {
    Touched<R> before = records.get(place);
    records.set(place, new Touched<>(before.name(), before.row(), true, value, lifetime));
  }

  void forgetWrites() {
    records.replaceAll(it -> new Touched<>(it.name(), it.row(), false, null, null));
  }

  /** Lays the run's writes over the stored names, of which {@code stored} gives so many. */
  List<String> names(
      String prefix, @Nullable String after, int limit, IntFunction<List<String>> stored) {
    List<Touched<R>> written =
        records.stream().filter(it -> it.isWritten() && it.name().startsWith(prefix)).toList();
    TreeSet<String> names =
        new TreeSet<>(
            Comparator.comparing((String name) -> name.getBytes(UTF_8), Arrays::compareUnsigned));
    names.addAll(stored.apply(limit + written.size()));
    for (Touched<R> record : written) {
      if (record.value() == null) {
        names.remove(record.name());
      } else {
        names.add(record.name());
      }
    }
    return (after == null ? names : names.tailSet(after, false))
        .stream().filter(name -> name.startsWith(prefix)).limit(limit).toList();
  }
}
