package dev.semel.client.routing;

import java.util.concurrent.TimeUnit;

/** A command's wait for its effects, which ends at one time however often the command is sent. */
public record SettleWait(long startNanos, long millis) {
  public long endNanos() {
    return startNanos + TimeUnit.MILLISECONDS.toNanos(millis);
  }

  /**
   * The command's target, with a query that asks for what is left of the wait. A wait that is over
   * asks for 1 ms, since a command that does not wait is answered as if it had settled.
   */
  public String target(String target, long nowNanos) {
    long leftMillis = millis - TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    int query = target.indexOf('?');
    return (query < 0 ? target : target.substring(0, query))
        + "?wait=settled&timeout="
        + Math.min(millis, Math.max(1, leftMillis))
        + "ms";
  }
}
