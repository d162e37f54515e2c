package dev.semel.client.routing;

import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/**
 * A request on its way to a group's primary. Exactly one of the two callbacks runs, on the router's
 * loop; neither may throw.
 */
public abstract class Delivery {
  /** After this, on the clock of the router's loop, no further attempt starts. */
  long patienceNanos;

  /** After this, even a live node's answer is no longer awaited. */
  final long deadlineNanos;

  /** The node that has the latest attempt; null while the delivery is parked. */
  @Nullable NodeLink link;

  /** The route's tick at which the latest attempt started. */
  long attemptTick;

  /** The same moment on the loop's clock. */
  long attemptNanos;

  // Its place among the route's sent deliveries.
  boolean listed;
  @Nullable Delivery older;
  @Nullable Delivery newer;

  int attempts;
  boolean inDoubt;
  boolean ended;

  /** The latest 503, if the latest attempt to end got one. */
  @Nullable HttpResponse refusal;

  String trouble = "no primary was found";

  protected Delivery(long patienceNanos, long deadlineNanos) {
    this.patienceNanos = patienceNanos;
    this.deadlineNanos = deadlineNanos;
  }

  /** Whether an attempt other than the one now answered may have been applied. */
  protected final boolean inDoubt() {
    return inDoubt;
  }

  /** Lets attempts start until then, unless they may already. */
  protected final void extendPatience(long untilNanos) {
    if (untilNanos - patienceNanos > 0) {
      patienceNanos = untilNanos;
    }
  }

  /** What to send in an attempt that starts now. */
  protected abstract HttpRequest request();

  /** The latest attempt got "not the primary" or 503, this long after it began. */
  protected void onRefused(long heldNanos) {}

  /** The latest attempt is given up unanswered. Its node had it, and was last heard then. */
  protected void onLost(long heardNanos) {}

  /** Called at each tick while the primary answers no probe, but is known to run. */
  protected void onPrimaryBusy() {}

  /** Whether a sound primary holds it unanswered, as it does a wait for effects. */
  protected abstract boolean isWait();

  /** Whether it may be sent again after an attempt that may have been applied. */
  protected abstract boolean isSafeToRepeat();

  /** Any response but "not the primary" or 503. */
  protected abstract void onResponse(HttpResponse response);

  /** Time ran out. {@code refusal} is the last attempt's 503, if it got one. */
  protected abstract void onGaveUp(@Nullable HttpResponse refusal, String trouble);
}
