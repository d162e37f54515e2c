package dev.semel.cli;

import dev.semel.client.routing.ApiNames;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one command's requests again while the cluster is busy or is choosing a primary. A change
 * is repeated only if it is known not to have been applied. The requests share their patience, so a
 * group that is down delays a long command only once.
 */
final class Repeater {
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

  private final Duration patience;
  private @Nullable Long troubledSinceNanos;

  Repeater(Duration patience) {
    this.patience = patience;
  }

  /** Completes as the last attempt does. */
  CompletableFuture<HttpResponse> send(
      boolean changes, Supplier<CompletableFuture<HttpResponse>> attempt) {
    return send(changes, attempt, false);
  }

  private CompletableFuture<HttpResponse> send(
      boolean changes, Supplier<CompletableFuture<HttpResponse>> attempt, boolean isRepeat) {
    long sentNanos = System.nanoTime();
    CompletableFuture<HttpResponse> sent = attempt.get();
    return sent.handle(
            (response, failure) -> {
              if (!mayRepeat(changes, response, failure)) {
                if (isRepeat) {
                  onRecovered();
                }
                return sent;
              }
              return isPatient(sentNanos)
                  ? CompletableFuture.runAsync(() -> {}, LATER)
                      .thenCompose(_ -> send(changes, attempt, true))
                  : sent;
            })
        .thenCompose(Function.identity());
  }

  private static boolean mayRepeat(
      boolean changes, @Nullable HttpResponse response, @Nullable Throwable failure) {
    if (response == null) {
      return !changes || (failure instanceof HttpFailure cause && !cause.maybeSent());
    }
    return (response.status() == 429 || response.status() == 503)
        && (!changes || ApiNames.NO.equals(response.headers().get(ApiNames.APPLIED)));
  }

  private synchronized boolean isPatient(long sentNanos) {
    if (troubledSinceNanos == null) {
      troubledSinceNanos = sentNanos;
    }
    return System.nanoTime() - troubledSinceNanos < patience.toNanos();
  }

  private synchronized void onRecovered() {
    troubledSinceNanos = null;
  }
}
