package dev.semel.simulator.restore;

import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** When calls left and acted, by a true wall clock. Cuts are drawn near those times, and judged. */
final class CallTimes implements Checker {
  private final Prng prng;
  private final LongSupplier nowMillis;
  private final List<Long> eventMillis = new ArrayList<>();
  private final Map<Integer, Long> firstSentMillis = new HashMap<>();

  CallTimes(Prng prng, LongSupplier nowMillis) {
    this.prng = prng;
    this.nowMillis = nowMillis;
    eventMillis.add(nowMillis.getAsLong());
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(ObservedCall call)) {
      firstSentMillis.putIfAbsent(call.intent(), nowMillis.getAsLong());
    }
    if (event instanceof Event.Sent || event instanceof Event.Acted) {
      eventMillis.add(nowMillis.getAsLong());
    }
  }

  /** Any time since the run began. */
  long anyMillis() {
    return prng.nextLong(eventMillis.getFirst(), nowMillis.getAsLong());
  }

  /** A time just before or after some call left or acted. Recent ones are likelier. */
  long anyEventMillis() {
    int back =
        prng.nextBoolean()
            ? prng.between(1, eventMillis.size())
            : (int) prng.scaled(1, eventMillis.size());
    return Math.min(
        nowMillis.getAsLong(),
        eventMillis.get(eventMillis.size() - back) + prng.between(-100, 100));
  }

  /** An order whose call has left was archived by then. */
  void checkKept(Order order) {
    long calledMillis =
        firstSentMillis.getOrDefault(order.calls.getFirst().number(), nowMillis.getAsLong());
    if (order.state == Order.State.DROPPED
        && !order.mayBeLost
        && calledMillis < order.earliestCutMillis) {
      throw new Violation("an archived command before every cut is kept", "order " + order.number);
    }
  }
}
