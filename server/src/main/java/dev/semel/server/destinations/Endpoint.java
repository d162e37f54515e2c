package dev.semel.server.destinations;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.ReplyRules;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.tracing.Tracing;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** One destination as a running node sees it: its settings, with their secrets read. */
final class Endpoint {
  /** A busy connection gathers effects for this long, which saves system calls at both ends. */
  private static final Duration LINGER = Duration.ofMillis(5);

  /** With fewer calls in flight, waiting for a loop's beat could lower a group's rate of calls. */
  private static final int AMPLE_CONCURRENCY = 1024;

  /** Room for an outcome that is kept whole, even if compression has made it longer. */
  private static final int MAX_OUTCOME_BYTES = 2 * ServiceAnswer.MAX_BODY_BYTES;

  /** A longer page of {@code taken} is read in parts. A group may await sixteen at once. */
  static final int MAX_CONTROL_BYTES = 2 << 20;

  final DestinationSettings settings;
  final @Nullable AccessTokens tokens;
  final SecretMask mask = new SecretMask();

  private final Secrets secrets;
  private volatile Headers headers;
  private volatile @Nullable Tracing tracing;
  private volatile @Nullable SecretKeySpec signingKey;

  /** Written before {@link #headers}, so no call takes new credentials for the old account's. */
  private volatile long account;

  /** The client certificate as it was when the node started, or empty. */
  private final String certificate;

  Endpoint(DestinationSettings settings, Secrets secrets) {
    this.settings = settings;
    this.secrets = secrets;
    if (settings.unreadUrl != null) {
      throw bad("url", settings.unreadUrl);
    }
    certificate = readCertificate();
    try {
      tokens = settings.oauth == null ? null : new AccessTokens(settings.oauth, secrets, mask);
    } catch (IllegalArgumentException e) {
      throw bad("oauth", e);
    }
    headers = resolveHeaders();
  }

  /** What the engine needs to know of it. */
  Destination declared() {
    return settings.keyHeader == null
        ? settings.destination
        : settings.destination.withAccount(() -> account);
  }

  /** The most that is read of the reply to an effect, before and after it is decoded. */
  int maxReplyBytes() {
    return settings.fenced() ? MAX_OUTCOME_BYTES : ReplyRules.MOST_BODY_BYTES;
  }

  /** A client for each URL, in their order. */
  List<HttpClient> effectClients(EventLoop loop) {
    // A crash makes an at-most-once effect unknown while its call or its reply waits.
    boolean mayWait =
        settings.destination.kind() != DestinationKind.AT_MOST_ONCE
            && settings.destination.concurrency() >= AMPLE_CONCURRENCY;
    return clients(
        loop,
        new ClientOptions().maxBodyBytes(maxReplyBytes()).linger(LINGER).followsBeat(mayWait));
  }

  /** A client for each URL, for calls that are not effects. */
  List<HttpClient> controlClients(EventLoop loop) {
    return clients(loop, new ClientOptions().maxBodyBytes(MAX_CONTROL_BYTES));
  }

  private List<HttpClient> clients(EventLoop loop, ClientOptions options) {
    options.http2(settings.http2).tls(settings.tls).truncateBodies(true);
    if (!settings.fenced()) {
      // A third party would act on a call that the kernel delivers long after its sender gave up.
      options.deliveryTimeout(settings.destination.timeout());
      // A late call with a key does no harm for as long as the provider remembers that key.
      options.sharesWrites(settings.destination.kind() == DestinationKind.IDEMPOTENCY_KEY);
    }
    try {
      return settings.urls.stream().map(url -> new HttpClient(loop, url, options)).toList();
    } catch (IllegalArgumentException e) {
      throw bad("tls", e);
    }
  }

  /** The configured headers. Never modified; a refresh replaces them. */
  Headers headers() {
    return headers;
  }

  void traceWith(Tracing nodes) {
    tracing = nodes;
  }

  /** The span of one attempt, or null if this node does not trace. */
  Tracing.@Nullable OpenSpan startSpan(String method, String effect, String traceparent) {
    Tracing on = tracing;
    return on == null ? null : on.startCall(settings.name(), method, effect, traceparent);
  }

  /** Adds a signature's headers, if the destination signs its calls. */
  void sign(HttpRequest request, String id, long nowSeconds, FieldWriter out) {
    SecretKeySpec key = signingKey;
    if (settings.signing == null || key == null) {
      return;
    }
    Headers signed = settings.signing.sign(key, request, id, nowSeconds);
    for (int i = 0; i < signed.size(); i++) {
      // The key's header may be the one for the ID, and has been written.
      if (!AsciiString.contentEquals(settings.keyHeader, signed.name(i))) {
        out.field(signed.name(i), signed.value(i));
      }
    }
  }

  /** A request's own copy of the headers that every call has. */
  Headers headers(AsciiString contentType) {
    return settings.defaultHeaders().add(CONTENT_TYPE, contentType).addAll(headers);
  }

  /** Reads the secret files again. If that throws, the old values stay in use. */
  void refreshHeaders() {
    headers = resolveHeaders();
  }

  private Headers resolveHeaders() {
    Headers resolved = new Headers();
    List<String> credentials = new ArrayList<>(List.of(certificate));
    settings.headers.forEach(
        (name, template) -> {
          try {
            AsciiString value = HeaderSettings.value(secrets.expand(template));
            resolved.add(name, value);
            if (KeyScope.isCredential(name, template)) {
              credentials.add(name + ": " + value);
              mask.add(value.toString());
            }
          } catch (IllegalArgumentException e) {
            throw bad("headers." + name, e);
          }
        });
    try {
      signingKey =
          settings.signing == null
              ? null
              : settings.signing.keyOf(secrets.expand(settings.signingSecret));
    } catch (IllegalArgumentException e) {
      throw bad("sign.secret", e);
    }
    if (tokens != null) {
      credentials.add(tokens.client());
    }
    account =
        KeyScope.account(settings.account.isEmpty() ? credentials : List.of(settings.account));
    return resolved;
  }

  private String readCertificate() {
    Path file = settings.tls.files().certificate();
    try {
      return file == null || settings.keyHeader == null ? "" : Secrets.read(file);
    } catch (IllegalArgumentException e) {
      throw bad("tls", e);
    }
  }

  private BadSetting bad(String setting, IllegalArgumentException cause) {
    return new BadSetting(
        "destinations." + settings.name() + "." + setting + " is not valid: " + cause.getMessage());
  }
}
