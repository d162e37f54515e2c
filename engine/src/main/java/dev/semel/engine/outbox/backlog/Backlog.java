package dev.semel.engine.outbox.backlog;

import dev.semel.engine.entry.CommandId;
import dev.semel.engine.outbox.effect.Multiset;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.limit.MemoryShare;
import dev.semel.engine.port.Range;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of one destination's effects that still have a row. Each is in memory, in the {@link
 * OnDiskRanges} or among the {@link OnDiskRetries}.
 */
public final class Backlog {
  private final EffectTable inMemory = new EffectTable();
  private final Multiset commandIds;
  private final MemoryShare memory;

  // For each effect in memory, the group time of its command, split by whether it has a handler.
  private final Multiset secondsWithout = new Multiset();
  private final Multiset secondsWithHandler = new Multiset();
  private final OnDiskRanges onDisk;
  private final OnDiskRetries onDiskRetries;

  public Backlog(
      Multiset commandIds, OnDiskRanges onDisk, OnDiskRetries onDiskRetries, MemoryShare memory) {
    this.memory = memory;
    this.onDiskRetries = onDiskRetries;
    this.commandIds = commandIds;
    this.onDisk = onDisk;
  }

  public MemoryShare memory() {
    return memory;
  }

  public OnDiskRanges onDisk() {
    return onDisk;
  }

  public OnDiskRetries onDiskRetries() {
    return onDiskRetries;
  }

  public boolean mayHaveCommandOnDisk(long commandId) {
    return onDisk.mayHoldCommand(commandId) || onDiskRetries.mayHoldCommand(commandId);
  }

  OpenEffect require(long sequence) {
    return Objects.requireNonNull(inMemory.get(sequence), "the store lacks an open effect");
  }

  public @Nullable OpenEffect get(long sequence) {
    return inMemory.get(sequence);
  }

  public Stream<OpenEffect> inMemory() {
    return inMemory.sequences().longStream().mapToObj(this::require);
  }

  public void add(OpenEffect effect) {
    inMemory.add(effect);
    recount(effect);
    long commandId = effect.row.commandId();
    commandIds.add(commandId);
    (effect.row.intent().hasHandler() ? secondsWithHandler : secondsWithout)
        .add(CommandId.seconds(commandId));
  }

  /** Counts an effect at its present size, which grows when its row gets an answer. */
  public void recount(OpenEffect effect) {
    int bytes = OpenEffect.bytesOf(effect.row);
    memory.add((long) bytes - effect.bytes);
    effect.bytes = bytes;
  }

  /** Drops an effect from memory, and returns whether it was its command's last there. */
  public boolean remove(OpenEffect effect) {
    inMemory.remove(effect);
    memory.add(-effect.bytes);
    long commandId = effect.row.commandId();
    (effect.row.intent().hasHandler() ? secondsWithHandler : secondsWithout)
        .remove(CommandId.seconds(commandId));
    return commandIds.remove(commandId);
  }

  public void evict(OpenEffect effect) {
    remove(effect);
    onDisk.add(effect);
  }

  public long oldestSeconds() {
    return Math.min(oldestWithHandlerSeconds(), secondsWithout.least());
  }

  /**
   * The group time of the oldest command with an open effect that has a handler. Every on-disk
   * retry is counted, because whether it has a handler is not kept in memory.
   */
  public long oldestWithHandlerSeconds() {
    return Math.min(secondsWithHandler.least(), onDiskRetries.oldestSeconds());
  }

  /** The sequences up to {@code issued} whose acknowledgements are certainly decided. */
  public List<Range> closedRanges(long issued, boolean anyAnswered) {
    LongArrayList unanswered = inMemory.sequences();
    if (anyAnswered) {
      unanswered.removeIf((long sequence) -> require(sequence).isAnswered());
    }
    onDiskRetries.forEach(unanswered::add);
    Arrays.sort(unanswered.elements(), 0, unanswered.size());
    List<Range> open = new ArrayList<>(onDisk.ranges());
    unanswered.forEach(sequence -> open.add(new Range(sequence, sequence)));
    open.sort(Comparator.comparingLong(Range::first));
    open.add(new Range(issued + 1, issued + 1));

    List<Range> closed = new ArrayList<>();
    long next = 1;
    for (Range range : open) {
      if (range.first() > next) {
        closed.add(new Range(next, range.first() - 1));
      }
      next = range.last() + 1;
    }
    return closed;
  }
}
