package dev.semel.engine.command;

import dev.semel.engine.request.GroupReply;
import dev.semel.engine.state.ViewFailures;
import dev.semel.engine.state.Waiter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds the answers of committed commands whose clients also wait for all that follows from them.
 */
final class SettlementWaits {
  private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Waits for the command to commit, for its effects, and for their last acknowledgement to commit.
   */
  private final class Wait implements Waiter {
    final GroupReply.Done reply;
    final long origin;
    final long deadlineNanos;
    final Consumer<GroupReply> then;
    boolean committed;

    Wait(GroupReply.Done reply, long origin, long deadlineNanos, Consumer<GroupReply> then) {
      this.reply = reply;
      this.origin = origin;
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
      if (context.log().isStopped()) {
        giveUp();
      } else if (context.outbox().isSettled(origin)) {
        context.log().await(this);
      } else {
        byOrigin.computeIfAbsent(origin, _ -> new ArrayList<>(1)).add(this);
        count++;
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

    void giveUp() {
      then.accept(
          new GroupReply.Done(
              reply.group(),
              reply.view(),
              reply.op(),
              reply.status(),
              reply.body(),
              reply.effects(),
              reply.repeated(),
              true));
    }
  }

  private final AppContext context;
  private final Long2ObjectMap<List<Wait>> byOrigin = new Long2ObjectOpenHashMap<>();
  private int count;
  private long sweepNanos;

  SettlementWaits(AppContext context) {
    this.context = context;
    this.sweepNanos = context.view().ports().nanos();
  }

  int waiting() {
    return count;
  }

  Waiter waiter(GroupReply.Done reply, long origin, long millis, Consumer<GroupReply> then) {
    long nanos = Math.min(TimeUnit.MILLISECONDS.toNanos(millis), Long.MAX_VALUE / 2);
    return new Wait(reply, origin, context.view().ports().nanos() + nanos, then);
  }

  void check(long origin) {
    if (count > 0 && byOrigin.containsKey(origin) && context.outbox().isSettled(origin)) {
      List<Wait> waits = byOrigin.remove(origin);
      count -= waits.size();
      waits.forEach(context.log()::await);
    }
  }

  /** Ends the waits whose time is up, and those that only a spill was holding. */
  void tick() {
    long nowNanos = context.view().ports().nanos();
    if (count == 0 || nowNanos - sweepNanos < 0) {
      return;
    }
    sweepNanos = nowNanos + SWEEP_NANOS;
    for (long origin : byOrigin.keySet().toLongArray()) {
      check(origin);
    }
    giveUp(wait -> nowNanos - wait.deadlineNanos >= 0);
  }

  void giveUpAll() {
    giveUp(_ -> true);
  }

  private void giveUp(Predicate<Wait> isOver) {
    List<Wait> over = new ArrayList<>();
    byOrigin
        .values()
        .removeIf(
            waits -> {
              waits.removeIf(wait -> isOver.test(wait) && over.add(wait));
              return waits.isEmpty();
            });
    count -= over.size();
    over.forEach(Wait::giveUp);
  }
}
