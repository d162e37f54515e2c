package dev.semel.format.message;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;
import dev.semel.format.entry.FullRestart;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The stretches of a group's log between its full restarts. Each batch of messages has them, so
 * that its target can tell whether the log still holds all that it has heard of.
 *
 * @param stoppedMillis the {@link FullRestart#wallMillis} of the last restart
 * @param newestFirst empty if the sender is of feature level 7 or below
 */
public record Epochs(long stoppedMillis, List<Epoch> newestFirst) {
  public static final Epochs NONE = new Epochs(0, List.of());

  /** A list of this many or more may lack older ones, unless it ends with the first of all. */
  private static final int RECENT = 8;

  /** They take about 10 bytes each, in every checkpoint. */
  private static final int MOST_KEPT = 1_000;

  /**
   * One stretch.
   *
   * @param op its first entry
   * @param millis when it began, which tells two restarts from one snapshot apart; or 0 if the
   *     release that began it noted no time
   */
  public record Epoch(long op, long millis) {
    static final Epoch UNKNOWN = new Epoch(-1, 0);

    boolean matches(Epoch other) {
      return op == other.op && (millis == other.millis || !isDated() || !other.isDated());
    }

    public boolean isDated() {
      return millis != 0;
    }
  }

  public static Epochs of(Fields<GroupField> fields) {
    List<Epoch> stored = decode(fields.bytes(GroupField.EPOCHS)).newestFirst;
    long storedOp = stored.isEmpty() ? -1 : stored.getFirst().op;
    List<Epoch> all = new ArrayList<>();
    FullRestart last = FullRestart.of(fields);
    for (FullRestart each = last; each != null && each.op() > storedOp; each = each.before()) {
      all.add(new Epoch(each.op(), 0));
    }
    if (all.size() < RECENT) {
      all.addAll(stored);
    }
    if (all.size() < RECENT && all.getLast().op != 0) {
      all.add(new Epoch(0, 0));
    }
    return new Epochs(last.wallMillis(), all).newest(MOST_KEPT);
  }

  /** Enough for a target that has heard of one of these, and all that level 9 can read. */
  public Epochs recent() {
    return newest(RECENT);
  }

  private Epochs newest(int most) {
    return new Epochs(stoppedMillis, newestFirst.stream().limit(most).toList());
  }

  public Epoch current() {
    return newestFirst.getFirst();
  }

  /** These, with a time for the current one. It is after the others', whatever the clock says. */
  public Epochs datedAt(long wallMillis) {
    long latest = newestFirst.stream().mapToLong(Epoch::millis).reduce(stoppedMillis, Math::max);
    List<Epoch> all = new ArrayList<>(newestFirst);
    all.set(0, new Epoch(current().op, Math.max(wallMillis, latest + 1)));
    return new Epochs(stoppedMillis, all);
  }

  /** The first op of the oldest one that passes a test, or {@link Long#MAX_VALUE}. */
  public long firstOp(Predicate<Epoch> test) {
    return newestFirst.stream().filter(test).mapToLong(Epoch::op).min().orElse(Long.MAX_VALUE);
  }

  /** Whether the epoch that came after this one may have been dropped from the list. */
  boolean forgetsEndOf(Epoch epoch) {
    return newestFirst.size() >= RECENT && epoch.op < newestFirst.getLast().op;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().varint(stoppedMillis);
    newestFirst.forEach(epoch -> out.varint(epoch.op).varint(epoch.millis));
    return out.toArray();
  }

  public static Epochs decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long stoppedMillis = in.hasMore() ? in.varint() : 0;
    List<Epoch> all = new ArrayList<>();
    while (in.hasMore()) {
      all.add(new Epoch(in.varint(), in.varint()));
    }
    return new Epochs(stoppedMillis, all);
  }
}
