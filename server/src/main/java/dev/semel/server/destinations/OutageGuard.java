package dev.semel.server.destinations;

import dev.semel.engine.port.Result;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps at-most-once effects away from one URL while its service is down, since each that was sent
 * would become unknown. After a run of unserved calls, a call is made only if a probe that carries
 * no effect has just been served. Thread-safe.
 */
final class OutageGuard {
  /** The same run opens the breaker, which then lets through few calls and so few probes. */
  static final int RUN_TO_PROBE = 10;

  /** A gateway may answer 503 to every path that it has no route for, so probes can be wrong. */
  static final long TRIAL_GAP_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A call's deadline has passed by then. */
  private static final long PROBE_TIMEOUT_MILLIS = 2000;

  /** Makes one attempt at a call. */
  interface Call {
    void send(Consumer<Result.OfSend> then);
  }

  private final HttpRequest probe;
  private final LongSupplier nanos;
  private int unserved;
  private long trialDueNanos;

  /**
   * The probe has a safe method, no credentials and no body. Its path is below the destination's,
   * so that a gateway routes it to the same service, but is not one on which that service acts.
   */
  OutageGuard(String basePath, LongSupplier nanos) {
    this.probe = new HttpRequest("OPTIONS", basePath + "/semel-probe", new Headers(), new byte[0]);
    this.nanos = nanos;
  }

  /** Makes the call, or fails it as certainly not sent. */
  void send(HttpClient client, Call call, Consumer<Result.OfSend> then) {
    Runnable proceed =
        () ->
            call.send(
                result -> {
                  onResult(result);
                  then.accept(result);
                });
    if (!needsProbe()) {
      proceed.run();
      return;
    }
    client.send(
        probe,
        PROBE_TIMEOUT_MILLIS,
        new ResponseHandler() {
          @Override
          public void onResponse(HttpResponse response) {
            if (HttpClient.isOutage(response.status())) {
              then.accept(heldBack("HTTP " + response.status()));
            } else {
              proceed.run();
            }
          }

          @Override
          public void onFailure(HttpFailure failure) {
            then.accept(heldBack(String.valueOf(failure.getMessage())));
          }
        });
  }

  private static Result.Failed heldBack(String why) {
    return new Result.Failed("not sent, because a probe found the service down: " + why, false, 0);
  }

  private synchronized boolean needsProbe() {
    if (unserved < RUN_TO_PROBE) {
      return false;
    }
    long nowNanos = nanos.getAsLong();
    if (nowNanos - trialDueNanos < 0) {
      return true;
    }
    trialDueNanos = nowNanos + TRIAL_GAP_NANOS;
    return false;
  }

  private synchronized void onResult(Result.OfSend result) {
    if (result instanceof Result.Response response && !HttpClient.isOutage(response.status())) {
      unserved = 0;
    } else if (!(result instanceof Result.Failed failed) || failed.maybeTaken()) {
      unserved = Math.min(unserved + 1, RUN_TO_PROBE);
      trialDueNanos = nanos.getAsLong() + TRIAL_GAP_NANOS;
    }
  }
}
