package dev.semel.lab.flows;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges the order flows by what their clients sent and got back, and by what the partner did.
 * Times are those of one monotonic clock.
 */
final class FlowAudit {
  enum Kind {
    OVERSOLD_STOCK,
    LEAKED_STOCK,
    LOST_TIMER,
    EARLY_TIMER,
    DOUBLED_TIMER,
    UNSCHEDULED_TIMER_FIRED,
    /** Any other call was lost, repeated or invented, or the order's last state is wrong. */
    WRONG_ORDER
  }

  /** Something that the partner did, under a key that was new to it. */
  record Act(String path, long nanos) {}

  /**
   * All that is known of one order.
   *
   * @param placedNanos when it was first sent
   * @param paid whether its client's payment was accepted
   * @param declined whether the partner declines its card
   * @param delivered whether its courier's callback was accepted
   * @param state as a last read showed it
   */
  record Trace(
      String key,
      String item,
      int count,
      long placedNanos,
      boolean paid,
      boolean declined,
      boolean delivered,
      List<Act> acts,
      String state) {
    List<Long> timesOf(String path) {
      return acts.stream().filter(act -> act.path.equals(path)).map(Act::nanos).toList();
    }
  }

  private final long timeoutNanos;
  private final Map<Kind, List<String>> violations = new EnumMap<>(Kind.class);

  /** {@code stock} has what is left of each item that was ordered. */
  FlowAudit(List<Trace> orders, Map<String, Integer> stock, int firstStock, Duration timeout) {
    timeoutNanos = timeout.toNanos();
    Map<String, Integer> sold = new HashMap<>();
    for (Trace order : orders) {
      check(order);
      sold.merge(order.item, order.delivered ? order.count : 0, Integer::sum);
    }
    sold.forEach(
        (item, count) -> {
          int left = requireNonNull(stock.get(item));
          String what =
              "%s has %d left of %d, with %d sold".formatted(item, left, firstStock, count);
          require(count <= firstStock && left + count <= firstStock, Kind.OVERSOLD_STOCK, what);
          require(left + count >= firstStock, Kind.LEAKED_STOCK, what);
        });
  }

  Map<Kind, List<String>> violations() {
    return violations;
  }

  private void check(Trace order) {
    boolean held = !order.state.equals("SOLD_OUT");
    boolean charged = held && order.paid;
    boolean booked = charged && !order.declined;
    checkCall(order, "/charge", charged);
    checkCall(order, "/apologise", charged && order.declined);
    checkCall(order, "/book", booked);
    checkTimer(order, "/expire", held && !order.paid, order.placedNanos);
    long chargedNanos = order.timesOf("/charge").stream().findFirst().orElse(order.placedNanos);
    checkTimer(order, "/refund", booked && !order.delivered, chargedNanos);
    String expected = order.delivered ? "DELIVERED" : held ? "CANCELLED" : "SOLD_OUT";
    require(order.state.equals(expected), Kind.WRONG_ORDER, order);
  }

  private void checkCall(Trace order, String path, boolean isDue) {
    require(order.timesOf(path).size() == (isDue ? 1 : 0), Kind.WRONG_ORDER, order);
  }

  /** A timer shows as its command's call. It was set at {@code setNanos} at the earliest. */
  private void checkTimer(Trace order, String path, boolean isDue, long setNanos) {
    List<Long> fired = order.timesOf(path);
    require(fired.size() <= 1, Kind.DOUBLED_TIMER, order);
    require(
        fired.isEmpty() != isDue, isDue ? Kind.LOST_TIMER : Kind.UNSCHEDULED_TIMER_FIRED, order);
    require(fired.stream().allMatch(it -> it - setNanos >= timeoutNanos), Kind.EARLY_TIMER, order);
  }

  private void require(boolean holds, Kind kind, Object evidence) {
    if (!holds) {
      violations.computeIfAbsent(kind, _ -> new ArrayList<>()).add(evidence.toString());
    }
  }
}
