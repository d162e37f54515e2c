package com.example.larkfield;

import java.util.EnumSet;
import java.util.Set;

/**
 * The part of an order that changes. Every write replaces a whole record, so it is kept apart from
 * the order.
 *
 * @param held the steps that have succeeded and not been undone
 */
record Progress(Status status, Set<Step> held) {
  /** The state of an order that has just been placed. */
  static final Progress START = new Progress(Status.PLACED, Set.of());

  Progress with(Step step) {
    Set<Step> now = EnumSet.of(step);
    now.addAll(held);
    if (now.contains(Step.COURIER) && now.contains(Step.TICKET)) {
      return new Progress(Status.SETTLED, now);
    }
    boolean approved = now.contains(Step.PAYMENT) && now.contains(Step.STOCK);
    return new Progress(approved ? Status.CONFIRMED : Status.PLACED, now);
  }
}
