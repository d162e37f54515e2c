package dev.semel.host.runtime;

import dev.semel.primary.port.ReadLane;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Shares the threads that read the store among the {@link ReadLane}s. A lane's further tasks wait
 * here, and not in front of another lane's. Thread-safe.
 */
public final class StoreReaders {
  private final TimedTasks tasks;
  private final Map<ReadLane, Lane> lanes = new EnumMap<>(ReadLane.class);

  public StoreReaders(TimedTasks tasks) {
    this.tasks = tasks;
  }

  public TimedTasks tasks() {
    return tasks;
  }

  public synchronized Executor of(ReadLane lane) {
    return lanes.computeIfAbsent(lane, _ -> new Lane(lane.threads));
  }

  private final class Lane implements Executor {
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private int free;

    Lane(int threads) {
      free = threads;
    }

    @Override
    public synchronized void execute(Runnable work) {
      waiting.add(work);
      startNext();
    }

    private synchronized void onEnded() {
      free++;
      startNext();
    }

    private void startNext() {
      if (free > 0 && !waiting.isEmpty()) {
        free--;
        Runnable work = waiting.remove();
        tasks.execute(
            () -> {
              work.run();
              onEnded();
            });
      }
    }
  }
}
