package dev.semel.engine.app;

import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.engine.log.EffectRow;
import dev.semel.engine.log.Origin;
import dev.semel.engine.log.Progress;
import dev.semel.engine.log.Subject;
import dev.semel.engine.outbox.Lane;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.store.Row;
import dev.semel.engine.view.Slot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of one handler on a primary. What it decides reaches the tip only in {@link #commit}. */
final class HandlerRun extends Draft<Slot> {
  /** How a run ended. */
  sealed interface End {}

  record Returned(byte[] reply) implements End {}

  record Refused(Refusal refusal, byte[] reply) implements End {}

  record Threw(Throwable cause) implements End {}

  /** The run counts for nothing, and must be repeated when this row has been fetched. */
  record NeedsRow(Slot slot) implements End {}

  private record Overdue(Slot slot, byte[] value) {}

  /** Unwinds the handler. It may catch this, so the run does not rely on it. */
  private static final class Abandoned extends Error {
    private static final long serialVersionUID = 1;

    Abandoned() {
      super("the run is abandoned, and will start afresh", null, false, false);
    }
  }

  private final AppContext context;
  private final Subject subject;
  private @Nullable RuntimeException storeFailure;

  /** A null {@code allowedDestinations} allows all. */
  HandlerRun(
      AppContext context,
      Subject subject,
      byte[] input,
      @Nullable List<String> allowedDestinations) {
    super(context.view().limits(), subject, input, allowedDestinations);
    this.context = context;
    this.subject = subject;
  }

  End run(Function<Transaction, Object> handler) {
    End end;
    try {
      end = new Returned(decide(handler));
    } catch (Refusal refusal) {
      end = refused(refusal);
    } catch (Throwable cause) { // Whatever an application does, it fails only this request.
      end = new Threw(cause);
    }
    if (storeFailure != null) {
      throw storeFailure;
    }
    for (Touched<Slot> record : records()) {
      if (!record.row().isLoaded()) {
        return new NeedsRow(record.row());
      }
    }
    return end;
  }

  /** The rows that this run has touched, with those that earlier runs for the same work kept. */
  List<Slot> rowsWith(List<Slot> kept) {
    Set<Slot> rows = new LinkedHashSet<>(kept);
    records().forEach(record -> rows.add(record.row()));
    return List.copyOf(rows);
  }

  boolean hasEffects() {
    return !emitted().isEmpty();
  }

  /**
   * Adds the writes and effects to the open entry, and returns the effects' IDs. It may seal that
   * entry first, so nothing that must commit with them may have been added yet.
   */
  List<EffectId> commit(long origin) {
    for (Emitted effect : emitted()) {
      if (effect.intent().hasHandler()) {
        renewOverdue(origin);
        break;
      }
    }
    List<EffectId> ids = new ArrayList<>(emitted().size());
    for (Emitted effect : emitted()) {
      Lane lane = Objects.requireNonNull(context.outbox().lane(effect.destination()));
      ids.add(lane.emit(new EffectRow(origin, subject, effect.intent(), Progress.PLAIN)));
    }
    for (Touched<Slot> record : records()) {
      if (record.isWritten()) {
        Duration lifetime = record.lifetime();
        long bucket = lifetime == null ? Row.PERMANENT : context.clock().bucketFor(lifetime);
        context.tip().write(subject, record.row(), record.value(), bucket);
      }
    }
    return ids;
  }

  /**
   * An effect holds the horizon at its origin's time. That does not save a record whose time was up
   * before then, and which only the horizon's lag let this handler see: it is written again.
   *
   * <p>A handler may read far more than an entry holds. These writes change no value, so they need
   * not commit with the decision, and go before it into as many entries as they fill.
   */
  private void renewOverdue(long origin) {
    // All are read before the first is written, since sealing an entry may move the horizon.
    List<Overdue> overdue = new ArrayList<>();
    for (Touched<Slot> record : records()) {
      Slot slot = record.row();
      byte[] value = record.isWritten() ? null : context.tip().read(slot);
      if (value != null && Row.expiresBy(slot.bucket(), Origin.seconds(origin))) {
        overdue.add(new Overdue(slot, value));
      }
    }
    for (Overdue row : overdue) {
      long bucket = context.clock().bucketFor(Duration.ZERO);
      context.tip().write(subject, row.slot(), row.value(), bucket);
      context.log().sealIfFull();
    }
  }

  private End refused(Refusal refusal) {
    try {
      return new Refused(refusal, replyTo(refusal));
    } catch (OverLimit tooLong) {
      return new Threw(tooLong);
    }
  }

  @Override
  protected boolean hasDestination(String name) {
    return context.outbox().lane(name) != null;
  }

  @Override
  protected byte @Nullable [] read(Slot slot) {
    if (!slot.isLoaded()) {
      throw new Abandoned();
    }
    return context.tip().read(slot);
  }

  @Override
  protected Slot find(String name) {
    try {
      return context.tip().find(subject.record(name));
    } catch (RuntimeException failure) {
      storeFailure = failure; // A damaged store is the node's trouble, not the handler's.
      throw new Abandoned();
    }
  }
}
