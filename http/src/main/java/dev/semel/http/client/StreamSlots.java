package dev.semel.http.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that await responses on one HTTP/2 connection, each found from its stream's ID
 * without a search. A client may skip IDs (RFC 9113, section 5.1.1), so an ID whose slot is still
 * taken by a slow request is never used.
 */
final class StreamSlots {
  private static final int LEAST_CAPACITY = 16;

  private @Nullable Exchange[] slots = new Exchange[LEAST_CAPACITY];
  private int count;

  /** For each slot, no later than its request's timeout, so that a search reads no request. */
  private long[] timeouts = new long[LEAST_CAPACITY];

  /** Its slot is free. It is wider than an ID, so that running out of them is not an overflow. */
  private long nextId;

  StreamSlots(int firstId) {
    nextId = firstId;
  }

  int count() {
    return count;
  }

  boolean hasIdsLeft() {
    return nextId <= Integer.MAX_VALUE;
  }

  @Nullable Exchange get(int id) {
    Exchange exchange = slots[index(id)];
    return exchange != null && exchange.streamId == id ? exchange : null;
  }

  /** Gives the request its stream. */
  void add(Exchange exchange) {
    exchange.streamId = (int) nextId;
    place(exchange, exchange.timeoutAtNanos());
    if (++count > slots.length / 2) {
      grow();
    }
    do {
      nextId += 2;
    } while (slots[index((int) nextId)] != null);
  }

  private void place(Exchange exchange, long timeoutAtNanos) {
    int index = index(exchange.streamId);
    slots[index] = exchange;
    timeouts[index] = timeoutAtNanos;
  }

  private void grow() {
    @Nullable Exchange[] old = slots;
    long[] oldTimeouts = timeouts;
    allocate(2 * old.length);
    for (int index = 0; index < old.length; index++) {
      Exchange exchange = old[index];
      if (exchange != null) {
        place(exchange, oldTimeouts[index]);
      }
    }
  }

  private void allocate(int capacity) {
    slots = new Exchange[capacity];
    timeouts = new long[capacity];
  }

  /** The requests whose time is up, oldest first. The alarm is set for the others. */
  List<Exchange> expired(long nowNanos, LongConsumer alarm) {
    List<Exchange> expired = new ArrayList<>();
    long leastNanos = Long.MAX_VALUE;
    for (int index = 0; index < slots.length; index++) {
      Exchange exchange = slots[index];
      if (exchange == null) {
        continue;
      } else if (timeouts[index] - nowNanos <= 0) {
        timeouts[index] = exchange.timeoutAtNanos();
      }
      long leftNanos = timeouts[index] - nowNanos;
      if (leftNanos <= 0) {
        expired.add(exchange);
      } else {
        leastNanos = Math.min(leastNanos, leftNanos);
      }
    }
    if (leastNanos != Long.MAX_VALUE) {
      alarm.accept(nowNanos + leastNanos);
    }
    expired.sort(Comparator.comparingInt(each -> each.streamId));
    return expired;
  }

  /** Frees the slot of a request that it holds. */
  void remove(Exchange exchange) {
    slots[index(exchange.streamId)] = null;
    count--;
  }

  /** Some of the requests, oldest first. */
  List<Exchange> select(Predicate<Exchange> which) {
    return Arrays.stream(slots)
        .filter(Objects::nonNull)
        .filter(which)
        .sorted(Comparator.comparingInt(each -> each.streamId))
        .toList();
  }

  /** Gives back the memory of a burst, if no request is open. */
  void shrink() {
    if (count == 0 && slots.length > LEAST_CAPACITY) {
      allocate(LEAST_CAPACITY);
    }
  }

  private int index(int id) {
    return (id >>> 1) & (slots.length - 1);
  }
}
