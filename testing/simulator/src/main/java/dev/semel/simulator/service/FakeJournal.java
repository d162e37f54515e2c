package dev.semel.simulator.service;

import dev.semel.receiver.Journal;
import dev.semel.simulator.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A receiver's journal, which outlives the receiver. A crash keeps a prefix of its tail. */
final class FakeJournal implements Journal {
  private record Waiter(int records, Runnable task, boolean survivesCrash) {}

  private final World world;
  private final List<byte[]> records = new ArrayList<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private int durable;
  private int crashes;
  private boolean syncing;

  /** Records before {@code compactedUpTo} go once {@code compactedOnceDurable} are durable. */
  private int compactedUpTo;

  private int compactedOnceDurable;
  private int first;

  FakeJournal(World world) {
    this.world = world;
  }

  @Override
  public void replay(Consumer<ByteBuffer> reader) {
    records.subList(first, records.size()).forEach(bytes -> reader.accept(ByteBuffer.wrap(bytes)));
  }

  @Override
  public void append(ByteBuffer record) {
    byte[] bytes = new byte[record.remaining()];
    record.get(bytes);
    records.add(bytes);
    sync();
  }

  @Override
  public void whenDurable(Runnable task) {
    waiters.add(new Waiter(records.size(), task, false));
    sync();
  }

  /**
   * Runs the action if and only if the records so far become durable, even when a crash comes
   * first.
   */
  void commitWith(Runnable action) {
    waiters.add(new Waiter(records.size(), action, true));
    sync();
  }

  @Override
  public boolean beginCompactionIfDue() {
    boolean due = compactedOnceDurable == 0 && world.prng().chance(0.02);
    compactedUpTo = due ? records.size() : compactedUpTo;
    return due;
  }

  @Override
  public void endCompaction() {
    compactedOnceDurable = records.size();
  }

  /** Copies what is durable, and returns what puts that back after a {@link #crash}. */
  Runnable backUp() {
    int durableThen = durable;
    int firstThen = first;
    return () -> {
      records.subList(durableThen, records.size()).clear();
      durable = durableThen;
      first = firstThen;
    };
  }

  void crash() {
    durable = world.prng().between(durable, records.size());
    records.subList(durable, records.size()).clear();
    waiters.stream()
        .filter(waiter -> waiter.survivesCrash() && waiter.records() <= durable)
        .forEach(waiter -> waiter.task().run());
    waiters.clear();
    compactedOnceDurable = 0;
    syncing = false;
    crashes++;
  }

  private void sync() {
    if (syncing) {
      return;
    }
    syncing = true;
    int crashesBefore = crashes;
    world.after(
        world.prng().millis(0.1, 5),
        () -> {
          if (crashes == crashesBefore) {
            onSynced();
          }
        });
  }

  private void onSynced() {
    syncing = false;
    durable = records.size();
    if (compactedOnceDurable > 0) {
      first = compactedUpTo;
      compactedOnceDurable = 0;
    }
    while (!waiters.isEmpty() && waiters.element().records() <= durable) {
      waiters.remove().task().run();
    }
  }
}
