package dev.semel.http.client;

import static java.util.Objects.requireNonNullElse;

import dev.semel.base.Backoff;
import dev.semel.http.FieldWriter;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.PacedLoop;
import dev.semel.http.client.HttpFailure.Kind;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to one origin from one event loop, which owns all of its state. It never retries
 * and never follows a redirect, so a request reaches the server at most once.
 */
public final class HttpClient implements AutoCloseable {
  /** The pause before another attempt to connect, so that a dead or spoilt server costs little. */
  private static final Backoff RECONNECT =
      Backoff.exponential(Duration.ofMillis(20), Duration.ofSeconds(1));

  /** An attempt to connect that has taken this long is joined by another. */
  private static final Duration SLOW_CONNECT = Duration.ofSeconds(3);

  /** How long a connection that the server has accepted may outlast a silence timeout. */
  private static final Duration LONGEST_HANDSHAKE = Duration.ofSeconds(30);

  /** How long a request waits for one of a full pool's connections before it gets a spare one. */
  private static final long FULL_POOL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** So many requests stay in the processor's cache until they are written. */
  private static final int MOST_TOUCHED = 256;

  private final EventLoop loop;
  private final Origin origin;
  private final ClientOptions options;
  private final ConnectionShare share;
  private final Addresses addresses;
  private final Connector connector;
  private final TimeoutAlarm queueAlarm;
  private final HeldRequests held;
  private final ClientConnection.Pool pool = new Events();
  private final Runnable dispatch = this::dispatch;

  /** Requests since the last dispatch. They join the queue together, with one look at the clock. */
  private final ArrayDeque<Exchange> arrivals = new ArrayDeque<>();

  /** Requests that are not written yet, oldest first. */
  private final ArrayDeque<Exchange> queue = new ArrayDeque<>();

  /** Every connection, open or not. One that is not open yet is also in one of the next two. */
  private final Set<ClientConnection> connections = new HashSet<>();

  private final Set<ClientConnection> connecting = new HashSet<>();
  private final Set<ClientConnection> slowToConnect = new HashSet<>();

  /** Includes every connection with room. The latest is used first, so that spare ones go idle. */
  private final ArrayDeque<ClientConnection> candidates = new ArrayDeque<>();

  /** How many of {@link #share}'s connections this client holds. */
  private int further;

  /** An attempt to connect may take as long as any request so far would have waited for it. */
  private int longestTimeoutMillis;

  /** The pauses since a request was answered, or since those that waited were failed. */
  private int pauses;

  private long lingerEndNanos = System.nanoTime();
  private boolean dispatchComing;
  private boolean pausing;
  private boolean closed;

  /** Nothing reads it. It keeps the compiler from removing the reads that fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  /** Connects on first use. Only the origin's scheme, host and port matter. */
  public HttpClient(EventLoop loop, URI origin, ClientOptions options) {
    this(loop, origin, options, ConnectionShare.OF_PROCESS);
  }

  HttpClient(EventLoop loop, URI origin, ClientOptions options, ConnectionShare share) {
    this.share = share;
    this.loop = loop;
    this.origin = Origin.of(origin);
    this.options = options;
    this.addresses = new Addresses(loop, this.origin, options);
    this.connector = new Connector(loop, this.origin, options, addresses);
    this.queueAlarm = new TimeoutAlarm(loop, this::expireQueued);
    this.held = new HeldRequests(loop, new Returns());
  }

  /** Throws the {@link IllegalArgumentException} that the constructor would for this URL. */
  public static void checkOrigin(URI origin) {
    var unused = Origin.of(origin);
  }

  /** Sends a request, from any thread; the client's own loop is cheapest. */
  public void send(Exchange exchange) {
    if (!loop.inEventLoop()) {
      loop.execute(() -> send(exchange));
      return;
    }
    arrivals.add(exchange);
    requestDispatch();
  }

  public void send(HttpRequest request, long timeoutMillis, ResponseHandler handler) {
    send(request, timeoutMillis, null, handler);
  }

  /** See {@link Exchange#Exchange} for what a deadline means. */
  public void send(
      HttpRequest request,
      long timeoutMillis,
      @Nullable BooleanSupplier deadlinePassed,
      ResponseHandler handler) {
    send(
        new Exchange(
            request.method(), request.target(), request.body(), timeoutMillis, deadlinePassed) {
          @Override
          protected void writeFields(FieldWriter out) {
            out.fields(request.headers());
          }

          @Override
          public void onResponse(HttpResponse response) {
            handler.onResponse(response);
          }

          @Override
          public void onFailure(HttpFailure failure) {
            handler.onFailure(failure);
          }
        });
  }

  /**
   * Waits for a connection that could take a request, and writes none. Completes with the reason if
   * there is no such connection in time.
   */
  public CompletableFuture<Optional<String>> connect(long timeoutMillis) {
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    // A request whose deadline has passed is found to be late only once it has a connection.
    send(
        new Exchange("GET", "/", new byte[0], timeoutMillis, () -> true) {
          @Override
          protected void writeFields(FieldWriter out) {}

          @Override
          public void onResponse(HttpResponse response) {}

          @Override
          public void onFailure(HttpFailure failure) {
            result.complete(
                Optional.of(failure)
                    .filter(it -> it.kind() != Kind.LATE)
                    .map(Throwable::getMessage));
          }
        });
    return result;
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
    try {
      loop.execute(this::shutDown);
    } catch (RejectedExecutionException ended) {
      // The loop closed its connections when it ended.
    }
  }

  private void shutDown() {
    closed = true;
    admitArrivals();
    queueAlarm.cancel();
    String why = "the client was closed";
    held.failAll(Kind.CLOSED, why);
    failQueued(exchange -> true, Kind.CLOSED, why);
    List.copyOf(connections).forEach(connection -> connection.close(Kind.CLOSED, why));
  }

  /**
   * Requests are written by a task of their own, many at a time. So no handler runs within a call
   * of send, and a request lingers here, before its deadline is asked about.
   */
  private void requestDispatch() {
    if (dispatchComing || (queue.isEmpty() && arrivals.isEmpty())) {
      return;
    }
    dispatchComing = true;
    long waitNanos = options.http2 && !closed ? lingerNanos() : 0;
    if (waitNanos > 0) {
      loop.schedule(dispatch, waitNanos, TimeUnit.NANOSECONDS);
    } else {
      loop.execute(dispatch);
    }
  }

  private long lingerNanos() {
    long nanos = lingerEndNanos - System.nanoTime();
    return options.followsBeat ? ((PacedLoop) loop).beat().waitNanos(nanos) : nanos;
  }

  private void dispatch() {
    dispatchComing = false;
    if (closed) {
      shutDown();
      return;
    }
    admitArrivals();
    while (!queue.isEmpty() && !candidates.isEmpty()) {
      ClientConnection connection = candidates.getLast();
      if (connection.hasRoom() && queue.getFirst().hasDeadline() && connection.isStale()) {
        connection.retire();
      } else if (connection.hasRoom() && !held.mayUse(queue.getFirst(), connection)) {
        held.add(queue.remove(), connection);
        if (!options.http2) {
          // It is kept for that request, which might otherwise find only newer ones each time.
          candidates.removeLast();
        }
      } else if (connection.hasRoom()) {
        lingerEndNanos = System.nanoTime() + options.linger.toNanos();
        connection.send(queue);
      }
      if (!connection.hasRoom()) {
        candidates.removeLastOccurrence(connection);
      }
    }
    if (!queue.isEmpty()) {
      connectMore();
    }
    List<Exchange> excess = new ArrayList<>();
    while (queue.size() > options.maxQueued) {
      excess.add(queue.removeLast());
    }
    excess.forEach(
        it -> it.endUnwritten(Kind.QUEUE_FULL, "too many requests wait for a connection"));
  }

  private void admitArrivals() {
    if (arrivals.isEmpty()) {
      return;
    }
    long nowNanos = System.nanoTime();
    int shortestMillis = Integer.MAX_VALUE;
    int untouched = options.followsBeat ? MOST_TOUCHED : 0;
    for (Exchange next = arrivals.poll(); next != null; next = arrivals.poll()) {
      next.startTimeout(nowNanos);
      shortestMillis = Math.min(shortestMillis, next.timeoutMillis);
      longestTimeoutMillis = Math.max(longestTimeoutMillis, next.timeoutMillis);
      touched += untouched-- > 0 ? next.touchRequest() : 0;
      queue.add(next);
    }
    queueAlarm.cover(nowNanos + TimeUnit.MILLISECONDS.toNanos(shortestMillis));
  }

  /** While attempts are slow, further ones are made one at a time. */
  private void connectMore() {
    boolean singly = options.http2 || !slowToConnect.isEmpty();
    int wanted = singly ? 1 : Math.min(queue.size(), options.maxConnections);
    while (!pausing && connecting.size() < wanted && reserveConnection()) {
      try {
        ClientConnection connection = connector.connect(pool);
        connections.add(connection);
        connecting.add(connection);
        Duration wait = requireNonNullElse(options.silenceTimeout, SLOW_CONNECT);
        loop.schedule(() -> onSlow(connection, wait), wait.toNanos(), TimeUnit.NANOSECONDS);
      } catch (IOException e) {
        releaseFurther();
        pause();
        loop.execute(() -> onUnreachable(HttpFailure.describe(e)));
      }
    }
  }

  /** Whether one more connection may be opened. A short burst waits for those that exist. */
  private boolean reserveConnection() {
    if (connections.isEmpty()) {
      return true;
    }
    // A retired connection stays open for as long as its slowest request.
    boolean isWithinSize =
        connections.size() < options.maxConnections
            || connections.stream().filter(it -> !it.isRetired()).count() < options.maxConnections;
    if (!isWithinSize && !options.mayExceedMaxConnections) {
      return false;
    }
    long nowNanos = System.nanoTime();
    if ((isWithinSize || nowNanos - queue.getFirst().sinceNanos() >= FULL_POOL_NANOS)
        && share.take(further)) {
      further++;
      return true;
    }
    queueAlarm.cover(nowNanos + FULL_POOL_NANOS);
    return false;
  }

  private boolean holdsMoreThanItsShare() {
    return !options.http2 && share.isExceededBy(further);
  }

  private void releaseFurther() {
    int needed = Math.max(0, connections.size() - 1);
    share.giveBack(further - needed);
    further = needed;
  }

  /**
   * A slow attempt may yet succeed, so it goes on while the next address is tried beside it.
   * Requests with deadlines wait only for a server that has accepted a connection: if their sender
   * stops meanwhile, nobody knows that they never left.
   */
  private void onSlow(ClientConnection connection, Duration waited) {
    String why = "silent for " + waited.toMillis() + " ms";
    Runnable giveUp =
        () -> {
          if (connecting.contains(connection) || slowToConnect.contains(connection)) {
            connection.close(Kind.UNREACHABLE, why);
          }
        };
    long millisLeft = longestTimeoutMillis - waited.toMillis();
    Duration silence = options.silenceTimeout;
    if (silence != null
        && connecting.contains(connection)
        && connection.isConnected()
        && waited.compareTo(LONGEST_HANDSHAKE) < 0) {
      // The callers turn elsewhere. To start again would only add to a busy server's work.
      onUnreachable(why);
      Runnable again = () -> onSlow(connection, waited.plus(silence));
      loop.schedule(again, silence.toNanos(), TimeUnit.NANOSECONDS);
    } else if (silence != null || millisLeft <= 0) {
      giveUp.run();
    } else if (connecting.remove(connection)) {
      slowToConnect.add(connection);
      loop.schedule(giveUp, millisLeft, TimeUnit.MILLISECONDS);
      if (!addresses.onMiss(connection)
          && slowToConnect.stream().noneMatch(ClientConnection::isConnected)) {
        failUnreachable(Exchange::hasDeadline, why);
      }
      requestDispatch();
    }
  }

  private void onUnreachable(String why) {
    if (connections.size() == connecting.size()) {
      pauses = 0;
      failUnreachable(exchange -> true, why);
    } else if (slowToConnect.isEmpty()) {
      long longAgo = System.nanoTime() - SLOW_CONNECT.toNanos();
      failUnreachable(it -> it.hasDeadline() && it.sinceNanos() - longAgo < 0, why);
    }
  }

  private void failUnreachable(Predicate<Exchange> which, String why) {
    admitArrivals();
    failQueued(which, Kind.UNREACHABLE, "cannot connect to " + origin.authority() + ": " + why);
  }

  private void pause() {
    if (!pausing) {
      pausing = true;
      Runnable resume =
          () -> {
            pausing = false;
            requestDispatch();
          };
      loop.schedule(resume, RECONNECT.nanos(++pauses), TimeUnit.NANOSECONDS);
    }
  }

  private void failQueued(Predicate<Exchange> which, Kind kind, String why) {
    takeQueued(which).forEach(exchange -> exchange.endUnwritten(kind, why));
  }

  private void expireQueued(long nowNanos) {
    List<Exchange> expired = takeQueued(exchange -> nowNanos - exchange.timeoutAtNanos() >= 0);
    queue.forEach(exchange -> queueAlarm.cover(exchange.timeoutAtNanos()));
    for (Exchange exchange : expired) {
      String why =
          "no connection to " + origin.authority() + " within " + exchange.timeoutMillis + " ms";
      exchange.endUnwritten(Kind.TIMEOUT, why);
    }
    requestDispatch();
  }

  private List<Exchange> takeQueued(Predicate<Exchange> which) {
    List<Exchange> taken = new ArrayList<>();
    queue.removeIf(exchange -> which.test(exchange) && taken.add(exchange));
    return taken;
  }

  private final class Returns implements HeldRequests.Owner {
    @Override
    public void takeBack(ClientConnection connection) {
      if (!options.http2 && connection.hasRoom()) {
        candidates.add(connection);
      }
    }

    @Override
    public void takeBack(Exchange exchange) {
      queue.addFirst(exchange);
      queueAlarm.cover(exchange.timeoutAtNanos());
    }

    @Override
    public void dispatch() {
      HttpClient.this.dispatch();
    }
  }

  private final class Events implements ClientConnection.Pool {
    @Override
    public boolean mayUse(Exchange exchange, ClientConnection connection) {
      return held.mayUse(exchange, connection);
    }

    @Override
    public void onRoom(ClientConnection connection) {
      if (connecting.contains(connection) || slowToConnect.contains(connection)) {
        if (connection.isStale()) {
          connection.close(Kind.UNREACHABLE, "the server closed the connection at once");
          return;
        }
        connecting.remove(connection);
        slowToConnect.remove(connection);
        addresses.onOpened();
      } else if (holdsMoreThanItsShare()) {
        // A pool with a backlog never goes idle, and would keep this from those that came later.
        connection.close(Kind.CLOSED, "other pools need their share of the connections");
        return;
      }
      candidates.add(connection);
      requestDispatch();
    }

    @Override
    public void onStatus(ClientConnection connection, int status) {
      pauses = 0;
      addresses.onStatus(connection, status);
    }

    @Override
    public void onUnanswered(ClientConnection connection) {
      addresses.onUnanswered(connection);
    }

    @Override
    public void onSpoilt() {
      pause();
    }

    /** The request has not failed, so nothing else slows it or blames the address. */
    @Override
    public void onAwaitedInVain(ClientConnection connection) {
      addresses.onUnanswered(connection);
      pause();
    }

    @Override
    public void onClosed(ClientConnection connection, String why) {
      candidates.removeIf(connection::equals);
      connections.remove(connection);
      releaseFurther();
      boolean slow = slowToConnect.remove(connection);
      boolean neverOpened = slow || connecting.remove(connection);
      boolean anotherAddress = neverOpened && !slow && addresses.onMiss(connection);
      addresses.onClosed(connection);
      if (neverOpened) {
        pause();
        if (!anotherAddress) {
          onUnreachable(why);
        }
      }
      requestDispatch();
    }
  }
}
