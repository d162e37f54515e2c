package dev.semel.outbox.effect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotPagesTest {
  private static final EffectRow ROW =
      new EffectRow(
          1, AppKey.of("shop", "ann"), new Intent("", "", "", new byte[0]), EffectProgress.PLAIN);

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 45})
  void itHoldsWhatASortedMapHoldsAsItGrowsAndShrinks(long start) {
    Random random = new Random(start);
    SlotPages pages = new SlotPages();
    TreeMap<Long, Slot> model = new TreeMap<>();
    long issued = start;
    for (int step = 0; step < 100_000; step++) {
      boolean grows = step / 2000 % 2 == 0;
      long some = issued - random.nextInt(1 << random.nextInt(16));
      if (model.isEmpty() || random.nextInt(10) < (grows ? 7 : 2)) {
        issued += random.nextInt(100) == 0 ? random.nextInt(1, 1000) : 1;
        model.put(issued, new Slot(null, 1, issued, ROW, new int[0], null));
        pages.add(model.get(issued));
      } else {
        Long next = model.ceilingKey(some);
        pages.remove(model.remove(next == null ? model.firstKey() : next).sequence());
      }
      assertThat(pages.get(some + 3)).isSameAs(model.get(some + 3));
      assertThat(pages.first()).isSameAs(model.isEmpty() ? null : model.firstEntry().getValue());
      if (step % 500 == 0) {
        List<Slot> all = new ArrayList<>();
        pages.forEach(all::add);
        assertThat(all).isEqualTo(List.copyOf(model.values()));
      }
    }
  }
}
