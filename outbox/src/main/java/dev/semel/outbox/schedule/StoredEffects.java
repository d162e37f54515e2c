package dev.semel.outbox.schedule;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.calls.CallState.Doubt;
import dev.semel.format.CommandId;
import dev.semel.format.Range;
import dev.semel.format.destination.SequenceSet;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.StoredEffect;
import dev.semel.outbox.effect.RangeList;
import dev.semel.outbox.schedule.EffectReader.Scanned;
import dev.semel.outbox.schedule.EffectReader.Selection;
import dev.semel.primary.state.SharedEffects;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Knows which of one destination's open effects are only in the store, and what each waits for. It
 * keeps their sequences in compressed bitmaps, where an effect of a backlog takes a bit.
 *
 * <p>A new primary knows nothing of them at first. A <i>survey</i> reads them once, from both ends
 * in turn, because the effects that had calls under way lie at the ends of any backlog.
 */
public final class StoredEffects {
  /** What a stored effect waits for. */
  public enum Place {
    /**
     * Its first call. These effects are read in order of sequence, and have no row in the index.
     */
    BACKLOG,
    /** The time of its row in the due index, or an operator if it is parked. */
    SET_ASIDE,
    /** An operator, who can only discard it. It counts as closed. */
    REFUSED,
    /** The time of the row that an earlier primary gave it. This one has never loaded it. */
    INDEXED_EARLIER,
    /** The survey, which may find that it has closed. */
    UNREAD
  }

  /** The survey of the newest effects starts with this many sequences. */
  private static final int FIRST_STEP = 1024;

  /** Keeps {@link #sharedIds} within 512 KiB. */
  private static final int SHARED_ID_MASK = (1 << 22) - 1;

  private final EffectReader reader;
  private final long inheritedThrough;
  private final long lastInheritedCommandId;
  private final Map<Place, Roaring64NavigableMap> known = new EnumMap<>(Place.class);

  /** What the survey has yet to read. */
  private final SequenceSet unsurveyed = new SequenceSet();

  /** The effects in those ranges that the index or an operator has named first. */
  private final Roaring64NavigableMap claimed = new Roaring64NavigableMap();

  // How many known effects each second of group time has had commands for: all, and with handlers.
  private final Long2IntAVLTreeMap bySecond = new Long2IntAVLTreeMap();
  private final Long2IntAVLTreeMap withHandlerBySecond = new Long2IntAVLTreeMap();

  /** The fenced effects that were set aside with a doubt other than the one that a row implies. */
  private final Map<Doubt, Roaring64NavigableMap> doubts = new EnumMap<>(Doubt.class);

  /** The low bits of the shared IDs that effects here have had since it was last empty. */
  private final RoaringBitmap sharedIds = new RoaringBitmap();

  private boolean surveysNewest;

  public StoredEffects(EffectReader reader, long inheritedThrough, long lastInheritedCommandId) {
    this.reader = reader;
    this.inheritedThrough = inheritedThrough;
    this.lastInheritedCommandId = lastInheritedCommandId;
    for (Place place :
        List.of(Place.BACKLOG, Place.SET_ASIDE, Place.REFUSED, Place.INDEXED_EARLIER)) {
      known.put(place, new Roaring64NavigableMap());
    }
    unsurveyed.add(new Range(1, inheritedThrough));
  }

  /** Null if the effect is in memory, or closed. */
  public @Nullable Place placeOf(long sequence) {
    for (Map.Entry<Place, Roaring64NavigableMap> each : known.entrySet()) {
      if (each.getValue().contains(sequence)) {
        return each.getKey();
      }
    }
    return isUnread(sequence) ? Place.UNREAD : null;
  }

  public boolean isUnread(long sequence) {
    return unsurveyed.contains(sequence) && !claimed.contains(sequence);
  }

  public boolean isEmpty() {
    return bySecond.isEmpty() && isSurveyed();
  }

  public boolean isSurveyed() {
    return unsurveyed.isEmpty();
  }

  public boolean hasBacklog() {
    return !bySecond.isEmpty() && !at(Place.BACKLOG).isEmpty();
  }

  public long firstOfBacklog() {
    return at(Place.BACKLOG).first();
  }

  /** Adds an effect that leaves memory, or that was unread. */
  public void add(Place place, long sequence, EffectRow row) {
    if (place != Place.REFUSED && SharedEffects.include(row)) {
      sharedIds.add((int) SharedEffects.idOf(row.appKey()) & SHARED_ID_MASK);
    }
    add(place, sequence, row.commandId(), row.intent().hasHandler());
  }

  /** Adds an unread effect that the index has named, and whose row stays unread. */
  void addIndexed(long sequence, long commandId, boolean hasHandler) {
    add(Place.INDEXED_EARLIER, sequence, commandId, hasHandler);
  }

  private void add(Place place, long sequence, long commandId, boolean hasHandler) {
    Invariant.check(!at(place).contains(sequence), "an effect is stored once");
    at(place).addLong(sequence);
    claim(sequence);
    count(place, commandId, hasHandler, 1);
  }

  void noteDoubt(long sequence, Doubt doubt) {
    if (doubt != Doubt.UNANSWERED) {
      doubts.computeIfAbsent(doubt, _ -> new Roaring64NavigableMap()).addLong(sequence);
    }
  }

  /** The doubt that was noted of an effect which is being loaded, or null. */
  public @Nullable Doubt takeDoubt(long sequence) {
    for (Map.Entry<Doubt, Roaring64NavigableMap> each : doubts.entrySet()) {
      if (each.getValue().contains(sequence)) {
        each.getValue().removeLong(sequence);
        return each.getKey();
      }
    }
    return null;
  }

  /** Removes an effect that has been loaded or has turned out closed, and returns where it was. */
  public Place remove(long sequence, long commandId, boolean hasHandler) {
    Place place = requireNonNull(placeOf(sequence), "only a stored effect is loaded");
    if (place == Place.UNREAD) {
      claim(sequence);
    } else {
      at(place).removeLong(sequence);
      count(place, commandId, hasHandler, -1);
      if (bySecond.isEmpty() && !sharedIds.isEmpty()) {
        sharedIds.clear();
      }
    }
    return place;
  }

  /** The first {@code limit} sequences of a known place above one, in ascending order. */
  public long[] above(Place place, long sequence, int limit) {
    Roaring64NavigableMap all = at(place);
    return sequence <= 0
        ? all.stream().limit(limit).toArray()
        : LongStream.range(all.rankLong(sequence), all.getLongCardinality())
            .limit(limit)
            .map(all::select)
            .toArray();
  }

  /**
   * A background task that surveys on. Add or remove each unread effect of its result, and then
   * call {@link #onSurveyed}.
   */
  public Supplier<Scanned> survey(int limit, long bytes) {
    List<Range> left = unsurveyed.ranges();
    Range range = left.getFirst();
    if (surveysNewest) {
      // The store is read only upwards. Steps that double soon cross a stretch of closed effects.
      long last = left.getLast().last();
      long step = Math.max(Math.min(limit, FIRST_STEP), inheritedThrough - last);
      range = new Range(Math.max(left.getLast().first(), last - step + 1), last);
    }
    surveysNewest = !surveysNewest;
    return reader.scan(range, limit, bytes, Long.MAX_VALUE, Selection.WHOLE);
  }

  public void onSurveyed(Scanned part) {
    unsurveyed.remove(part.range());
    if (isSurveyed()) {
      claimed.clear();
    }
  }

  /** A background task that reads the first selected effects above a sequence that are unread. */
  public Supplier<List<StoredEffect>> unreadAbove(long sequence, int limit, Selection selection) {
    Roaring64NavigableMap others = new Roaring64NavigableMap();
    others.or(claimed);
    Selection unread = (each, row) -> others.contains(each) ? null : selection.select(each, row);
    List<Supplier<Scanned>> scans =
        unsurveyed.ranges().stream()
            .filter(range -> range.last() > sequence)
            .map(range -> new Range(Math.max(range.first(), sequence + 1), range.last()))
            .map(range -> reader.scan(range, limit, Long.MAX_VALUE, Long.MAX_VALUE, unread))
            .toList();
    return () ->
        scans.stream().flatMap(scan -> scan.get().effects().stream()).limit(limit).toList();
  }

  /** It takes a {@linkplain SharedEffects#idOf shared ID} too, which any unread row may have. */
  boolean mayHoldCommand(long commandId) {
    if (SharedEffects.isShared(commandId)) {
      return sharedIds.contains((int) commandId & SHARED_ID_MASK)
          || !isSurveyed()
          || !at(Place.INDEXED_EARLIER).isEmpty();
    }
    return bySecond.containsKey(CommandId.seconds(commandId))
        || (!isSurveyed() && commandId <= lastInheritedCommandId);
  }

  /** The group time of the oldest command that is known to have an effect here. */
  public long oldestSeconds() {
    return bySecond.isEmpty() ? Long.MAX_VALUE : bySecond.firstLongKey();
  }

  /**
   * The same for the effects with handlers, of which none lies above {@code lastWithHandler}. It is
   * 0 while one may be unread.
   */
  public long oldestWithHandlerSeconds(long lastWithHandler) {
    if (!isSurveyed() && unsurveyed.ranges().getFirst().first() <= lastWithHandler) {
      return 0;
    }
    return withHandlerBySecond.isEmpty() ? Long.MAX_VALUE : withHandlerBySecond.firstLongKey();
  }

  /** Adds at least these sequences. The backlog closes in order, so it is added with its gaps. */
  void addTo(RangeList open) {
    unsurveyed.ranges().forEach(range -> open.add(range.first(), range.last()));
    if (hasBacklog()) {
      open.add(at(Place.BACKLOG).first(), at(Place.BACKLOG).last());
    }
    at(Place.SET_ASIDE).forEach(open::add);
    at(Place.INDEXED_EARLIER).forEach(open::add);
  }

  private Roaring64NavigableMap at(Place place) {
    return requireNonNull(known.get(place));
  }

  private void claim(long sequence) {
    if (unsurveyed.contains(sequence)) {
      claimed.addLong(sequence);
    }
  }

  private void count(Place place, long commandId, boolean hasHandler, int change) {
    if (place != Place.REFUSED) {
      count(bySecond, CommandId.seconds(commandId), change);
    }
    if (hasHandler) {
      count(withHandlerBySecond, CommandId.seconds(commandId), change);
    }
  }

  private static void count(Long2IntAVLTreeMap counts, long second, int change) {
    if (counts.addTo(second, change) + change == 0) {
      counts.remove(second);
    }
  }
}
