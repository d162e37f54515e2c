package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.DueKind;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.entry.Applier;
import dev.semel.primary.due.DueIndex;
import dev.semel.primary.due.DueQueue;
import dev.semel.primary.due.DueRow;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index by due time against a sorted map, on a store whose reads may run at any later time. */
class DueQueueTest {
  private static final byte[] VALUE = {7};

  private final TestGroup group = new TestGroup(1);
  private final ArrayDeque<Runnable> background = new ArrayDeque<>();
  private final List<byte[]> scanStarts = new ArrayList<>();
  private final MemoryBudget memory = new MemoryBudget(1 << 30);
  private int checkpoint;
  private DecisionLog log;
  private DueIndex index;
  private DueQueue queue;

  @ParameterizedTest
  @ValueSource(longs = {0, 32 << 10, 320 << 20})
  void givesEachRowOnceAndInOrderThroughCheckpointsAndTakeOvers(long cacheBytes) {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 1 << 30, cacheBytes);
    takeOver();
    Random random = new Random(cacheBytes);
    // A row is its due time times a million, plus its ID.
    TreeSet<Long> waiting = new TreeSet<>();
    TreeMap<Long, DueRow> taken = new TreeMap<>();
    long now = 10_000;
    int takes = 0;
    int[] listed = {0};
    for (int id = 0; id < 60_000; id++) {
      int choice = random.nextInt(100);
      if (choice < 22) {
        long due = now - 3_000 + random.nextInt(random.nextBoolean() ? 4_000 : 20_000) / 50 * 50L;
        queue.add(due, id(id), VALUE);
        waiting.add(due * 1_000_000 + id);
      } else if (choice < 28) {
        Long row = waiting.ceiling((now + random.nextInt(-3_000, 17_000)) * 1_000_000);
        if (row != null && waiting.remove(row)) {
          queue.remove(row / 1_000_000, id(row % 1_000_000));
        }
      } else if (choice < 50) {
        DueRow row = queue.take(now);
        if (row != null) {
          assertThat(row.due()).isLessThanOrEqualTo(now);
          assertThat(row.value()).isEqualTo(VALUE);
          assertThat(number(row)).isEqualTo(waiting.removeFirst());
          taken.put(number(row), row);
          takes++;
        } else if (background.isEmpty()) {
          assertThat(waiting.headSet((now + 1) * 1_000_000)).isEmpty();
        }
      } else if (choice < 72 && !taken.isEmpty()) {
        DueRow row = taken.pollLastEntry().getValue();
        if (choice < 53) {
          queue.putBack(row);
          waiting.add(number(row));
        } else {
          queue.remove(row.due(), row.id());
        }
      } else if (choice < 90 && !background.isEmpty()) {
        background.remove().run();
      } else if (choice == 90) {
        checkpoint(random.nextInt(checkpoint, group.log.size() + 1));
      } else if (choice == 91 && random.nextInt(8) == 0) {
        log.flush();
        takeOver();
        waiting.addAll(taken.keySet());
        taken.clear();
      } else if (choice == 92) {
        queue.scan(
            null,
            9,
            page -> {
              Stream<Long> all = Stream.concat(waiting.stream(), taken.keySet().stream()).sorted();
              long length = page.next() == null ? Long.MAX_VALUE : page.rows().size();
              assertThat(page.rows())
                  .map(DueQueueTest::number)
                  .isEqualTo(all.limit(length).toList());
              listed[0] += page.rows().size();
            });
      } else if (choice > 92) {
        now += 50L * random.nextInt(5);
        log.flush();
      }
      assertThat(queue.size()).isEqualTo(waiting.size() + taken.size());
    }
    assertThat(takes).isGreaterThan(5_000);
    assertThat(listed[0]).isGreaterThan(1_000);
  }

  @Test
  void aRowThatComesAndGoesBetweenTwoCheckpointsNeverReachesTheStore() {
    takeOver();
    queue.add(5, id(1), VALUE);
    log.flush();
    checkpoint(group.log.size());
    queue.add(6, id(2), VALUE);
    queue.remove(5, id(1));
    queue.add(5, id(1), VALUE);
    log.flush();
    queue.remove(6, id(2));
    queue.remove(5, id(1));
    log.flush();

    assertThat(Engine.apply(group.rows, group.log).changes().permanent())
        .filteredOn(it -> new RowKey(it.key()).startsWith(SystemTable.DUE.key().toArray()))
        .singleElement()
        .satisfies(
            it -> assertThat(it.key()).endsWith(id(1)), it -> assertThat(it.value()).isNull());
  }

  @Test
  void aNewPrimaryReadsOnlyTheHeadAndStartsAfterTheRowsThatWereHandled() {
    takeOver();
    for (int id = 0; id < 50_000; id++) {
      queue.add(id, id(id), VALUE);
      log.sealIfFull();
    }
    log.flush();
    checkpoint(group.log.size());
    while (queue.size() > 40_000) {
      DueRow row = first(50_000);
      queue.remove(row.due(), row.id());
    }
    log.flush();
    checkpoint(group.log.size());
    assertThat(memory.usedBytes()).isLessThan(300 << 10);

    takeOver();
    group.rows.scanned = 0;
    scanStarts.clear();
    assertThat(queue.size()).isEqualTo(40_000);
    assertThat(background).isEmpty();
    assertThat(first(50_000).due()).isEqualTo(10_000);
    assertThat(group.rows.scanned).isLessThan(3_000);
    assertThat(scanStarts.getFirst()).endsWith(id(10_000));
  }

  @Test
  void rowsThatAreDueMuchLaterAreNotRead() {
    takeOver();
    assertThat(queue.peek(1_000)).isNull();
    queue.add(60_000, id(1), VALUE);
    log.flush();
    takeOver();

    assertThat(queue.peek(50_000)).isNull();
    assertThat(background).isEmpty();
    assertThat(first(60_000).id()).isEqualTo(id(1));
  }

  private DueRow first(long now) {
    queue.peek(now);
    while (!background.isEmpty()) {
      background.remove().run();
    }
    return queue.peek(now);
  }

  private void checkpoint(int op) {
    group.rows.apply(group.log.subList(checkpoint, op));
    checkpoint = op;
    index.onCheckpoint(op);
  }

  private void takeOver() {
    if (log != null) {
      log.stop();
      index.stop();
    }
    group.rows.beforeScan = scanStarts::add;
    Applier applier = new Applier(group.rows);
    applier.add(group.log, _ -> true);
    TestGroup.Seat seat =
        group.new Seat() {
          @Override
          public <T> void background(Supplier<T> task, Consumer<T> then) {
            background.add(
                () -> {
                  T result = task.get();
                  background.add(() -> then.accept(result));
                });
          }
        };
    log =
        new DecisionLog(
            seat,
            seat,
            group.limits,
            new Counters(),
            memory,
            new GroupClock(seat, applier.metadata()),
            applier.metadata());
    index = new DueIndex(group.rows, seat, group.limits, memory, log, applier);
    queue = index.queue(DueKind.TIMER, 0);
  }

  private static byte[] id(long id) {
    return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
  }

  private static long number(DueRow row) {
    return row.due() * 1_000_000 + ByteBuffer.wrap(row.id()).getLong();
  }
}
