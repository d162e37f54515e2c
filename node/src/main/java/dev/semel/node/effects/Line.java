package dev.semel.node.effects;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderValues.APPLICATION_JSON;

import dev.semel.engine.port.Channel;
import dev.semel.engine.port.EffectCall;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.ReceiverTime;
import dev.semel.engine.port.Result;
import dev.semel.http.Headers;
import dev.semel.http.HttpClient;
import dev.semel.http.HttpFailure;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.ResponseHandler;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes one {@link Channel}'s calls, with everything that they share worked out once. */
final class Line {
  /** Effects wait for the fence, so a lost first one must not cost the whole timeout. */
  private static final long FIRST_FENCE_TIMEOUT_MILLIS = 1000;

  final Channel channel;
  private final Endpoint endpoint;
  private final DestinationSettings settings;
  private final HttpClient effectClient;
  private final HttpClient controlClient;
  private final String basePath;
  private final String idPrefix;
  private final String source;
  private final AsciiString view;
  private final AsciiString store;
  private boolean triedToFence;
  private @Nullable ReceiverTime lease;

  /** Not an AsciiString, which would take a place in HTTP/2's table of headers for good. */
  private String leaseText = "";

  Line(
      Channel channel,
      Endpoint endpoint,
      HttpClient effectClient,
      HttpClient controlClient,
      String basePath) {
    this.channel = channel;
    this.endpoint = endpoint;
    this.settings = endpoint.settings;
    this.effectClient = effectClient;
    this.controlClient = controlClient;
    this.basePath = basePath;
    idPrefix = EffectId.prefix(channel.cluster(), channel.group(), channel.number());
    source = idPrefix.substring(0, idPrefix.length() - 1);
    view = new AsciiString(Long.toString(channel.view()));
    store = new AsciiString(channel.store());
  }

  void send(EffectCall call, Consumer<Result.OfSend> then) {
    long sequence = call.sequence();
    String id = idPrefix + sequence;
    Headers headers = headers(settings.contentType).add(FencedProtocol.EFFECT, id);
    if (call instanceof EffectCall.Fenced fenced) {
      headers.add(FencedProtocol.VIEW, view).add(FencedProtocol.STORE, store);
      addLease(headers, fenced.lease());
      if (fenced.acknowledged() > 0) {
        headers.add(FencedProtocol.ACKNOWLEDGED, Long.toString(fenced.acknowledged()));
      }
    } else if (settings.keyHeader != null && call instanceof EffectCall.ThirdParty keyed) {
      headers.add(settings.keyHeader, keyed.idempotencyKey());
    }
    HttpRequest request =
        new HttpRequest(settings.method, target(call.path()), headers, call.body());
    effectClient.send(request, settings.timeoutMillis, new Attempt(sequence, then));
  }

  void fence(@Nullable ReceiverTime until, Consumer<Result.OfFence> then) {
    long timeoutMillis = triedToFence ? settings.timeoutMillis : FIRST_FENCE_TIMEOUT_MILLIS;
    triedToFence = true;
    Headers headers = controlHeaders();
    addLease(headers, until);
    controlClient.send(
        HttpRequest.post(target(FencedProtocol.FENCE_PATH), headers, new byte[0]),
        timeoutMillis,
        new Control<>(reply -> FencedProtocol.fenceReply(reply, source), then, then::accept));
  }

  void taken(long after, long through, int limit, Consumer<Result.OfTaken> then) {
    control(
        FencedProtocol.TAKEN_PATH,
        FencedProtocol.takenRequest(after, through, limit),
        new Control<>(
            reply -> FencedProtocol.takenReply(reply, source, after, through), then, then::accept));
  }

  void closed(List<Range> ranges, long acceptedAbove, Consumer<Result.OfFence> then) {
    control(
        FencedProtocol.CLOSED_PATH,
        FencedProtocol.closedRequest(ranges, acceptedAbove),
        new Control<>(reply -> FencedProtocol.fenceReply(reply, source), then, then::accept));
  }

  private void control(String path, byte[] body, ResponseHandler handler) {
    Headers headers = controlHeaders().add(FencedProtocol.STORE, store);
    controlClient.send(
        HttpRequest.post(target(path), headers, body), settings.timeoutMillis, handler);
  }

  private void addLease(Headers headers, @Nullable ReceiverTime until) {
    if (until == null) {
      return;
    }
    if (!until.equals(lease)) {
      lease = until;
      leaseText = FencedProtocol.lease(until);
    }
    headers.add(FencedProtocol.LEASE, leaseText);
  }

  private Headers controlHeaders() {
    return headers(APPLICATION_JSON)
        .add(FencedProtocol.SOURCE, source)
        .add(FencedProtocol.VIEW, view);
  }

  private Headers headers(AsciiString contentType) {
    return new Headers().add(CONTENT_TYPE, contentType).addAll(endpoint.headers());
  }

  private String target(String path) {
    if (basePath.isEmpty()) {
      return path.isEmpty() ? "/" : path;
    }
    return basePath + path;
  }

  private final class Attempt implements ResponseHandler {
    private final long sequence;
    private final Consumer<Result.OfSend> then;

    Attempt(long sequence, Consumer<Result.OfSend> then) {
      this.sequence = sequence;
      this.then = then;
    }

    @Override
    public void onResponse(HttpResponse response) {
      then.accept(
          settings.fenced()
              ? FencedProtocol.effectReply(response, idPrefix + sequence)
              : new Result.Response(
                  response.status(),
                  response.headers()::get,
                  response.body(),
                  false,
                  Setbacks.of(response, true).retryAfterMillis()));
    }

    @Override
    public void onFailure(HttpFailure failure) {
      then.accept(Setbacks.of(failure));
    }
  }

  private record Control<R>(
      Function<HttpResponse, R> read, Consumer<R> then, Consumer<Result.Failed> otherwise)
      implements ResponseHandler {
    @Override
    public void onResponse(HttpResponse response) {
      then.accept(read.apply(response));
    }

    @Override
    public void onFailure(HttpFailure failure) {
      otherwise.accept(Setbacks.of(failure));
    }
  }
}
