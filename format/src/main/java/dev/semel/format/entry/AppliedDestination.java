package dev.semel.format.entry;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.FeatureLevel;
import dev.semel.format.Range;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.legacy.OldRows;
import dev.semel.format.page.EffectPage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One destination's part of the group metadata, and what the applied entries did to its effects.
 */
public final class AppliedDestination {
  // These stand in place of a packed row's number.
  private static final int CLOSED = -1;
  private static final int UNPACKED = -2;
  private static final int STORED = -3;

  /** The packed row with this number is the latest of an effect that is still open. */
  record Wanted(int number, AppliedDestination destination, long sequence) {}

  private final Sequences sequences;
  private final long storedThrough;
  private final long storedOpen;

  /**
   * For each effect that the entries emitted, in order, the number of its latest row among the rows
   * in the entries' tails.
   */
  private final IntArrayList emitted = new IntArrayList();

  /** The sequences that the entries passed over, in order. There is one range for each restore. */
  private final List<Range> skipped = new ArrayList<>();

  /** The same for the stored effects that the entries have changed. */
  private final Long2IntMap amended = new Long2IntOpenHashMap();

  private final Long2ObjectMap<EffectRow> unpacked = new Long2ObjectOpenHashMap<>();

  /** The answers that have yet to be put into rows that are packed or stored. */
  private final Long2ObjectMap<ServiceAnswer> answers = new Long2ObjectOpenHashMap<>();

  /** No row is packed below this index of {@link #emitted}. */
  private int firstPacked;

  private DestinationRecord record;

  public AppliedDestination(DestinationRecord record) {
    this(record, new Sequences());
  }

  private AppliedDestination(DestinationRecord record, Sequences sequences) {
    this.record = record;
    this.sequences = sequences;
    this.storedThrough = sequences.issued();
    this.storedOpen = sequences.open();
  }

  public DestinationRecord record() {
    return record;
  }

  public Sequences sequences() {
    return sequences;
  }

  /**
   * The effects from before the applied entries lie in the store up to this sequence; 0 if none.
   */
  public long storedThrough() {
    return storedOpen > 0 ? storedThrough : 0;
  }

  /** Whether the store's row of an open effect is missing or out of date without the entries. */
  public boolean touches(long sequence) {
    return sequence > storedThrough || amended.containsKey(sequence);
  }

  /** What a stored page's row has become by the end of the entries, or null if it was closed. */
  public @Nullable EffectRow update(EffectPage page, int index) {
    long sequence = page.sequences()[index];
    return amended.getOrDefault(sequence, STORED) == STORED
        ? with(page.row(index), answers.get(sequence))
        : unpacked.get(sequence);
  }

  private static EffectRow with(EffectRow row, @Nullable ServiceAnswer answer) {
    return answer == null ? row : row.with(new EffectProgress.Answered(answer));
  }

  /** Adds the answers that the emitted effects' packed rows lack, by those rows' numbers. */
  void addAnswersBesideTails(Int2ObjectMap<ServiceAnswer> byNumber) {
    for (Long2ObjectMap.Entry<ServiceAnswer> each : Long2ObjectMaps.fastIterable(answers)) {
      if (each.getLongKey() > storedThrough) {
        byNumber.put(emitted.getInt(indexOf(each.getLongKey())), each.getValue());
      }
    }
  }

  /** How many effects were open before the applied entries. */
  long storedOpen() {
    return storedOpen;
  }

  /** The effects that the applied entries emitted and did not close. */
  public List<StoredEffect> stillOpen() {
    return Arrays.stream(openSequences(new IntArrayList()))
        .mapToObj(each -> new StoredEffect(each, Objects.requireNonNull(unpacked.get(each))))
        .toList();
  }

  /** The sequences of those effects. It adds the numbers of their rows to a list. */
  long[] openSequences(IntList numbers) {
    LongList open = new LongArrayList();
    for (int i = 0; i < emitted.size(); i++) {
      if (emitted.getInt(i) != CLOSED) {
        open.add(sequenceAt(i));
        numbers.add(emitted.getInt(i));
      }
    }
    return open.toLongArray();
  }

  public void set(DestinationRecord next) {
    record = next;
  }

  /**
   * Records that the log up to here was restored from a copy, and that whatever followed is lost.
   */
  void onRestore() {
    record = record.afterRestore(sequences.issued());
  }

  void onFullRestart() {
    record = record.afterFullRestart(sequences.issued());
  }

  void emit(int rowNumber, boolean hasHandler) {
    sequences.issue(hasHandler);
    emitted.add(rowNumber);
  }

  void skipThrough(long sequence) {
    skipped.add(new Range(sequences.issued() + 1, sequence));
    sequences.skipThrough(sequence, record.receiver());
  }

  /** Before the third level the log names no excused sequences, so all that are forgiven count. */
  void excuseForgivenBelow(int level) {
    if (level < FeatureLevel.EFFECT_PAGES) {
      sequences.setExcused(new Range(1, record.receiver().forgivenThrough()), true);
    }
  }

  void amend(long sequence, int rowNumber) {
    replace(sequence, rowNumber);
    if (sequence > storedThrough) {
      firstPacked = Math.min(firstPacked, indexOf(sequence));
    }
  }

  void answer(long sequence, ServiceAnswer answer) {
    int number =
        sequence > storedThrough && sequence <= sequences.issued()
            ? emitted.getInt(indexOf(sequence))
            : amended.getOrDefault(sequence, STORED);
    if (number == UNPACKED) {
      unpacked.put(sequence, with(unpacked.get(sequence), answer));
    } else {
      replace(sequence, number);
      answers.put(sequence, answer);
    }
  }

  void close(long sequence) {
    replace(sequence, CLOSED);
    sequences.close(sequence);
  }

  /**
   * Lists the open effects whose rows are packed. The caller must unpack them all.
   *
   * @param emittedToo false to list only the stored effects that the entries have amended
   */
  void takeWanted(boolean emittedToo, List<Wanted> wanted) {
    for (; emittedToo && firstPacked < emitted.size(); firstPacked++) {
      int number = emitted.getInt(firstPacked);
      if (number >= 0) {
        wanted.add(new Wanted(number, this, sequenceAt(firstPacked)));
        emitted.set(firstPacked, UNPACKED);
      }
    }
    for (Long2IntMap.Entry effect : Long2IntMaps.fastIterable(amended)) {
      if (effect.getIntValue() >= 0) {
        wanted.add(new Wanted(effect.setValue(UNPACKED), this, effect.getLongKey()));
      }
    }
  }

  void onUnpacked(long sequence, EffectRow row) {
    unpacked.put(sequence, with(row, answers.remove(sequence)));
  }

  /** The stored effects that the entries have amended or closed, in order. */
  long[] touchedStored() {
    long[] touched = amended.keySet().toLongArray();
    Arrays.sort(touched);
    return touched;
  }

  ByteReader.Malformed notOpen(long sequence) {
    return new ByteReader.Malformed("effect " + sequence + " of " + record.name() + " is not open");
  }

  void writeTo(ByteWriter out) {
    record.writeTo(out);
    sequences.writeTo(out);
  }

  static AppliedDestination readFrom(ByteReader in, int level) {
    AppliedDestination destination =
        new AppliedDestination(readRecord(in, level), Sequences.readFrom(in, level));
    destination.excuseForgivenBelow(level);
    return destination;
  }

  static DestinationRecord readRecord(ByteReader in, int level) {
    return level >= FeatureLevel.TAGGED_FIELDS
        ? DestinationRecord.readFrom(in)
        : OldRows.destination(in, level);
  }

  private void replace(long sequence, int next) {
    int before = CLOSED;
    if (sequence > storedThrough && sequence <= sequences.issued()) {
      before = emitted.set(indexOf(sequence), next);
    } else if (sequence > 0 && sequence <= storedThrough) {
      before = amended.put(sequence, next);
    }
    if (before == CLOSED) {
      throw notOpen(sequence);
    } else if (before == UNPACKED) {
      unpacked.remove(sequence);
    } else if (!answers.isEmpty()) {
      answers.remove(sequence);
    }
  }

  private int indexOf(long sequence) {
    long index = sequence - storedThrough - 1;
    for (int i = 0; i < skipped.size() && skipped.get(i).last() < sequence; i++) {
      index -= skipped.get(i).size();
    }
    return (int) index;
  }

  private long sequenceAt(int index) {
    long sequence = storedThrough + 1 + index;
    for (int i = 0; i < skipped.size() && skipped.get(i).first() <= sequence; i++) {
      sequence += skipped.get(i).size();
    }
    return sequence;
  }
}
