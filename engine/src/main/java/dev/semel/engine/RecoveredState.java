package dev.semel.engine;

import dev.semel.format.entry.Applier;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.MemoryAccount;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a new primary starts from: the stored rows, and the result of applying the log above them.
 * Entries are applied in the background. They can be added long before the view starts, so that
 * little is left to do while clients wait. Every call is made on the replica's loop.
 */
public final class RecoveredState {
  /** One log may unpack to one part in this many of the node's memory, if that much is free. */
  private static final int PARTS_AT_MOST = 8;

  /** It may always take one part in this many, so that a busy node still takes over promptly. */
  private static final int PARTS_AT_LEAST = 64;

  /** And this much, which is one full entry, however small the memory is. */
  private static final long LEAST_BYTES = 256 << 10;

  final Rows rows;
  private final PrimaryPorts ports;
  private final MemoryBudget memory;

  /** What the applier has unpacked, until the primary counts that. */
  private final MemoryAccount unpacked;

  /** All that were added. The applier has been given the first {@code given} of them. */
  private final List<Entry> entries = new ArrayList<>();

  private int given;
  private @Nullable Applier applier;
  private boolean applying;

  /** Whether the store has moved on since the last attempt that started from it. */
  private boolean storeMoved = true;

  private @Nullable Consumer<Applier> onReady;
  private volatile boolean abandoned;

  RecoveredState(Rows rows, PrimaryPorts ports, MemoryBudget memory) {
    this.rows = rows;
    this.ports = ports;
    this.memory = memory;
    unpacked = new MemoryAccount(memory);
  }

  /**
   * Applies more of the log.
   *
   * @param committed those after the last that it was given; at first, those after a checkpoint
   *     that the rows already reflect
   */
  public RecoveredState add(List<Entry> committed) {
    entries.addAll(committed);
    proceed();
    return this;
  }

  /** Whether the bulk of the work, which is the first entries that it was given, is done. */
  public boolean isNearlyApplied() {
    return applier != null || !applying;
  }

  /** Stops the work, because no primary will start from this state. The rows may now be dropped. */
  public void abandon() {
    abandoned = true;
    unpacked.close();
  }

  /** Passes the applier to the callback once it covers every entry, but never inside this call. */
  void passTo(Consumer<Applier> onReady) {
    this.onReady = onReady;
    // Only a primary hears of checkpoints, so one may have passed unnoticed.
    onCheckpoint();
  }

  /** Tries again, if the log was too large to apply. */
  void onCheckpoint() {
    storeMoved = true;
    proceed();
  }

  private void proceed() {
    if (applying || abandoned || (given == entries.size() && onReady == null)) {
      return;
    }
    Applier before = applier;
    if (before == null) {
      if (!storeMoved) {
        return;
      }
      storeMoved = false;
    }
    List<Entry> next = List.copyOf(entries.subList(given, entries.size()));
    given = entries.size();
    applying = true;
    ports.background(() -> extend(before, next), this::onApplied);
  }

  /** Returns nothing if the entries unpack to too much. */
  private Optional<Applier> extend(@Nullable Applier before, List<Entry> next) {
    Applier extended = before == null ? new Applier(rows) : before;
    // This is checked after the rows were read. If they were dropped before the read, the entries
    // would not follow on from them.
    if (abandoned || !extended.add(next, this::tryHold)) {
      unpacked.set(0);
      return Optional.empty();
    }
    extended.preload();
    return Optional.of(extended);
  }

  /**
   * Whether the log may unpack to this much in all. If not, as with a long run of large rows that
   * compress well, the primary waits for a checkpoint and applies only what is above that.
   */
  private boolean tryHold(long bytes) {
    long more = bytes - unpacked.heldBytes();
    if (more <= 0 || bytes <= Math.max(LEAST_BYTES, memory.bytes() / PARTS_AT_LEAST)) {
      unpacked.add(more);
      return true;
    }
    return bytes <= memory.bytes() / PARTS_AT_MOST && unpacked.tryReserve(more);
  }

  private void onApplied(Optional<Applier> extended) {
    applying = false;
    applier = extended.orElse(null);
    Consumer<Applier> ready = onReady;
    if (extended.isEmpty()) {
      given = 0;
    } else if (ready != null && given == entries.size() && !abandoned) {
      // The primary frees the applier's parts as it finishes with them.
      applier = null;
      onReady = null;
      entries.clear();
      given = 0;
      ready.accept(extended.get());
      unpacked.close();
    }
    proceed();
  }
}
