package dev.semel.engine.command;

import static java.util.Objects.requireNonNull;

import dev.semel.format.AppKey;
import dev.semel.format.Fields;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectField;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.OnceName;
import dev.semel.outbox.DestinationQueue;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OnceName}s that one run asks about or emits. See
 * journal/decisions/effects/emitting-an-action-once.md.
 */
final class OnceNames {
  /** {@code dropped} is null in a group in which no restore has dropped anything. */
  private record Found(OnceName name, RowRef taken, RowRef kept, @Nullable RowRef dropped) {}

  private final PendingState pending;
  private final RunRows rows;
  private final AppKey appKey;
  private final boolean mayBeDropped;

  /** The name of the withdrawn effect whose outcome this run handles. */
  private final @Nullable OnceName freed;

  private final Map<String, Found> found = new LinkedHashMap<>();

  /** The names that it has found taken, and that would lapse. */
  private final Set<OnceName> met = new LinkedHashSet<>();

  /** The same for those that it has found queued. */
  private final Set<OnceName> metQueued = new LinkedHashSet<>();

  OnceNames(
      PendingState pending,
      RunRows rows,
      AppKey appKey,
      boolean mayBeDropped,
      @Nullable OnceName freed) {
    this.pending = pending;
    this.rows = rows;
    this.appKey = appKey;
    this.mayBeDropped = mayBeDropped;
    this.freed = freed;
  }

  boolean isTaken(String text) {
    Found each = found.computeIfAbsent(text, this::find);
    if (each.name.equals(freed)) {
      return false;
    } else if (Arrays.equals(rows.read(each.kept), OnceName.value())) {
      return true;
    } else if (rows.read(each.taken) == null) {
      return false;
    }
    met.add(each.name);
    return true;
  }

  void onFoundQueued(String text) {
    Found each = requireNonNull(found.get(text));
    if (rows.read(each.kept) == null) {
      metQueued.add(each.name);
    }
  }

  private Found find(String text) {
    OnceName name = OnceName.of(appKey, text);
    return new Found(
        name,
        rows.findOther(name.takenRow()),
        rows.findOther(name.keptRow()),
        mayBeDropped ? rows.findOther(name.droppedRow()) : null);
  }

  /** Takes a free name in the open entry, and returns the fields of the effect that holds it. */
  Fields<EffectField> take(
      String text, Fields<EffectField> own, DestinationQueue queue, long secret) {
    Found each = requireNonNull(found.get(text));
    pending.write(each.taken, OnceName.value(), Row.PERMANENT);
    if (!each.name.equals(freed) && pending.read(each.kept) != null) {
      keep(text);
    }
    Fields<EffectField> fields = each.name.addTo(own);
    return queue.kind() == DestinationKind.IDEMPOTENCY_KEY
        ? each.name.addKeyTo(fields, secret, queue.name())
        : fields;
  }

  /**
   * Leaves a call to an operator if a dropped history has emitted its name, unless it has taken
   * that call's outcome. The name itself counts as free, as the restored records say.
   */
  EffectRow holdIfDropped(String text, EffectRow row) {
    RowRef dropped = requireNonNull(found.get(text)).dropped;
    return dropped == null
            || pending.read(dropped) == null
            || row.progress() instanceof EffectProgress.Answered
        ? row
        : row.with(EffectProgress.NAME_DROPPED);
  }

  /** Keeps a name taken for good, in the open entry, because something still needs it. */
  void keep(String text) {
    pending.write(requireNonNull(found.get(text)).kept, OnceName.value(), Row.PERMANENT);
  }

  /**
   * Keeps for good the taken names that a run has met, which is to be tried again. Its retries may
   * go on for longer than a name lasts, and one of them would then emit the action again. A run
   * that was left behind has lost its hold on its rows, so this finds them afresh. A name that is
   * only queued is kept from when its call takes it, since that call must still be sent.
   *
   * @param hasKeptRows false below level 13, where only a closed call's name can be kept
   */
  void keepMet(boolean hasKeptRows) {
    if (hasKeptRows) {
      metQueued.forEach(name -> pending.overwrite(name.keptRow(), OnceName.keptOnceTaken()));
    }
    for (OnceName name : met) {
      if (hasKeptRows) {
        pending.overwrite(name.keptRow(), OnceName.value());
      } else {
        RowRef taken = pending.find(name.takenRow());
        if (taken.isLoaded() && pending.read(taken) != null && taken.bucket() != Row.PERMANENT) {
          pending.write(taken, OnceName.value(), Row.PERMANENT);
        }
      }
    }
  }
}
