package dev.semel.host.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Rows;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TimedTasksTest {
  private static final byte[] KEY = {};

  private long nowNanos;
  private final Queue<Runnable> queued = new ArrayDeque<>();
  private final TimedTasks tasks = new TimedTasks(queued::add, () -> nowNanos);

  /** Each call takes 10 ns, and finds nothing. */
  private final Rows rows =
      tasks.watch(
          (Rows)
              Proxy.newProxyInstance(
                  Rows.class.getClassLoader(),
                  new Class<?>[] {Rows.class},
                  (_, _, _) -> {
                    nowNanos += 10;
                    return null;
                  }));

  @Test
  void aLongTaskMakesProgressWithEachRead() {
    tasks.execute(
        () -> {
          rows.scan(KEY, KEY, 1);
          assertThat(tasks.oldestProgressNanos()).isEqualTo(10);
          rows.get(KEY);
          assertThat(tasks.oldestProgressNanos()).isEqualTo(20);
          rows.expiringKeys(KEY, 0, null, 1);
          assertThat(tasks.oldestProgressNanos()).isEqualTo(30);
          assertThat(tasks.oldestNanos()).isEqualTo(30);
        });
    queued.remove().run();

    assertThat(tasks.oldestProgressNanos()).isNull();
  }

  @Test
  void otherReadsDoNotHideOneThatHangs() {
    tasks.execute(() -> {});
    queued.clear();
    tasks.execute(() -> rows.get(KEY));
    queued.remove().run();
    rows.get(KEY);

    assertThat(tasks.oldestProgressNanos()).isZero();
  }

  /** The inner task stands for one on another thread, whose read has not returned. */
  @Test
  void norDoesAnOlderTaskThatGoesOnReading() {
    tasks.execute(
        () -> {
          rows.get(KEY);
          tasks.execute(() -> assertThat(tasks.oldestProgressNanos()).isEqualTo(10));
          rows.get(KEY);
          queued.remove().run();
        });
    queued.remove().run();
  }

  @Test
  void aTaskThatWaitsForItsTurnBehindALongOneDoesNotHang() {
    tasks.execute(
        () -> {
          rows.get(KEY);
          assertThat(tasks.oldestProgressNanos()).isEqualTo(10);
        });
    tasks.execute(() -> {});
    queued.remove().run();
  }
}
