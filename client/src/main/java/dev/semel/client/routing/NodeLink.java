package dev.semel.client.routing;

import dev.semel.client.routing.ClientLoop.Connection;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.ResponseHandler;
import java.net.URI;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one node, with a failure detector for it. A request may rightly take long, so
 * a quiet node is probed with a request that is always answered at once.
 *
 * <p>A node is suspected quickly because a mistake is cheap: requests move only when another member
 * names another primary, and any response ends the suspicion.
 */
final class NodeLink {
  private static final long PROBE_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long SUSPECT_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long QUESTION_TIMEOUT_MILLIS = 500;

  /** A group on a loop beyond these is reached through the first, with a hop inside the node. */
  static final int MAX_SERVER_LOOPS = 64;

  final URI url;
  private final ClientLoop loop;

  /** For each of the node's event loops, the connection that it serves. */
  private final @Nullable Connection[] clients = new Connection[MAX_SERVER_LOOPS];

  private int outstanding;

  /** The last response, or the start of the oldest wait for one, whichever is later. */
  private long quietSinceNanos;

  private long heardNanos;
  private long nextProbeNanos;
  private boolean suspect;
  private boolean retired;

  NodeLink(URI url, ClientLoop loop) {
    this.url = url;
    this.loop = loop;
    nextProbeNanos = loop.nanos();
    heardNanos = nextProbeNanos;
    clients[0] = loop.connect(url, 0);
  }

  boolean isSuspect() {
    return suspect || retired;
  }

  /** The time of the last response, or else of this link's making. */
  long heardNanos() {
    return heardNanos;
  }

  boolean isBusy() {
    return outstanding > 0;
  }

  void send(int serverLoop, HttpRequest request, long timeoutMillis, ResponseHandler handler) {
    if (outstanding++ == 0) {
      quietSinceNanos = loop.nanos();
    }
    // A retired link opens nothing new: its first client is closed, and fails the request.
    client(retired ? 0 : serverLoop)
        .send(
            request,
            timeoutMillis,
            new ResponseHandler() {
              @Override
              public void onResponse(HttpResponse response) {
                outstanding--;
                quietSinceNanos = loop.nanos();
                heardNanos = quietSinceNanos;
                suspect = false;
                handler.onResponse(response);
              }

              @Override
              public void onFailure(HttpFailure failure) {
                outstanding--;
                suspect |= failure.kind() == HttpFailure.Kind.UNREACHABLE;
                suspect |= failure.kind() == HttpFailure.Kind.BROKEN;
                handler.onFailure(failure);
              }
            });
  }

  /** Asks which node is a group's primary. The callback does not run if the request fails. */
  void askForPrimary(int group, Consumer<HttpResponse> onAnswer) {
    send(
        0,
        HttpRequest.get(ApiNames.ROUTING_PATH + "/" + group, new Headers()),
        QUESTION_TIMEOUT_MILLIS,
        new ResponseHandler() {
          @Override
          public void onResponse(HttpResponse response) {
            onAnswer.accept(response);
          }

          @Override
          public void onFailure(HttpFailure failure) {
            // Another member is asked at the next tick.
          }
        });
  }

  /** Called every tick while requests are outstanding. */
  void watch(long nowNanos) {
    long quietNanos = nowNanos - quietSinceNanos;
    suspect |= quietNanos > SUSPECT_AFTER_NANOS;
    if (quietNanos > PROBE_AFTER_NANOS) {
      probe(nowNanos);
    }
  }

  /** Sends a probe, unless one was sent a moment ago. */
  void probe(long nowNanos) {
    if (nowNanos - nextProbeNanos >= 0 && !retired) {
      nextProbeNanos = nowNanos + PROBE_AFTER_NANOS;
      askForPrimary(0, response -> {});
    }
  }

  void close() {
    retired = true;
    Arrays.stream(clients).filter(Objects::nonNull).forEach(Connection::close);
  }

  private Connection client(int serverLoop) {
    Connection client = clients[serverLoop];
    if (client == null) {
      client = loop.connect(url, serverLoop);
      clients[serverLoop] = client;
    }
    return client;
  }
}
