package dev.semel.format.page;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.StoredEffect;
import dev.semel.rows.GroupChanges.Repeat;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored row with the effects that the last checkpoint's entries emitted and left open, still
 * in their tails. Nearly all close before the next checkpoint, so no replica ever unpacks them.
 * That checkpoint moves the others into {@link EffectPage}s. Each destination's effects here lie
 * above all its stored pages, and read as one more page. An answer that was logged for one of them
 * lies beside the tails, so late work costs a checkpoint no more than prompt work.
 */
public final class RecentEffects {
  /** A row with answers starts with this, where any other has its count of destinations. */
  private static final int HAS_ANSWERS = 0;

  private final Map<Integer, EffectPage> pages = new TreeMap<>();

  private final List<long[]> sequences;
  private final List<IntList> numbers = new ArrayList<>();
  private final PackedEffects tails;
  private final byte[] value;

  /** Where the value has each answer, by the number of its effect. */
  private final Int2IntMap answerOffsets = new Int2IntOpenHashMap();

  /** A null row holds no effects. */
  RecentEffects(@Nullable Row row) {
    value = row == null ? new byte[0] : row.value();
    ByteReader in = new ByteReader(value);
    if (value.length > 0 && value[0] == HAS_ANSWERS) {
      in.int8();
      for (int left = in.varint32(); left > 0; left--) {
        answerOffsets.put(in.varint32(), in.position());
        ServiceAnswer.skip(in);
      }
    }
    sequences = row == null ? List.of() : in.list(EffectPage::readSequences);
    for (long[] list : sequences) {
      numbers.add(IntArrayList.wrap(Arrays.stream(list).mapToInt(_ -> in.varint32()).toArray()));
    }
    tails = PackedEffects.readFrom(in, value);
    for (int i = 0; i < sequences.size(); i++) {
      IntList own = numbers.get(i);
      if (!own.isEmpty()) {
        pages.put(i + 1, new EffectPage(i + 1, sequences.get(i), at -> row(own.getInt(at))));
      }
    }
  }

  /** It may wait for a disk. */
  public static RecentEffects read(Rows rows) {
    return new RecentEffects(rows.get(RowKey.ofRecentEffects()));
  }

  /**
   * The row's value, or null if there are no effects.
   *
   * @param open each destination's open sequences
   * @param numbers their effects' numbers in the tails, in the same order
   * @param answers by those numbers. There may be none below feature level 12.
   * @param repeated gets the place of each block that the value holds
   */
  public static byte @Nullable [] encode(
      List<long[]> open,
      IntList numbers,
      Int2ObjectMap<ServiceAnswer> answers,
      PackedEffects tails,
      List<Repeat> repeated) {
    ByteWriter head = new ByteWriter(5 * numbers.size() + 64);
    if (!answers.isEmpty()) {
      head.int8(HAS_ANSWERS).varint(answers.size());
      answers
          .int2ObjectEntrySet()
          .forEach(it -> it.getValue().writeTo(head.varint(it.getIntKey())));
    }
    head.list(open, EffectPage::writeSequences);
    numbers.forEach(head::varint);
    return numbers.isEmpty() ? null : tails.keep(head, numbers, repeated);
  }

  /** The row's value once so many of each destination's first effects have moved into pages. */
  public byte @Nullable [] without(IntList moved) {
    List<long[]> left = new ArrayList<>();
    IntList leftNumbers = new IntArrayList();
    for (int i = 0; i < sequences.size(); i++) {
      int count = sequences.get(i).length;
      left.add(Arrays.copyOfRange(sequences.get(i), moved.getInt(i), count));
      leftNumbers.addAll(numbers.get(i).subList(moved.getInt(i), count));
    }
    Int2ObjectMap<ServiceAnswer> answers = new Int2ObjectLinkedOpenHashMap<>();
    leftNumbers
        .intStream()
        .filter(answerOffsets::containsKey)
        .forEach(it -> answers.put(it, answer(it)));
    return encode(left, leftNumbers, answers, tails, new ArrayList<>());
  }

  /** The pages that a stored row holds: none if it holds no effects. It is for tests and tools. */
  public static List<EffectPage> pagesIn(Row row) {
    if (Arrays.equals(row.key(), RowKey.ofRecentEffects())) {
      return new RecentEffects(row).pages();
    }
    return row.key()[0] == RowKey.EFFECT ? List.of(new EffectPage(row)) : List.of();
  }

  /** The same effects with a page each, which does not depend on where checkpoints have fallen. */
  public static List<Row> withPagesSplit(List<Row> rows) {
    List<Row> split = new ArrayList<>();
    for (Row row : rows) {
      List<EffectPage> pages = pagesIn(row);
      if (pages.isEmpty()) {
        split.add(row);
      }
      for (EffectPage page : pages) {
        for (StoredEffect effect : page.effects()) {
          split.add(PageWriter.pageOfOne(page.destination(), effect));
        }
      }
    }
    split.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    return split;
  }

  public @Nullable EffectPage pageOf(int destination) {
    return pages.get(destination);
  }

  private EffectRow row(int number) {
    EffectRow row = tails.row(number);
    return answerOffsets.containsKey(number)
        ? row.with(new EffectProgress.Answered(answer(number)))
        : row;
  }

  private ServiceAnswer answer(int number) {
    int offset = answerOffsets.get(number);
    return ServiceAnswer.readFrom(new ByteReader(value, offset, value.length - offset));
  }

  /** In order of destination. */
  public List<EffectPage> pages() {
    return List.copyOf(pages.values());
  }
}
