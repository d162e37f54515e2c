package dev.semel.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.app.Decision.Touched;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the records that one run has read or written by their names. */
final class TouchedRecords<R> {
  private static final int USUAL_RECORDS = 6;

  private final List<Touched<R>> records;

  /** The records after the usual few, which are searched in order. */
  private @Nullable Map<String, Touched<R>> later;

  /** It adds to {@code records}, which must be empty. */
  TouchedRecords(List<Touched<R>> records) {
    this.records = records;
  }

  @Nullable Touched<R> get(String name) {
    for (int i = 0; i < Math.min(records.size(), USUAL_RECORDS); i++) {
      if (records.get(i).name().equals(name)) {
        return records.get(i);
      }
    }
    return later == null ? null : later.get(name);
  }

  Touched<R> add(String name, R row) {
    Touched<R> record = new Touched<>(name, row);
    records.add(record);
    if (records.size() > USUAL_RECORDS) {
      later = Objects.requireNonNullElseGet(later, HashMap::new);
      later.put(name, record);
    }
    return record;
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
      if (!record.hasValue()) {
        names.remove(record.name());
      } else {
        names.add(record.name());
      }
    }
    return (after == null ? names : names.tailSet(after, false))
        .stream().filter(name -> name.startsWith(prefix)).limit(limit).toList();
  }
}
