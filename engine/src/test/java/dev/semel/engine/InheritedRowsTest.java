package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.AppKey;
import dev.semel.format.entry.Applier;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.entry.InheritedRows;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.RowHash;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Rows that are rewritten, moved between buckets and deleted, under hashes that collide. */
class InheritedRowsTest {
  private static final int KEYS = 12;
  private static final int BUCKETS = 4;

  @Test
  void theLogAboveAnyCheckpointGivesEachRowsLastChange() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      MemoryRows store = new MemoryRows();
      Row[] model = new Row[KEYS];
      List<Entry> log = new ArrayList<>();
      RowHash rowHash = new RowHash(seed, seed % 2 == 0 ? -1 : 3);
      EntryWriter writer = new EntryWriter(GroupMetadata.read(store), rowHash);
      for (int op = 1; op <= 8; op++) {
        for (int changes = random.nextInt(20); changes > 0; changes--) {
          change(writer, model, random);
        }
        log.add(new Entry(op, 1, 1, Entry.Kind.DECISIONS, writer.seal(0, 0, 0)));
      }

      store.apply(log.subList(0, random.nextInt(log.size())));
      Applier applier = new Applier(store);
      assertThat(applier.add(log, _ -> true)).isTrue();
      InheritedRows inherited = applier.records();
      for (int i = 0; i < KEYS; i++) {
        Change last = inherited.find(key(i));
        Row found =
            last == null
                ? store.get(key(i))
                : last.value() == null ? null : new Row(key(i), last.value(), last.bucket());
        assertThat(found).as("seed %d", seed).usingRecursiveComparison().isEqualTo(model[i]);
      }
    }
  }

  private static void change(EntryWriter writer, Row[] model, Random random) {
    int i = random.nextInt(KEYS);
    if (model[i] != null && random.nextInt(3) == 0) {
      writer.delete(key(i), model[i].bucket());
      model[i] = null;
    } else {
      byte[] value = new byte[random.nextInt(8) == 0 ? random.nextInt(20_000) : random.nextInt(9)];
      random.nextBytes(value);
      long bucket = random.nextInt(BUCKETS);
      writer.put(key(i), value, bucket, model[i] == null ? Change.NOTHING : model[i].bucket());
      model[i] = new Row(key(i), value, bucket);
    }
    if (random.nextBoolean()) {
      writer.endDecision();
    }
  }

  private static byte[] key(int number) {
    return AppKey.of("shop", "k" + number % 3).record("r" + number);
  }
}
