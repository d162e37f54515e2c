package dev.semel.lab.services;

import static dev.semel.lab.services.Turns.TICK_MILLIS;

import dev.semel.http.Headers;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's replies, waiting for their delay to pass, their decision to be durable, or a hold to
 * end. They sit on a timing wheel, since a hundred thousand wait at once and those of a tick should
 * leave in one write.
 */
final class DelayedReplies {
  private static final int SLOTS = 2 * Conditions.MAX_DELAY_MILLIS / TICK_MILLIS;

  /** Replies beyond this many are lost instead of held. */
  private static final int MAX_HELD = 1_000_000;

  private final EventLoop loop;
  private final Turns turns;
  private final BooleanSupplier onHold;
  private final List<@Nullable List<PendingReply>> wheel = new ArrayList<>();
  private final List<PendingReply> held = new ArrayList<>();

  /** The first tick whose replies have not left. */
  private long nextTick;

  private int waiting;
  private boolean ticking;
  private volatile int heldCount;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int touched;

  DelayedReplies(EventLoop loop, Turns turns, BooleanSupplier onHold) {
    this.loop = loop;
    this.turns = turns;
    this.onHold = onHold;
    for (int slot = 0; slot < SLOTS; slot++) {
      wheel.add(null);
    }
  }

  /** Call on the loop. */
  void add(PendingReply reply, int delayMillis) {
    if (!ticking) {
      ticking = true;
      nextTick = turns.tick();
      scheduleTick();
    }
    addAt(Math.max(nextTick, turns.tick() + delayMillis / TICK_MILLIS), reply);
  }

  int heldCount() {
    return heldCount;
  }

  private void tick() {
    boolean holding = onHold.getAsBoolean();
    if (!holding) {
      held.forEach(reply -> addAt(nextTick, reply));
      held.clear();
    }
    for (long end = turns.tick(); nextTick < end; nextTick++) {
      List<PendingReply> due = wheel.set((int) (nextTick % SLOTS), null);
      if (due != null) {
        waiting -= due.size();
        touch(due);
        due.forEach(reply -> send(reply, holding, end));
      }
    }
    heldCount = held.size();
    ticking = waiting > 0 || !held.isEmpty();
    if (ticking) {
      scheduleTick();
    }
  }

  private void scheduleTick() {
    loop.schedule(this::tick, turns.nanosUntil(nextTick + 1), TimeUnit.NANOSECONDS);
  }

  /**
   * Replies that have waited are no longer in the processor's cache. A loop that does nothing but
   * read them has many of those reads under way at once, where sending would wait for each.
   */
  private void touch(List<PendingReply> replies) {
    int sum = 0;
    for (int i = 0; i < replies.size(); i++) {
      PendingReply reply = replies.get(i);
      Headers headers = reply.response().headers();
      sum += headers.size() == 0 ? 0 : headers.value(headers.size() - 1).length();
      sum += reply.responder().loop().equals(loop) ? 1 : 0;
    }
    touched = sum;
  }

  private void send(PendingReply reply, boolean holding, long retryTick) {
    if (holding) {
      if (held.size() < MAX_HELD) {
        held.add(reply);
      }
    } else if (reply.turn() <= turns.durable()) {
      reply.responder().respond(reply.response());
    } else {
      addAt(retryTick, reply);
    }
  }

  private void addAt(long tick, PendingReply reply) {
    int slot = (int) (tick % SLOTS);
    List<PendingReply> replies = wheel.get(slot);
    if (replies == null) {
      replies = new ArrayList<>();
      wheel.set(slot, replies);
    }
    replies.add(reply);
    waiting++;
  }
}
