package dev.semel.app;

import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.JoinPlace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one run of a handler has decided, as bytes. It holds none of the application's objects,
 * so a primary or the test kit applies it without running the application's code. It serves one run
 * after another, so nothing may keep it, or its lists, past {@link #clear}.
 *
 * @param <R> how the one that applies it finds a record again
 */
public final class Decision<R> {
  private static final byte[] NO_REPLY = {};
  private static final int FIRST_VALUE_BYTES = 256;
  private static final int MOST_KEPT_VALUE_BYTES = 32 << 10;

  /**
   * An effect that the handler has emitted.
   *
   * @param target null for a call. A message's destination is the target's application, and its
   *     path is the command.
   * @param onceName null unless it is the one emission of a named action
   * @param origin null unless it has waited in a record
   * @param join null unless it is joined. The ID counts only the joins of this run.
   */
  public record Emitted(
      String destination,
      Intent intent,
      @Nullable AppKey target,
      @Nullable String onceName,
      @Nullable RunOrigin origin,
      @Nullable JoinPlace join) {
    Emitted with(Intent changed) {
      return new Emitted(destination, changed, target, onceName, origin, join);
    }
  }

  /** A record that the handler has read or written. */
  public static final class Touched<R> {
    private final String name;
    private final R row;

    /** What holds the value that was written; null for a read or a delete. */
    private @Nullable ByteWriter values;

    private boolean isWritten;
    private int start;
    private int length;
    private @Nullable Duration lifetime;

    Touched(String name, R row) {
      this.name = name;
      this.row = row;
    }

    public String name() {
      return name;
    }

    public R row() {
      return row;
    }

    public boolean isWritten() {
      return isWritten;
    }

    /** Whether it was written, and not by a delete. */
    public boolean hasValue() {
      return values != null;
    }

    /** A copy of what was written, or null unless it {@link #hasValue}. */
    public byte @Nullable [] value() {
      return values == null ? null : Arrays.copyOfRange(values.array(), start, start + length);
    }

    /** Where the value starts in {@link Decision#values}. */
    public int start() {
      return start;
    }

    public int length() {
      return length;
    }

    /** Null if what was written never expires. */
    public @Nullable Duration lifetime() {
      return lifetime;
    }

    void write(@Nullable ByteWriter from, int at, int bytes, @Nullable Duration lasts) {
      isWritten = true;
      values = from;
      start = at;
      length = bytes;
      lifetime = lasts;
    }

    void forgetWrite() {
      write(null, 0, 0, null);
      isWritten = false;
    }
  }

  /**
   * A timer that the handler has scheduled or unscheduled.
   *
   * @param command empty if it was unscheduled
   */
  public record TimerChange<R>(String name, R row, long dueMillis, String command, byte[] input) {
    public boolean schedules() {
      return !command.isEmpty();
    }
  }

  /** The values that the run has written, end to end, and then any that it is reading. */
  ByteWriter values = new ByteWriter(FIRST_VALUE_BYTES);

  final ArrayList<Touched<R>> records = new ArrayList<>();
  final ArrayList<Emitted> effects = new ArrayList<>();
  final ArrayList<TimerChange<R>> timers = new ArrayList<>();
  final ArrayList<String> cancelled = new ArrayList<>();
  final ArrayList<String> keptNames = new ArrayList<>();
  byte[] reply = NO_REPLY;
  boolean purges;
  boolean stores;
  boolean shares;

  /** Those that the run has read or written, in the order of their first use. */
  public List<Touched<R>> records() {
    return records;
  }

  /** The array in which each written record has its value. */
  public byte[] values() {
    return values.array();
  }

  public byte[] reply() {
    return reply;
  }

  public List<Emitted> effects() {
    return effects;
  }

  /** The last change to each name, in order of name. */
  public List<TimerChange<R>> timers() {
    return timers;
  }

  /**
   * When each of {@link #timers} is to fire, which is no earlier than this. Those that are overdue
   * are a millisecond apart, so that they keep the order of their times.
   */
  public long[] dueMillis(long earliestMillis) {
    long[] due = timers.stream().mapToLong(TimerChange::dueMillis).toArray();
    long[] sorted =
        timers.stream()
            .filter(TimerChange::schedules)
            .mapToLong(TimerChange::dueMillis)
            .sorted()
            .distinct()
            .toArray();
    Arrays.setAll(due, i -> Math.max(due[i], earliestMillis + Arrays.binarySearch(sorted, due[i])));
    return due;
  }

  /** The names under which it cancels the effects of earlier runs. */
  public List<String> cancelled() {
    return cancelled;
  }

  /** The once names that are both emitted and watched, and so stay taken for good. */
  public List<String> keptNames() {
    return keptNames;
  }

  /** Whether all that the key had before this run goes. */
  public boolean purges() {
    return purges;
  }

  /**
   * Whether it may leave effects for another chain to emit: it has checked one, or begun to undo a
   * saga that has open steps.
   */
  public boolean stores() {
    return stores;
  }

  /** Whether it leaves those to a sequence or a saga, so that they become {@link SharedEffects}. */
  public boolean shares() {
    return shares;
  }

  /** Whether it begins anything from which a call can follow. */
  public boolean needsKeys() {
    boolean needs = !effects.isEmpty();
    for (int i = 0; !needs && i < timers.size(); i++) {
      needs = timers.get(i).schedules();
    }
    return needs;
  }

  /** Makes it ready for another run. The last one must have ended on this thread. */
  public void clear() {
    values.truncate(0);
    if (values.array().length > MOST_KEPT_VALUE_BYTES) {
      values = new ByteWriter(FIRST_VALUE_BYTES);
    }
    boolean wasLarge = records.size() > HandlerLimits.EFFECTS_PER_HANDLER;
    records.clear();
    if (wasLarge) {
      records.trimToSize();
    }
    effects.clear();
    timers.clear();
    cancelled.clear();
    keptNames.clear();
    reply = NO_REPLY;
    purges = false;
    stores = false;
    shares = false;
  }
}
