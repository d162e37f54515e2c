package dev.semel.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeTableTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 8, 30, 300})
  void agreesWithASortedMapWhateverPrefixTheKeysShare(int prefixLength) {
    SplittableRandom random = new SplittableRandom(prefixLength);
    ChangeTable table = new ChangeTable(random.nextLong(), 0);
    TreeMap<byte[], Change> model = new TreeMap<>(Arrays::compareUnsigned);
    for (int i = 0; i < 20_000; i++) {
      // Few distinct bytes, zero among them, so that keys repeat and are prefixes of each other.
      byte[] key = new byte[prefixLength + random.nextInt(12)];
      for (int at = prefixLength; at < key.length; at++) {
        key[at] = (byte) random.nextInt(-1, 2);
      }
      assertThat(describe(table.find(key))).isEqualTo(describe(model.get(key)));
      byte[] value = random.nextInt(4) == 0 ? null : new byte[i % 5000 == 0 ? 200_000 : i % 40];
      if (value != null) {
        random.nextBytes(value);
      }
      Change change = new Change(key, value, random.nextInt(3), random.nextInt(-1, 2));
      table.put(change);
      model.merge(
          key, change, (first, last) -> new Change(key, value, last.bucket(), first.replaces()));
    }

    assertThat(table.sorted().stream().map(ChangeTableTest::describe).toList())
        .isEqualTo(
            model.values().stream()
                .filter(change -> change.value() != null || change.replaces() != Change.NOTHING)
                .map(ChangeTableTest::describe)
                .toList());
  }

  private static String describe(@Nullable Change change) {
    return change == null
        ? "absent"
        : "%s=%d in %d for %d"
            .formatted(
                Arrays.toString(change.key()),
                Arrays.hashCode(change.value()),
                change.bucket(),
                change.replaces());
  }
}
