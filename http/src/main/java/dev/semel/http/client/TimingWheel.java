package dev.semel.http.client;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A timing wheel on one loop. Nearly every request ends long before its time, so adding and
 * removing are what must be cheap: each relinks the request itself and allocates nothing. A request
 * expires a few ticks late and never early. An empty wheel does not tick.
 */
final class TimingWheel {
  private static final int TICK_MILLIS = 10;
  private static final int SLOTS = 1024;

  private final EventLoop loop;
  private final Consumer<PendingRequest> onExpired;
  private final @Nullable PendingRequest[] slots = new PendingRequest[SLOTS];
  private final long startNanos = System.nanoTime();

  /** Every slot up to this tick has been examined. */
  private long sweptTick;

  private int size;
  private boolean ticking;

  TimingWheel(EventLoop loop, Consumer<PendingRequest> onExpired) {
    this.loop = loop;
    this.onExpired = onExpired;
  }

  void add(PendingRequest request) {
    long now = nowTick();
    if (!ticking) {
      ticking = true;
      sweptTick = now;
      scheduleTick();
    }
    request.deadlineTick = now + Math.max(0, request.timeoutMillis) / TICK_MILLIS + 2;
    int slot = (int) (request.deadlineTick % SLOTS);
    PendingRequest first = slots[slot];
    request.next = first;
    if (first != null) {
      first.previous = request;
    }
    slots[slot] = request;
    size++;
  }

  void remove(PendingRequest request) {
    if (request.previous == null) {
      slots[(int) (request.deadlineTick % SLOTS)] = request.next;
    } else {
      request.previous.next = request.next;
    }
    if (request.next != null) {
      request.next.previous = request.previous;
    }
    request.previous = null;
    request.next = null;
    size--;
  }

  private void tick() {
    long now = nowTick();
    List<PendingRequest> expired = new ArrayList<>();
    for (long tick = Math.max(sweptTick, now - SLOTS) + 1; tick <= now; tick++) {
      for (PendingRequest at = slots[(int) (tick % SLOTS)]; at != null; at = at.next) {
        if (at.deadlineTick <= now) {
          expired.add(at);
        }
      }
    }
    sweptTick = now;
    expired.forEach(onExpired);
    ticking = size > 0;
    if (ticking) {
      scheduleTick();
    }
  }

  private void scheduleTick() {
    loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  private long nowTick() {
    return (System.nanoTime() - startNanos) / (TICK_MILLIS * 1_000_000L);
  }
}
