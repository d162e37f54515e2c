package dev.semel.receiver;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A journal that syncs only when told to, and compacts after every few records. */
final class FakeJournal implements Journal {
  private static final int COMPACT_AFTER_RECORDS = 50;

  private final List<byte[]> records = new ArrayList<>();
  private final List<Runnable> tasks = new ArrayList<>();
  private int durable;
  private int sinceCompaction;
  private int compactionStart;
  private int droppable;

  /** If positive, the append that comes this many from now throws. */
  int appendsToError;

  /** What the receiver has failed it with. It works on all the same. */
  final List<Throwable> failures = new ArrayList<>();

  void sync() {
    while (!tasks.isEmpty()) {
      syncOnce();
    }
  }

  /** Leaves for a later sync whatever this one's tasks append. */
  void syncOnce() {
    if (!tasks.isEmpty()) {
      records.subList(0, droppable).clear();
      droppable = 0;
      durable = records.size();
      List<Runnable> due = List.copyOf(tasks);
      tasks.clear();
      due.forEach(Runnable::run);
    }
  }

  void crash() {
    records.subList(durable, records.size()).clear();
    tasks.clear();
    droppable = 0;
  }

  int size() {
    return records.size();
  }

  @Override
  public void replay(Consumer<ByteBuffer> consumer) {
    records.forEach(record -> consumer.accept(ByteBuffer.wrap(record)));
  }

  @Override
  public void append(ByteBuffer record) {
    if (appendsToError > 0 && --appendsToError == 0) {
      throw new OutOfMemoryError();
    }
    byte[] copy = new byte[record.remaining()];
    record.get(copy);
    records.add(copy);
    sinceCompaction++;
  }

  @Override
  public void whenDurable(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void fail(Throwable cause) {
    failures.add(cause);
  }

  @Override
  public boolean beginCompactionIfDue() {
    if (sinceCompaction < COMPACT_AFTER_RECORDS || droppable > 0) {
      return false;
    }
    compactionStart = records.size();
    return true;
  }

  @Override
  public void endCompaction() {
    droppable = compactionStart;
    sinceCompaction = 0;
  }
}
