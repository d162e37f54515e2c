package dev.semel.node.effects;

import dev.semel.http.ClientOptions;
import dev.semel.http.Headers;
import dev.semel.http.HttpClient;
import dev.semel.node.settings.BadSetting;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;

/** One destination as a running node sees it: its settings, with their secrets read. */
final class Endpoint {
  /** A busy connection gathers calls for this long, which saves system calls at both ends. */
  private static final Duration LINGER = Duration.ofMillis(2);

  /** Room for a page of {@code taken}. */
  private static final int MAX_REPLY_BYTES = 16 << 20;

  final DestinationSettings settings;
  private final Secrets secrets;
  private final ClientOptions options;
  private volatile Headers headers;

  Endpoint(DestinationSettings settings, Secrets secrets) {
    this.settings = settings;
    this.secrets = secrets;
    options =
        new ClientOptions()
            .http2(settings.http2)
            .tls(settings.tls)
            .linger(LINGER)
            .maxBodyBytes(MAX_REPLY_BYTES);
    headers = resolveHeaders();
  }

  /** A client for each URL, in their order. */
  List<HttpClient> clients(EventLoop loop) {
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

  /** Reads the secret files again. If that throws, the old values stay in use. */
  void refreshHeaders() {
    headers = resolveHeaders();
  }

  private Headers resolveHeaders() {
    Headers resolved = new Headers();
    settings.headers.forEach(
        (name, template) -> {
          try {
            resolved.add(name, HeaderText.value(secrets.expand(template)));
          } catch (IllegalArgumentException e) {
            throw bad("headers." + name, e);
          }
        });
    return resolved;
  }

  private BadSetting bad(String setting, IllegalArgumentException cause) {
    return new BadSetting(
        "destinations." + settings.name() + "." + setting + " is not valid: " + cause.getMessage());
  }
}
