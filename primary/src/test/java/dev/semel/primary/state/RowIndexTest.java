package dev.semel.primary.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Change;
import dev.semel.rows.KeyHash;
import dev.semel.rows.Row;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowIndexTest {
  private static final long ALL_STORED = Long.MAX_VALUE;

  private record Written(byte[] value, long bucket, long op) {}

  private final RowIndex index = new RowIndex(new MemoryBudget(1 << 30), 0);
  private int hashMask = -1;

  @ParameterizedTest
  @CsvSource({"0, 32", "4000, 32", "4000, 3", "100000, 6", "1000000000, 32"})
  void givesTheLastValueOfARowAndForgetsOnlyWhatIsStored(long limitBytes, int hashBits) {
    hashMask = (-1 << (Integer.SIZE - hashBits)) | 1;
    SplittableRandom random = new SplittableRandom(limitBytes + hashBits);
    Map<Integer, Written> rows = new HashMap<>();
    long storedOp = 0;
    int hits = 0;
    for (int op = 1; op < 100_000; op++) {
      int number = random.nextInt(300);
      Written last = rows.get(number);
      RowRef ref = ref(number);
      if (index.find(ref)) {
        hits++;
        assertThat(ref.copyValue()).isEqualTo(last.value);
        assertThat(ref.bucket()).isEqualTo(last.value == null ? Change.NOTHING : last.bucket);
      } else if (last != null) {
        assertThat(last.op).isLessThanOrEqualTo(storedOp);
      }
      if (random.nextBoolean()) {
        Written next = new Written(value(random), random.nextInt(4) == 0 ? 64 : Row.PERMANENT, op);
        rows.put(number, next);
        index.put(ref, next.value, next.bucket, op);
      }
      if (random.nextInt(20) == 0) {
        storedOp = Math.max(storedOp, op - random.nextInt(500));
        index.evict(op, storedOp, limitBytes, 0, limitBytes);
      }
    }
    assertThat(hits).isGreaterThan(5_000);
  }

  @Test
  void staysWithinItsLimitsAndKeepsThePermanentRowThatIsInUse() {
    index.put(ref(-1), new byte[8], Row.PERMANENT, 0);
    for (int number = 0; number < 200_000; number++) {
      index.put(ref(number), new byte[100], number % 2 == 0 ? 64 : Row.PERMANENT, number);
      if (number % 100 == 0) {
        assertThat(index.find(ref(-1))).isTrue();
        index.evict(number, number, 1 << 20, 0, 1 << 20);
        assertThat(index.bytes()).isLessThan(3 << 20);
      }
    }
    index.evict(200_000, ALL_STORED, 0, 0, 0);
    assertThat(index.bytes()).isLessThan(1_000);
  }

  @Test
  void aWriteIsKeptThoughAnotherReferenceHasMovedItsRow() {
    index.put(ref(1), new byte[] {1}, Row.PERMANENT, 1);
    index.evict(0, 0, 0, 0, 0);
    RowRef first = ref(1);
    index.find(first);
    index.evict(0, 0, 0, 0, 0);
    index.find(ref(1));
    index.put(first, new byte[] {2}, Row.PERMANENT, 2);

    RowRef later = ref(1);
    index.find(later);
    assertThat(later.copyValue()).containsExactly(2);
  }

  @Test
  void aRecentRowStaysForItsTimeWhateverTheLimit() {
    index.put(ref(1), new byte[8], 64, 1);
    index.evict(0, ALL_STORED, 0, 100, 0);
    index.evict(99, ALL_STORED, 0, 100, 0);
    assertThat(index.find(ref(1))).isTrue();
    index.evict(100, ALL_STORED, 0, 100, 0);
    assertThat(index.find(ref(1))).isFalse();
  }

  @Test
  void aPinKeepsItsRowsAndNoOthers() {
    RowRef recent = ref(1);
    RowRef permanent = ref(2);
    index.put(recent, new byte[8], 64, 1);
    index.put(permanent, new byte[8], Row.PERMANENT, 1);
    index.evict(0, 0, 0, 0, 0);
    RowIndex.Pin pin = index.pin(List.of(recent, permanent));
    index.put(ref(3), new byte[1_000], 64, 1);
    index.evict(0, ALL_STORED, 0, 0, 0);
    assertThat(index.find(ref(1)) && index.find(ref(2))).isTrue();
    assertThat(index.find(ref(3))).isFalse();
    pin.release();
    index.evict(0, ALL_STORED, 0, 0, 0);
    assertThat(index.find(ref(1)) || index.find(ref(2))).isFalse();
  }

  @Test
  void aRowThatWasOnlyReadDoesNotWaitForACheckpoint() {
    index.put(ref(1), new byte[8], 64, 1);
    RowRef read = ref(2);
    index.putStored(read, new Row(read.key, new byte[1_000], 64));
    index.evict(0, 0, 0, 0, 0);
    assertThat(index.find(ref(1))).isTrue();
    assertThat(index.find(ref(2))).isFalse();
  }

  private static byte[] value(SplittableRandom random) {
    int kind = random.nextInt(4_000);
    if (kind < 500) {
      return null;
    }
    byte[] value = new byte[kind == 500 ? 2 * RowPage.FULL_BYTES : kind < 1_000 ? 300 : kind % 3];
    random.nextBytes(value);
    return value;
  }

  private RowRef ref(int number) {
    byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    return new RowRef(key, (int) KeyHash.of(key, 0, key.length, 1) & hashMask);
  }
}
