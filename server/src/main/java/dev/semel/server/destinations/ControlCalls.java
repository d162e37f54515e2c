package dev.semel.server.destinations;

import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpClient;
import dev.semel.server.destinations.ControlBatch.Item;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Makes one loop's control calls to one URL of a fenced receiver. If the receiver offers it, those
 * of all the loop's groups go in one request. Each still gets a reply of its own.
 */
final class ControlCalls {
  private static final int MOST_IN_BATCH = 256;

  /** A longer call goes by itself, so a batch is no larger than the longest single call. */
  private static final int MOST_BODY_CHARS = 128 << 10;

  /**
   * After a batch has failed, calls go singly for this long. A proxy may not pass batches on, or
   * only some of the receiver's processes may know them.
   */
  private static final long SINGLY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Waiting(Item item, HttpAttempt<?> attempt, long timeoutMillis) {}

  final HttpClient client;
  private final EventLoop loop;
  private final Endpoint endpoint;
  private final String basePath;

  private List<Waiting> waiting = new ArrayList<>();
  private int waitingChars;
  private boolean offered;
  private long singlyUntilNanos = System.nanoTime();

  ControlCalls(EventLoop loop, Endpoint endpoint, HttpClient client, String basePath) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.client = client;
    this.basePath = basePath;
  }

  /** Sends a call with the others of this turn of the loop, and of the next {@code waitMillis}. */
  @SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"})
  void send(Item item, HttpAttempt<?> attempt, long timeoutMillis, long waitMillis) {
    if (!offered || item.body().length() > MOST_BODY_CHARS) {
      sendSingly(item, attempt, timeoutMillis);
      return;
    }
    if (waiting.size() == MOST_IN_BATCH || waitingChars + item.body().length() > MOST_BODY_CHARS) {
      flush();
    }
    List<Waiting> batch = waiting;
    batch.add(new Waiting(item, attempt, timeoutMillis));
    waitingChars += item.body().length();
    Runnable flushUnlessSent =
        () -> {
          if (waiting == batch) {
            flush();
          }
        };
    if (waitMillis == 0) {
      loop.execute(flushUnlessSent); // A timer would wait for the next turn.
    } else {
      loop.schedule(flushUnlessSent, waitMillis, TimeUnit.MILLISECONDS);
    }
  }

  <R> void sendSingly(Item item, HttpAttempt<R> attempt, long timeoutMillis) {
    Headers headers = endpoint.headers(APPLICATION_JSON);
    item.headers().forEach(headers::add);
    client.send(
        HttpRequest.post(basePath + item.path(), headers, item.body().getBytes(UTF_8)),
        timeoutMillis,
        new HttpAttempt<>(
            attempt.maxBytes(),
            attempt.read().compose(this::noteOffer),
            attempt.then(),
            attempt.otherwise()));
  }

  private HttpResponse noteOffer(HttpResponse response) {
    offered |=
        response.headers().contains(ControlBatch.OFFER)
            && System.nanoTime() - singlyUntilNanos >= 0;
    return response;
  }

  private void flush() {
    List<Waiting> calls = waiting;
    waiting = new ArrayList<>();
    waitingChars = 0;
    if (calls.size() == 1) {
      sendEach(calls);
      return;
    }
    HttpAttempt<List<HttpResponse>> attempt =
        new HttpAttempt<>(
            Endpoint.MAX_CONTROL_BYTES,
            response -> ControlBatch.unwrap(response, calls.size()),
            replies -> onReplies(calls, replies),
            failure -> {
              stopBatching();
              calls.forEach(call -> call.attempt.otherwise().accept(failure));
            });
    sendSingly(
        ControlBatch.wrap(calls.stream().map(Waiting::item).toList()),
        attempt,
        calls.stream().mapToLong(Waiting::timeoutMillis).max().orElseThrow());
  }

  private void onReplies(List<Waiting> calls, List<HttpResponse> replies) {
    if (replies.isEmpty()) {
      stopBatching();
      sendEach(calls);
    }
    for (int i = 0; i < replies.size(); i++) {
      calls.get(i).attempt.onResponse(replies.get(i));
    }
  }

  private void sendEach(List<Waiting> calls) {
    calls.forEach(call -> sendSingly(call.item, call.attempt, call.timeoutMillis));
  }

  private void stopBatching() {
    offered = false;
    singlyUntilNanos = System.nanoTime() + SINGLY_NANOS;
  }
}
