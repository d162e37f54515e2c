package dev.semel.engine.command;

import dev.semel.api.Refusal;
import dev.semel.api.Transaction;
import dev.semel.app.Decision;
import dev.semel.app.json.MalformedInput;
import dev.semel.format.effect.Lineage;
import dev.semel.primary.state.RowRef;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What makes a handler run: a request, a timer, a message or an outcome. It says only where to wait
 * and how to end itself. The {@link Runner} calls exactly one of its {@code on} methods for each
 * run, and only {@link #onDecided} follows a write.
 */
sealed interface Trigger extends Function<Transaction, Object>, HandlerRun.Namer {
  /** Runs the handler. It may go on after its run has been left behind, so it changes nothing. */
  @Override
  Object apply(Transaction transaction);

  /** The kind of its handler, as messages and bars spell it. */
  String kind();

  String handlerName();

  /**
   * The run counts for nothing. Repeat it when this row has come, and keep the others until then.
   */
  void onNeedsRow(RowRef row, List<RowRef> keep);

  void onFailed(Throwable cause);

  default void onNotReady(NotReady why) {
    onFailed(why);
  }

  default void onMalformed(MalformedInput malformed) {
    onFailed(malformed);
  }

  void onRefused(Refusal refusal, byte[] reply);

  /** The entry with the decision is still open. The run is valid only until this returns. */
  void onDecided(HandlerRun run);

  /** Its decision is never written. */
  non-sealed interface OfQuery extends Trigger {
    @Override
    default String kind() {
      return "query";
    }

    @Override
    default UUID nameOf(HandlerRun run) {
      throw new UnsupportedOperationException("a query stores no effect");
    }
  }

  /** Its run {@linkplain HandlerRun#follows goes on with a chain}, and no limit holds it back. */
  non-sealed interface OfOutcome extends Trigger {
    @Override
    default String kind() {
      return "outcome handler";
    }

    @Override
    default void onRefused(Refusal refusal, byte[] reply) {
      onFailed(refusal);
    }
  }

  /** Its run may begin a chain. */
  non-sealed interface OfCommand extends Trigger {
    @Override
    default String kind() {
      return "command";
    }

    /** Why this decision cannot be taken now, or null. */
    @Nullable String whyNot(Decision<RowRef> decision);

    /** The decision has been dropped, for that reason. */
    void onHeldBack(String why);

    /** Whether it takes a command ID even if nothing follows from it. */
    default boolean needsId() {
      return false;
    }

    /** The root of the chain that the run begins. It may still give the run a twin. */
    Lineage rootOf(HandlerRun run);

    @Override
    default UUID nameOf(HandlerRun run) {
      return ActionKeys.nameOfRun(rootOf(run));
    }
  }
}
