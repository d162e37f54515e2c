package dev.semel.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowCacheTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 160_000, 1 << 30})
  void neverGivesARowThatHasSinceChangedGrownExpiredOrGone(long budgetBytes) {
    SplittableRandom random = new SplittableRandom(budgetBytes);
    RowCache cache = new RowCache(new CacheBudget(budgetBytes), random);
    Map<Integer, Row> rows = new HashMap<>();
    int hits = 0;
    for (int step = 0; step < 50_000; step++) {
      int number = random.nextInt(100);
      byte[] key = {(byte) number};
      Row before = rows.remove(number);
      byte[] cached = cache.find(key);
      if (cached != null) {
        hits++;
        assertThat(before).isNotNull();
        assertThat(before.bucket()).isEqualTo(Row.PERMANENT);
        assertThat(cached).isEqualTo(before.value());
      }
      byte[] value = random.nextInt(8) == 0 ? null : new byte[random.nextInt(8) == 0 ? 300 : 8];
      long bucket = random.nextInt(4) == 0 ? 64 : Row.PERMANENT;
      if (value != null) {
        random.nextBytes(value);
        rows.put(number, new Row(key, value, bucket));
      }
      cache.put(key, value, bucket, before == null ? Change.NOTHING : before.bucket());
      if (step % 20 == 0) {
        cache.tick();
      }
    }
    assertThat(hits).isGreaterThan(5_000);
  }
}
