package dev.semel.lab.services;

import static dev.semel.lab.services.Turns.TICK_MILLIS;

import dev.semel.http.HttpResponse;
import dev.semel.http.LentText;
import dev.semel.http.server.Responder;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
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

  /** A batch that is used again has grown already. One is taken for each that is emptied. */
  private static final int MOST_SPARES = 16;

  private final EventLoop loop;
  private final Turns turns;
  private final Supplier<Conditions> conditions;
  private final @Nullable ReplyBatch[] wheel = new ReplyBatch[SLOTS];
  private final ReplyBatch.Visitor send = this::send;
  private final ArrayDeque<ReplyBatch> spares = new ArrayDeque<>();
  private ReplyBatch held = new ReplyBatch();

  /** The first tick whose replies have not left. */
  private long nextTick;

  private int waiting;
  private boolean ticking;
  private volatile int heldCount;

  DelayedReplies(EventLoop loop, Turns turns, Supplier<Conditions> conditions) {
    this.loop = loop;
    this.turns = turns;
    this.conditions = conditions;
  }

  /** The delay that a reply gets in place of the one that was drawn for it. */
  int round(long nowMillis, int delayMillis) {
    long stepMillis = (long) conditions.get().ticksAReplyStep() * TICK_MILLIS;
    long dueMillis = (nowMillis + delayMillis + stepMillis / 2) / stepMillis * stepMillis;
    return delayMillis == 0 ? 0 : (int) Math.max(0, dueMillis - nowMillis);
  }

  /** Call on the loop, with the turn that makes the decision durable. */
  void add(Responder responder, Provider.Decision decision, long turn, long dueMillis) {
    if (!ticking) {
      ticking = true;
      nextTick = turns.tick();
      scheduleTick();
    }
    roomAt(Math.max(nextTick, dueMillis / TICK_MILLIS - 1))
        .add(responder, decision.response(), decision.effectId(), decision.awaitsDisk() ? turn : 0);
  }

  int heldCount() {
    return heldCount;
  }

  private void tick() {
    boolean holding = conditions.get().holdReplies();
    if (!holding && held.size() > 0) {
      held.forEach(
          (responder, response, id, turn) -> roomAt(nextTick).add(responder, response, id, turn));
      held = new ReplyBatch();
    }
    for (long end = turns.tick(); nextTick < end; ) {
      int slot = (int) (nextTick++ % SLOTS);
      ReplyBatch due = wheel[slot];
      if (due != null) {
        wheel[slot] = null;
        waiting -= due.size();
        due.forEach(holding ? this::hold : send);
        if (spares.size() < MOST_SPARES) {
          due.clear();
          spares.add(due);
        }
      }
    }
    heldCount = held.size();
    ticking = waiting > 0 || held.size() > 0;
    if (ticking) {
      scheduleTick();
    }
  }

  private void scheduleTick() {
    loop.schedule(this::tick, turns.nanosUntil(nextTick + 1), TimeUnit.NANOSECONDS);
  }

  private void hold(Responder responder, HttpResponse response, LentText effectId, long turn) {
    if (held.size() < MAX_HELD) {
      held.add(responder, response, effectId, turn);
    }
  }

  private void send(Responder responder, HttpResponse response, LentText effectId, long turn) {
    if (turn > turns.durable()) {
      roomAt(turns.tick()).add(responder, response, effectId, turn);
    } else if (effectId.isEmpty()) {
      responder.respond(response);
    } else {
      // An ID has one spelling, so the request's own is sent back.
      responder.respond(response, Responses.EFFECT, effectId);
    }
  }

  /** Counts one more reply as waiting, and gives the first batch to leave once that tick ends. */
  private ReplyBatch roomAt(long tick) {
    waiting++;
    int step = conditions.get().ticksAReplyStep();
    int slot = (int) ((tick / step * step + step - 1) % SLOTS);
    ReplyBatch batch = wheel[slot];
    if (batch == null) {
      batch = spares.isEmpty() ? new ReplyBatch() : spares.remove();
      wheel[slot] = batch;
    }
    return batch;
  }
}
