package dev.semel.engine.command;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The records that one run has read or written, in the order of their first use. A primary uses the
 * same object for one run after another.
 *
 * @param <R> how the owner finds a record again, when it applies the writes
 */
public final class TouchedRecords<R> {
  /** Up to this many are searched in order, and kept for the next run. */
  private static final int FEW = 8;

  /** One record. It is valid until the next run begins. */
  public static final class Touched<R> {
    private String name;
    private R row;
    private boolean written;
    private byte @Nullable [] value;
    private @Nullable Duration lifetime;

    private Touched(String name, R row) {
      this.name = name;
      this.row = row;
    }

    public R row() {
      return row;
    }

    public boolean isWritten() {
      return written;
    }

    /** What was written; null for a delete. */
    public byte @Nullable [] value() {
      return value;
    }

    /** Null if what was written never expires. */
    public @Nullable Duration lifetime() {
      return lifetime;
    }

    void write(byte @Nullable [] newValue, @Nullable Duration newLifetime) {
      written = true;
      value = newValue;
      lifetime = newLifetime;
    }
  }

  private final List<Touched<R>> records = new ArrayList<>(FEW);
  private int size;
  private int run;

  /** Made only for a run that touches more than a few. */
  private @Nullable Map<String, Touched<R>> byName;

  public int size() {
    return size;
  }

  public Touched<R> get(int index) {
    return records.get(index);
  }

  /** Empties it for the next run, and returns that run's number. */
  int begin() {
    if (byName != null) {
      byName = null;
      records.clear();
    }
    size = 0;
    return ++run;
  }

  int run() {
    return run;
  }

  @Nullable Touched<R> find(String name) {
    if (byName != null) {
      return byName.get(name);
    }
    for (int i = 0; i < size; i++) {
      if (records.get(i).name.equals(name)) {
        return records.get(i);
      }
    }
    return null;
  }

  Touched<R> add(String name, R row) {
    if (size == records.size()) {
      records.add(new Touched<>(name, row));
    }
    Touched<R> record = records.get(size++);
    record.name = name;
    record.row = row;
    record.written = false;
    record.value = null;
    if (byName != null) {
      byName.put(name, record);
    } else if (size > FEW) {
      byName = new HashMap<>();
      for (Touched<R> each : records) {
        byName.put(each.name, each);
      }
    }
    return record;
  }
}
