package dev.semel.server.destinations;

import dev.semel.format.Range;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.Shape;
import dev.semel.http.Headers;
import dev.semel.http.client.HttpClient;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.server.destinations.ControlBatch.Item;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one {@link DestinationChannel}'s calls, with everything that they share worked out once.
 */
final class DestinationClient {
  /** Effects wait for the fence, so the first fence call has a short timeout in case it is lost. */
  private static final long FIRST_FENCE_TIMEOUT_MILLIS = 1000;

  /** Nothing waits for a report of closed effects, so it waits this long for other groups'. */
  private static final long REPORT_WAIT_MILLIS = 50;

  final DestinationChannel channel;
  private final Endpoint endpoint;
  private final DestinationSettings settings;
  private final HttpClient effectClient;
  private final ControlCalls control;
  private final String basePath;
  private final ArrivingBodies bodies;
  private final String idPrefix;
  private final String source;
  private final AsciiString view;
  private final AsciiString store;
  private boolean triedToFence;

  /** Nothing reads it. A short loop fills the cache with a run's bodies, and its misses overlap. */
  @SuppressWarnings("unused")
  private int touched;

  // What effects' calls share, and the lease and the configured headers that it was made from.
  private EffectExchange.@Nullable Head head;
  private @Nullable ReceiverTime headLease;
  private @Nullable Headers headConfigured;

  DestinationClient(
      DestinationChannel channel,
      Endpoint endpoint,
      HttpClient effectClient,
      ControlCalls control,
      String basePath,
      ArrivingBodies bodies) {
    this.bodies = bodies;
    this.channel = channel;
    this.endpoint = endpoint;
    this.settings = endpoint.settings;
    this.effectClient = effectClient;
    this.control = control;
    this.basePath = basePath;
    idPrefix = EffectId.prefix(channel.cluster(), channel.group(), channel.number());
    source = idPrefix.substring(0, idPrefix.length() - 1);
    view = new AsciiString(Long.toString(channel.view()));
    store = new AsciiString(channel.store());
  }

  void send(EffectCall call, CallListener listener) {
    EffectExchange.Head shared = head(call);
    String target = target(call.path());
    boolean hasDeadline = call instanceof EffectCall.ThirdParty;
    effectClient.send(
        isPlain(call.shape())
            ? new EffectExchange(shared, settings.method, target, call, hasDeadline, listener)
            : ShapedExchange.of(endpoint, shared, target, call, listener));
  }

  void sendRun(EffectCall first, CallRun run, CallListener listener) {
    EffectExchange.Head shared = head(first);
    for (int i = 0; i < run.size(); i++) {
      touched += run.body(i).length;
    }
    for (int i = 0; i < run.size(); i++) {
      String target = target(run.path(i));
      effectClient.send(
          isPlain(run.shape(i))
              ? new EffectExchange(shared, target, first, run, i, listener)
              : ShapedExchange.of(endpoint, shared, target, run.call(i, first), listener));
    }
  }

  private boolean isPlain(@Nullable Shape shape) {
    return shape == null && settings.oauth == null && settings.signing == null;
  }

  @SuppressWarnings("ReferenceEquality") // Headers that are refreshed are a new object.
  private EffectExchange.Head head(EffectCall call) {
    ReceiverTime lease = call instanceof EffectCall.Fenced fenced ? fenced.lease() : null;
    long reservations =
        call instanceof EffectCall.Fenced fenced
            ? fenced.reservations()
            : EffectCall.Fenced.UNCOUNTED;
    Headers configured = endpoint.headers();
    if (head == null
        || configured != headConfigured
        || !Objects.equals(lease, headLease)
        || reservations != head.reservations()) {
      Headers fields = endpoint.headers(settings.contentType);
      if (settings.fenced()) {
        addLease(fields.add(FencedMessages.VIEW, view).add(FencedMessages.STORE, store), lease);
      }
      if (reservations != EffectCall.Fenced.UNCOUNTED) {
        fields.add(FencedMessages.RESERVATIONS, Long.toString(reservations));
      }
      head =
          new EffectExchange.Head(
              settings,
              fields.shared(),
              AsciiString.cached(idPrefix),
              reservations,
              endpoint.maxReplyBytes(),
              bodies);
      headLease = lease;
      headConfigured = configured;
    }
    return head;
  }

  void fence(@Nullable ReceiverTime until, Consumer<Result.OfFence> then) {
    long timeoutMillis = triedToFence ? settings.timeoutMillis : FIRST_FENCE_TIMEOUT_MILLIS;
    triedToFence = true;
    Map<String, String> headers = controlHeaders();
    if (until != null) {
      headers.put(FencedMessages.LEASE.toString(), FencedMessages.lease(until));
    }
    control.send(new Item("fence", headers, ""), fenceReply(then), timeoutMillis, 0);
  }

  void taken(long after, long through, int limit, Consumer<Result.OfTaken> then) {
    control.sendSingly(
        forStore("taken", FencedMessages.takenRequest(after, through, limit)),
        new HttpAttempt<>(
            Endpoint.MAX_CONTROL_BYTES,
            reply -> FencedMessages.takenReply(reply, source, after, through),
            then,
            then),
        settings.timeoutMillis);
  }

  void closed(List<Range> ranges, long acceptedAbove, Consumer<Result.OfFence> then) {
    Item item = forStore("closed", FencedMessages.closedRequest(ranges, acceptedAbove));
    control.send(item, fenceReply(then), settings.timeoutMillis, REPORT_WAIT_MILLIS);
  }

  private Item forStore(String call, String body) {
    Map<String, String> headers = controlHeaders();
    headers.put(FencedMessages.STORE.toString(), channel.store());
    return new Item(call, headers, body);
  }

  /**
   * The value is no AsciiString, which would take a place in HTTP/2's table of headers for good.
   */
  private static void addLease(Headers headers, @Nullable ReceiverTime until) {
    if (until != null) {
      headers.add(FencedMessages.LEASE, FencedMessages.lease(until));
    }
  }

  private Map<String, String> controlHeaders() {
    return new HashMap<>(
        Map.of(
            FencedMessages.SOURCE.toString(),
            source,
            FencedMessages.VIEW.toString(),
            view.toString()));
  }

  private String target(String path) {
    if (basePath.isEmpty()) {
      return path.isEmpty() ? "/" : path;
    }
    // A third party's call has got its last slash from the engine, which knows its first attempt.
    boolean lastSlash = path.isEmpty() && settings.fenced() && channel.address().endsWith("/");
    return basePath + (lastSlash ? "/" : path);
  }

  private HttpAttempt<Result.OfFence> fenceReply(Consumer<Result.OfFence> then) {
    return new HttpAttempt<>(
        Endpoint.MAX_CONTROL_BYTES, reply -> FencedMessages.fenceReply(reply, source), then, then);
  }
}
