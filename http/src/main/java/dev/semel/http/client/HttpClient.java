package dev.semel.http.client;

import dev.semel.base.Backoff;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure.Kind;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Sends requests to one origin from one event loop, which owns all of its state. It never retries
 * and never follows a redirect, so a request reaches the server at most once.
 */
public final class HttpClient implements AutoCloseable {
  /** The pause after a failed attempt to connect, so that a dead server costs little. */
  private static final Backoff RECONNECT = Backoff.constant(Duration.ofMillis(20));

  private final EventLoop loop;
  private final Origin origin;
  private final ClientOptions options;
  private final Addresses addresses;
  private final Connector connector;
  private final TimeoutAlarm queueAlarm;
  private final ClientConnection.Pool pool = new Events();

  /** Requests that wait for room, oldest first. */
  private final ArrayDeque<PendingRequest> queue = new ArrayDeque<>();

  private final Set<ClientConnection> connecting = new HashSet<>();
  private final Set<ClientConnection> connected = new HashSet<>();

  /** Includes every connection with room. The latest is used first, so that spare ones go idle. */
  private final ArrayDeque<ClientConnection> candidates = new ArrayDeque<>();

  private boolean pausing;
  private boolean closed;

  /** Connects on first use. Only the origin's scheme, host and port matter. */
  public HttpClient(EventLoop loop, URI origin, ClientOptions options) {
    this.loop = loop;
    this.origin = Origin.of(origin);
    this.options = options;
    this.addresses = new Addresses(loop, this.origin, options);
    this.connector = new Connector(loop, this.origin, options, addresses);
    this.queueAlarm = new TimeoutAlarm(loop, this::expireQueued);
  }

  /** Throws the {@link IllegalArgumentException} that the constructor would for this URL. */
  public static void checkOrigin(URI origin) {
    var unused = Origin.of(origin);
  }

  /**
   * Whether a status is how gateways say that the service behind them is down. Those from 520 up
   * are Cloudflare's.
   */
  public static boolean isOutage(int status) {
    return (status >= 502 && status <= 504) || (status >= 520 && status <= 530);
  }

  /** Sends a request, from any thread; the client's own loop is cheapest. */
  public void send(HttpRequest request, long timeoutMillis, ResponseHandler handler) {
    send(new Listed(request), timeoutMillis, handler);
  }

  /** Sends a request that needs no list of headers. */
  public void send(OutgoingRequest request, long timeoutMillis, ResponseHandler handler) {
    send(request, timeoutMillis, handler, 0);
  }

  /** Sends a request whose handler serves many, and is told this tag. */
  public void send(OutgoingRequest request, long timeoutMillis, TaggedHandler handler, long tag) {
    submit(PendingRequest.of(request, new Caller(handler, tag), timeoutMillis, null));
  }

  /**
   * Sends a request that must not arrive late. The deadline is asked about just before the first
   * byte goes to the socket, and a request that has missed it fails as certainly not sent. Whatever
   * has not been delivered at the timeout is dropped, with the connection if need be. Such a
   * request is costly to leave in doubt, so it is never written to a stale connection.
   */
  public void send(
      HttpRequest request,
      long timeoutMillis,
      BooleanSupplier deadlinePassed,
      ResponseHandler handler) {
    SendLimits limits = new SendLimits(deadlinePassed, timeoutMillis);
    submit(PendingRequest.of(new Listed(request), new Caller(handler, 0), timeoutMillis, limits));
  }

  /** Sends a request. The future fails with an {@link HttpFailure}. */
  public CompletableFuture<HttpResponse> send(HttpRequest request, long timeoutMillis) {
    CompletableFuture<HttpResponse> future = new CompletableFuture<>();
    send(request, timeoutMillis, completing(future));
    return future;
  }

  public static ResponseHandler completing(CompletableFuture<HttpResponse> future) {
    return new ResponseHandler() {
      @Override
      public void onResponse(HttpResponse response) {
        future.complete(response);
      }

      @Override
      public void onFailure(HttpFailure failure) {
        future.completeExceptionally(failure);
      }
    };
  }

  /** Closes every connection and fails every request, soon. Safe from any thread. */
  @Override
  public void close() {
    if (!loop.isShuttingDown()) {
      loop.execute(this::shutDown);
    }
  }

  private void shutDown() {
    closed = true;
    queueAlarm.cancel();
    String why = "the client was closed";
    failQueue(new HttpFailure(Kind.CLOSED, false, why));
    List.copyOf(connecting).forEach(connection -> connection.close(Kind.CLOSED, why));
    List.copyOf(connected).forEach(connection -> connection.close(Kind.CLOSED, why));
  }

  private void submit(PendingRequest pending) {
    if (loop.inEventLoop()) {
      accept(pending);
    } else {
      loop.execute(() -> accept(pending));
    }
  }

  private void accept(PendingRequest pending) {

    if (closed) {
      pending.failUnsent(loop, Kind.CLOSED, "the client was closed");
      return;
    }
    queue.add(pending);
    dispatch();
    if (queue.size() > options.maxQueued) {
      queue
          .removeLast()
          .failUnsent(loop, Kind.QUEUE_FULL, "too many requests wait for a connection");
    } else if (!queue.isEmpty()) {
      queueAlarm.cover(pending.timeoutAtNanos());
    }
  }

  private void dispatch() {
    while (!queue.isEmpty()) {
      ClientConnection connection = candidates.peekLast();
      if (connection == null) {
        connectMore();
        return;
      } else if (connection.hasRoom()
          && queue.getFirst().limits() != null
          && connection.isStale()) {
        connection.retire();
      } else if (connection.hasRoom()) {
        connection.send(queue.remove());
      }
      if (!connection.hasRoom()) {
        candidates.removeLastOccurrence(connection);
      }
    }
  }

  private void connectMore() {
    int wanted = options.http2 ? 1 : queue.size();
    while (!pausing
        && connecting.size() < wanted
        && connecting.size() + connected.size() < options.maxConnections) {
      try {
        ClientConnection connection = connector.connect(pool);
        connecting.add(connection);
        long millis = options.connectTimeout.toMillis();
        loop.schedule(() -> giveUpOn(connection), millis, TimeUnit.MILLISECONDS);
      } catch (IOException e) {
        pause();
        loop.execute(() -> onUnreachable(HttpFailure.describe(e)));
      }
    }
  }

  private void giveUpOn(ClientConnection connection) {
    if (connecting.contains(connection)) {
      connection.close(Kind.UNREACHABLE, "silent for " + options.connectTimeout.toMillis() + " ms");
    }
  }

  private void onUnreachable(String why) {
    pause();
    if (connected.isEmpty()) {
      String message = "cannot connect to " + origin.authority() + ": " + why;
      failQueue(new HttpFailure(Kind.UNREACHABLE, false, message));
    }
  }

  private void pause() {
    if (!pausing) {
      pausing = true;
      Runnable resume =
          () -> {
            pausing = false;
            dispatch();
          };
      loop.schedule(resume, RECONNECT.nanos(1), TimeUnit.NANOSECONDS);
    }
  }

  private void failQueue(HttpFailure failure) {
    List<PendingRequest> waiting = List.copyOf(queue);
    queue.clear();
    waiting.forEach(pending -> pending.caller().fail(failure));
  }

  private void expireQueued(long nowNanos) {
    List<PendingRequest> expired = new ArrayList<>();
    queue.removeIf(pending -> nowNanos - pending.timeoutAtNanos() >= 0 && expired.add(pending));
    queue.forEach(pending -> queueAlarm.cover(pending.timeoutAtNanos()));
    for (PendingRequest pending : expired) {
      String why =
          "no connection to " + origin.authority() + " within " + pending.timeoutMillis() + " ms";
      pending.caller().fail(new HttpFailure(Kind.TIMEOUT, false, why));
    }
  }

  /** A request whose fields are in a list. */
  private record Listed(String method, String target, Headers headers, byte[] body)
      implements OutgoingRequest {
    Listed(HttpRequest request) {
      this(request.method(), request.target(), request.headers(), request.body());
    }

    @Override
    public void writeFields(FieldWriter out) {
      out.fields(headers);
    }
  }

  private final class Events implements ClientConnection.Pool {
    @Override
    public void onRoom(ClientConnection connection) {
      if (connecting.contains(connection) && connection.isStale()) {
        connection.close(Kind.UNREACHABLE, "the server closed the connection at once");
        return;
      }
      if (connecting.remove(connection)) {
        connected.add(connection);
        addresses.onOpened();
      }
      candidates.add(connection);
      dispatch();
    }

    @Override
    public void onStatus(int status) {
      addresses.onRequestEnded(!isOutage(status));
    }

    @Override
    public void onTimeout() {
      addresses.onRequestEnded(false);
    }

    @Override
    public void onClosed(ClientConnection connection, String why) {
      candidates.removeIf(connection::equals);
      connected.remove(connection);
      if (!connecting.remove(connection)) {
        addresses.onClosed(connection);
      } else if (addresses.onFailedToOpen(connection)) {
        pause();
      } else {
        onUnreachable(why);
      }
      dispatch();
    }
  }
}
