package dev.semel.engine.command;

import dev.semel.engine.message.GroupMessages;
import dev.semel.format.AppKey;
import dev.semel.outbox.Outbox;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.SharedEffects;
import dev.semel.primary.state.ViewFailures;
import dev.semel.primary.state.Waiter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds the answers of committed commands whose clients also wait for all that follows from them.
 * One that has stored an effect also waits for its key's {@link SharedEffects}.
 */
final class SettlementWaits {
  private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final GroupReply INTERRUPTED =
      new GroupReply.Failure(
          GroupReply.Problem.NO_MAJORITY,
          "the command has committed, and the primary lost its majority or its view before the"
              + " effects had settled; repeat the request to wait again",
          true);

  /**
   * Waits for the command to commit, for its effects, and for their last acknowledgement to commit.
   */
  private final class Wait implements Waiter {
    final GroupReply.Done reply;
    final long commandId;
    final long sharedId;
    final long deadlineNanos;
    final Consumer<GroupReply> then;
    boolean committed;

    Wait(
        GroupReply.Done reply,
        long commandId,
        long sharedId,
        long deadlineNanos,
        Consumer<GroupReply> then) {
      this.reply = reply;
      this.commandId = commandId;
      this.sharedId = sharedId;
      this.deadlineNanos = deadlineNanos;
      this.then = then;
    }

    @Override
    public void release() {
      if (committed) {
        then.accept(reply);
        return;
      }
      committed = true;
      if (log.isStopped()) {
        giveUp();
      } else if (isSettled(this)) {
        log.await(this);
      } else {
        byCommandId.computeIfAbsent(commandId, _ -> new ArrayList<>(1)).add(this);
        addToCount(1);
      }
    }

    @Override
    public void abandon(boolean mayCommit) {
      if (committed) {
        giveUp();
      } else {
        then.accept(
            mayCommit && !reply.repeated() ? ViewFailures.IN_DOUBT : ViewFailures.NOT_PRIMARY);
      }
    }

    /** Only a wait that has run out is answered as unsettled. Another can go on elsewhere. */
    void giveUp() {
      then.accept(ports.nanos() - deadlineNanos >= 0 ? reply.asUnsettled() : INTERRUPTED);
    }
  }

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final Outbox outbox;
  private final GroupMessages messages;
  private final StoringCommands storing;
  private final Long2ObjectMap<List<Wait>> byCommandId = new Long2ObjectOpenHashMap<>();
  private int count;
  private long sweepNanos;

  SettlementWaits(
      PrimaryPorts ports,
      DecisionLog log,
      Outbox outbox,
      GroupMessages messages,
      StoringCommands storing) {
    this.storing = storing;
    this.messages = messages;
    this.ports = ports;
    this.log = log;
    this.outbox = outbox;
    this.sweepNanos = ports.nanos();
  }

  int waiting() {
    return count;
  }

  Waiter waiter(
      GroupReply.Done reply,
      AppKey appKey,
      long commandId,
      long millis,
      Consumer<GroupReply> then) {
    long nanos = Math.min(TimeUnit.MILLISECONDS.toNanos(millis), Long.MAX_VALUE / 2);
    return new Wait(reply, commandId, SharedEffects.idOf(appKey), ports.nanos() + nanos, then);
  }

  void check(long commandId) {
    List<Wait> waits = count == 0 ? null : byCommandId.get(commandId);
    if (waits != null && isSettled(waits.getFirst())) {
      byCommandId.remove(commandId);
      addToCount(-waits.size());
      waits.forEach(log::await);
    }
  }

  /**
   * Ends the waits that have timed out. It also checks the others again, because a command counts
   * as unsettled until the store has been searched for its effects, and a shared effect may close
   * under another command's ID.
   */
  void tick() {
    long nowNanos = ports.nanos();
    if (count == 0 || nowNanos - sweepNanos < 0) {
      return;
    }
    sweepNanos = nowNanos + SWEEP_NANOS;
    for (long commandId : byCommandId.keySet().toLongArray()) {
      check(commandId);
    }
    giveUp(wait -> nowNanos - wait.deadlineNanos >= 0);
  }

  void giveUpAll() {
    giveUp(_ -> true);
  }

  private boolean isSettled(Wait wait) {
    return hasNoEffects(wait.commandId)
        && (!storing.mayInclude(wait.sharedId, wait.commandId) || hasNoEffects(wait.sharedId));
  }

  private boolean hasNoEffects(long id) {
    return outbox.isSettled(id) && messages.isSettled(id);
  }

  private void addToCount(int change) {
    count += change;
    log.setOutcomesAwaited(count > 0);
  }

  private void giveUp(Predicate<Wait> isOver) {
    List<Wait> over = new ArrayList<>();
    byCommandId
        .values()
        .removeIf(
            waits -> {
              waits.removeIf(wait -> isOver.test(wait) && over.add(wait));
              return waits.isEmpty();
            });
    addToCount(-over.size());
    over.forEach(Wait::giveUp);
  }
}
