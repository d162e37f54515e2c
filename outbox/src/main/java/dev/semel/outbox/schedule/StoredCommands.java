package dev.semel.outbox.schedule;

import dev.semel.format.Range;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.StoredEffect;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.schedule.EffectReader.Scanned;
import dev.semel.outbox.schedule.EffectReader.Selection;
import dev.semel.primary.state.SharedEffects;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Knows which of a command's effects are only in the store, for the commands that clients wait for.
 * It follows a command's spills and loads from when it is first asked about. One that may have had
 * effects in the store by then is also searched for there, in one pass with all others of its kind.
 * A {@linkplain SharedEffects#idOf shared ID} counts as a command whose effects may be of any time.
 */
public final class StoredCommands {
  /** A client that waits asks twenty times a second. */
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A client whose wait was shorter than the search gets the result when it repeats the command.
   */
  private static final long SEARCHED_KEPT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final class Command {
    final LongSet sequences = new LongOpenHashSet(1);
    boolean searched;

    /** Whether {@link #sequences} has all of them. */
    boolean complete;

    long askedNanos;
  }

  private final EffectReader reader;
  private final StoredEffects stored;
  private final Long2ObjectMap<Command> commands = new Long2ObjectOpenHashMap<>();

  /** The commands of the next pass, and of the one under way. That set is never modified. */
  private LongSet toSearch = new LongOpenHashSet();

  private LongSet searching = LongSet.of();
  private long searchedThrough;

  public StoredCommands(EffectReader reader, StoredEffects stored) {
    this.reader = reader;
    this.stored = stored;
  }

  /** Whether the store has an effect of this command, or that is not known yet. */
  public boolean mayHold(long commandId, long nowNanos) {
    if (stored.isEmpty()) {
      return false;
    }
    boolean possible = stored.mayHoldCommand(commandId);
    Command command = commands.get(commandId);
    if (command == null) {
      command = new Command();
      commands.put(commandId, command);
      command.searched = possible;
      if (possible) {
        toSearch.add(commandId);
      }
    }
    command.askedNanos = nowNanos;
    command.complete |= !possible;
    return possible && !(command.complete && command.sequences.isEmpty());
  }

  void onSpilled(OpenEffect effect) {
    if (!commands.isEmpty() && !effect.isKeptRefusal()) {
      forEachCommandOf(effect.row(), command -> command.sequences.add(effect.sequence));
    }
  }

  public void onLoaded(OpenEffect effect) {
    if (!commands.isEmpty()) {
      forEachCommandOf(effect.row(), command -> command.sequences.remove(effect.sequence));
    }
  }

  private void forEachCommandOf(EffectRow row, Consumer<Command> action) {
    Command own = commands.get(row.commandId());
    if (own != null) {
      action.accept(own);
    }
    Command shared =
        SharedEffects.include(row) ? commands.get(SharedEffects.idOf(row.appKey())) : null;
    if (shared != null) {
      action.accept(shared);
    }
  }

  /** Forgets the commands that nobody asks about. Those of the pass under way stay to its end. */
  void forgetUnasked(long nowNanos) {
    commands
        .long2ObjectEntrySet()
        .removeIf(
            entry -> {
              Command command = entry.getValue();
              long keptNanos = command.searched ? SEARCHED_KEPT_NANOS : KEPT_NANOS;
              return nowNanos - command.askedNanos > keptNanos
                  && !searching.contains(entry.getLongKey());
            });
  }

  public boolean needsSearch() {
    return !searching.isEmpty() || !toSearch.isEmpty();
  }

  /** A background task that searches on. No effect may be loaded until it has ended. */
  public Supplier<Scanned> search() {
    if (searching.isEmpty()) {
      toSearch.retainAll(commands.keySet());
      searching = toSearch;
      toSearch = new LongOpenHashSet();
      searchedThrough = 0;
    }
    LongSet wanted = searching;
    return reader.scan(
        new Range(searchedThrough + 1, Long.MAX_VALUE),
        Integer.MAX_VALUE,
        EffectReader.PASS_BYTES,
        EffectReader.PASS_BYTES,
        (sequence, row) ->
            isOfAny(wanted, row) && !row.isKeptRefusal()
                ? Selection.SUMMARY.select(sequence, row)
                : null);
  }

  private static boolean isOfAny(LongSet ids, EffectRow row) {
    return ids.contains(row.commandId())
        || (SharedEffects.include(row) && ids.contains(SharedEffects.idOf(row.appKey())));
  }

  public void onSearched(Scanned part) {
    for (StoredEffect effect : part.effects()) {
      if (stored.placeOf(effect.sequence()) != null) {
        forEachCommandOf(effect.row(), command -> command.sequences.add(effect.sequence()));
      }
    }
    searchedThrough = part.range().last();
    if (searchedThrough == Long.MAX_VALUE) {
      searching.forEach((long commandId) -> commands.get(commandId).complete = true);
      searching = LongSet.of();
    }
  }
}
