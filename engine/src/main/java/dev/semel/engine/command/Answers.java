package dev.semel.engine.command;

import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryAccount;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.primary.state.Waiter;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the answers to commands and queries, and has the log hold each until it is certain. It
 * bounds their memory. Answers to queries and repeats write nothing, so the limit on the
 * uncommitted log does not see them, and a client may wait for effects long after its commit.
 */
final class Answers {
  /** Answers up to this size are bounded well enough by the limit on waiting requests. */
  private static final int SMALL_BYTES = 4 << 10;

  /** About what the objects of one wait for effects take, and each effect's ID in its answer. */
  private static final int WAIT_BYTES = 256;

  private static final int EFFECT_ID_BYTES = 48;

  private final int group;
  private final long view;
  private final Counters counters;
  private final MemoryBudget memory;
  private final DecisionLog log;
  private final SettlementWaits settlements;
  private final long mostLargeBytes;

  /** The answers of the clients that wait for effects. */
  private final MemoryAccount settling;

  private long largeBytes;

  Answers(
      int group,
      long view,
      Limits limits,
      Counters counters,
      MemoryBudget memory,
      DecisionLog log,
      SettlementWaits settlements) {
    this.group = group;
    this.view = view;
    this.counters = counters;
    this.memory = memory;
    this.log = log;
    this.settlements = settlements;
    this.settling = new MemoryAccount(memory);
    this.mostLargeBytes = limits.uncommittedBytes();
  }

  void refuse(String overload, Consumer<GroupReply> then) {
    counters.count(Event.OVERLOAD_REFUSAL);
    then.accept(new GroupReply.Failure(Problem.OVERLOADED, overload));
  }

  /**
   * Whether another client may wait for effects. Such waits can last through an outage, so beyond
   * the primary's own part they take only memory that no other work is short of.
   */
  boolean hasRoomToSettle() {
    return !memory.isTight() || settling.heldBytes() <= memory.partBytes();
  }

  void toQuery(int status, byte[] body, Consumer<GroupReply> then) {
    Consumer<GroupReply> held = holdOrRefuse(body, then);
    if (held != null) {
      log.await(
          Waiter.ofRead(
              new GroupReply.Done(group, view, log.tipOp(), status, body, List.of(), false, false),
              held));
    }
  }

  void toPurgedEvent(Consumer<GroupReply> then) {
    counters.count(Event.REPEATED_COMMAND);
    byte[] body = {'{', '}'};
    log.await(
        Waiter.ofRead(
            new GroupReply.Done(group, view, log.tipOp(), 200, body, List.of(), true, false),
            then));
  }

  void toRepeat(
      AppKey appKey, IdempotencyRecord stored, long settleMillis, Consumer<GroupReply> then) {
    Consumer<GroupReply> held =
        waits(stored, settleMillis) ? then : holdOrRefuse(stored.body(), then);
    if (held != null) {
      counters.count(Event.REPEATED_COMMAND);
      toCommand(appKey, stored, true, settleMillis, held);
    }
  }

  void toCommand(
      AppKey appKey,
      IdempotencyRecord stored,
      boolean repeated,
      long settleMillis,
      Consumer<GroupReply> then) {
    GroupReply.Done reply =
        new GroupReply.Done(
            group,
            view,
            stored.op(),
            stored.status(),
            stored.body(),
            stored.effects(),
            repeated,
            false);
    if (waits(stored, settleMillis)) {
      int bytes = WAIT_BYTES + stored.body().length + EFFECT_ID_BYTES * stored.effects().size();
      settling.add(bytes);
      Consumer<GroupReply> held =
          answer -> {
            settling.release(bytes);
            then.accept(answer);
          };
      log.await(settlements.waiter(reply, appKey, stored.commandId(), settleMillis, held));
    } else {
      log.await(repeated ? Waiter.ofRead(reply, then) : Waiter.ofWrite(reply, then));
    }
  }

  private static boolean waits(IdempotencyRecord stored, long settleMillis) {
    return settleMillis > 0 && stored.commandId() != CommandId.NONE;
  }

  /**
   * Counts a large body until the callback that this returns is given a reply, or else refuses the
   * request and returns null. While the node's memory is spent, each primary holds only one.
   */
  private @Nullable Consumer<GroupReply> holdOrRefuse(byte[] body, Consumer<GroupReply> then) {
    int bytes = body.length;
    if (bytes <= SMALL_BYTES) {
      return then;
    } else if (largeBytes >= (memory.isSpent() ? 1 : mostLargeBytes)) {
      refuse("too many large answers of this group are waiting", then);
      return null;
    }
    largeBytes += bytes;
    memory.use(bytes);
    return reply -> {
      largeBytes -= bytes;
      memory.use(-bytes);
      then.accept(reply);
    };
  }
}
