package dev.semel.format.page;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.RowKey;
import dev.semel.format.effect.StoredEffect;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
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
 * above all its stored pages, and read as one more page.
 */
public final class RecentEffects {
  private final Map<Integer, EffectPage> pages = new TreeMap<>();

  private final List<long[]> sequences;
  private final List<IntList> numbers = new ArrayList<>();
  private final PackedEffects tails;

  /** A null row holds no effects. */
  RecentEffects(@Nullable Row row) {
    byte[] value = row == null ? new byte[1] : row.value();
    ByteReader in = new ByteReader(value);
    sequences = in.list(EffectPage::readSequences);
    for (long[] list : sequences) {
      numbers.add(IntArrayList.wrap(Arrays.stream(list).mapToInt(_ -> in.varint32()).toArray()));
    }
    tails = PackedEffects.readFrom(in, value);
    for (int i = 0; i < sequences.size(); i++) {
      IntList own = numbers.get(i);
      if (!own.isEmpty()) {
        pages.put(i + 1, new EffectPage(i + 1, sequences.get(i), at -> tails.row(own.getInt(at))));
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
   */
  public static byte @Nullable [] encode(List<long[]> open, IntList numbers, PackedEffects tails) {
    ByteWriter head = new ByteWriter();
    head.list(open, EffectPage::writeSequences);
    numbers.forEach(head::varint);
    return numbers.isEmpty() ? null : tails.keep(head, numbers);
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
    return encode(left, leftNumbers, tails);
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

  /** In order of destination. */
  public List<EffectPage> pages() {
    return List.copyOf(pages.values());
  }
}
