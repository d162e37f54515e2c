package dev.semel.format.page;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.RowKey;
import dev.semel.format.effect.StoredEffect;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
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

  /** A null row holds no effects. */
  RecentEffects(@Nullable Row row) {
    if (row != null) {
      ByteReader in = new ByteReader(row.value());
      List<long[]> lists = in.list(EffectPage::readSequences);
      int[] numbers = new int[lists.stream().mapToInt(sequences -> sequences.length).sum()];
      Arrays.setAll(numbers, _ -> in.varint32());
      PackedEffects tails = PackedEffects.readFrom(in, row.value());
      for (int i = 0, next = 0; i < lists.size(); next += lists.get(i++).length) {
        int first = next;
        if (lists.get(i).length > 0) {
          pages.put(
              i + 1, new EffectPage(i + 1, lists.get(i), at -> tails.row(numbers[first + at])));
        }
      }
    }
  }

  /** It may wait for a disk. */
  public static RecentEffects read(Rows rows) {
    return new RecentEffects(rows.get(RowKey.ofRecentEffects()));
  }

  /**
   * The row's value, or null if these effects are better stored as pages.
   *
   * @param open each destination's open sequences
   * @param numbers their effects' numbers in the tails, in the same order
   * @param ended see {@link PackedEffects#keep}
   */
  public static byte @Nullable [] encode(
      List<long[]> open, IntList numbers, PackedEffects tails, long ended) {
    ByteWriter head = new ByteWriter();
    head.list(open, EffectPage::writeSequences);
    numbers.forEach(head::varint);
    return numbers.isEmpty() ? null : tails.keep(head, numbers.toIntArray(), ended);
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
