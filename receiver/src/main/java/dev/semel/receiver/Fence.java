package dev.semel.receiver;

/** A group's highest view, and the end of the latest lease that this view has shown. */
final class Fence {
  private long view;
  private long leaseEndMillis;

  long view() {
    return view;
  }

  void raise(long seen) {
    if (seen > view) {
      view = seen;
      leaseEndMillis = 0;
    }
  }

  /** Notes a lease of the current view, and returns the end of that view's latest. */
  long extendLease(long endMillis) {
    leaseEndMillis = Math.max(leaseEndMillis, endMillis);
    return leaseEndMillis;
  }
}
