package dev.semel.server.destinations;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.Shape;
import dev.semel.http.Headers;
import dev.semel.http.LiveTls;
import dev.semel.http.Tls;
import dev.semel.primary.port.AllowedShapes;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.server.security.TlsWatch;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.settings.SettingsTable;
import dev.semel.server.signature.HmacScheme;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One {@code [destinations.NAME]} table of the cluster file, checked and with its defaults filled
 * in. The secrets and certificates that it names are read only by a node: see {@link Endpoint}.
 */
public final class DestinationSettings {
  private static final Set<String> METHODS = Set.of("POST", "PUT", "PATCH", "DELETE", "GET");

  final Destination destination;

  /** Without trailing slashes. Group g uses the one at g modulo their number. */
  final List<URI> urls;

  /** Why a reference in one of them could not be read. No node starts with that. */
  @Nullable IllegalArgumentException unreadUrl;

  /** The name of its preset in lower case, or empty. */
  final String provider;

  final boolean http2;
  final String method;
  final AsciiString contentType;

  /** The header that carries the idempotency key, for that kind alone. */
  final @Nullable AsciiString keyHeader;

  /**
   * The operator's name for the account whose keys are meant, or empty if credentials stand for it.
   */
  final String account;

  /** Values as written, with their references to secrets. */
  final Map<AsciiString, String> headers;

  /** Where an at-most-once service can be asked whether it is up, if the operator has said so. */
  final @Nullable String probePath;

  final long timeoutMillis;
  final LiveTls tls;
  final @Nullable OAuthSettings oauth;
  final @Nullable HmacScheme signing;

  /** As written, with its references; empty if calls are not signed. */
  final String signingSecret;

  /** Reads the table {@code destinations}. */
  public static List<DestinationSettings> readAll(SettingsTable destinations) {
    List<DestinationSettings> all = new ArrayList<>();
    for (String name : destinations.names()) {
      checkName(destinations, name);
      all.add(new DestinationSettings(name, destinations.table(name)));
    }
    return all;
  }

  public static void checkName(SettingsTable table, String name) {
    if (!name.matches("[A-Za-z0-9_-]{1,64}")) {
      throw table.bad(name, "must be named by 1 to 64 letters, digits, - or _");
    }
  }

  String methodOf(EffectCall call) {
    Shape shape = call.shape();
    return shape == null || shape.method().isEmpty() ? method : shape.method();
  }

  public static boolean isLoopback(URI url) {
    return url.getHost().matches("localhost|\\[::1]|127(\\.[0-9]+){3}");
  }

  /** A setting that does not apply to the kind is not read, so the table refuses it. */
  private DestinationSettings(String name, SettingsTable table) {
    this.provider = table.text("provider", "").strip().toLowerCase(Locale.ROOT);
    Preset provider = Preset.of(table);
    Destination declared = declare(name, table, provider);
    boolean fenced = declared.kind() == DestinationKind.FENCED;
    if (fenced && table.has("provider")) {
      throw table.bad("provider", "is only for a third party, and this destination is fenced");
    }
    List<URI> written = urls(table);
    urls = written.stream().map(DestinationSettings::withoutLastSlash).toList();
    String http = table.has("http") ? table.scalar("http") : fenced ? "2" : "1.1";
    if (!http.equals("2") && !http.equals("1.1")) {
      throw table.bad("http", "must be \"1.1\" or \"2\"");
    }
    http2 = http.equals("2");
    method = table.text("method", "POST");
    if (!METHODS.contains(method)) {
      throw table.bad("method", "must be POST, PUT, PATCH, DELETE or GET");
    }
    contentType =
        table.has("content-type")
            ? table.parsed("content-type", HeaderSettings::value)
            : AsciiString.cached(provider.contentType());
    keyHeader =
        declared.kind() == DestinationKind.IDEMPOTENCY_KEY ? keyHeader(table, provider) : null;
    account = keyHeader != null && table.has("account") ? table.scalar("account").strip() : "";
    headers = headers(table.table("headers"), keyHeader);
    oauth = !fenced && table.has("oauth") ? oauth(table.table("oauth")) : null;
    SettingsTable sign = !fenced && table.has("sign") ? table.table("sign") : null;
    signing = sign == null ? null : HmacScheme.read(sign);
    signingSecret = sign == null ? "" : sign.text("secret");
    probePath =
        declared.kind() == DestinationKind.AT_MOST_ONCE && table.has("probe-path")
            ? table.text("probe-path")
            : null;
    if (probePath != null && !probePath.matches("/[!-~]*")) {
      throw table.bad("probe-path", "must be a percent-encoded path, such as \"/health\"");
    }
    timeoutMillis = declared.timeout().toMillis();
    // A repeat may start as late as a tenth of the key's lifetime before its end. The call may take
    // half of that tenth, and the rest allows for clock error.
    if (keyHeader != null && timeoutMillis > declared.keyLifetime().toMillis() / 20) {
      throw table.bad(
          "timeout",
          "must be at most a twentieth of key-lifetime, or a repeat could arrive after its key is forgotten; it is "
              + timeoutMillis
              + "ms");
    }
    destination =
        declared
            .withAddresses(written.stream().map(this::address).toList())
            .withAllowed(allowed(table.table("allow"), ownHeaders(table, provider)))
            .withReplies(
                fenced
                    ? declared.replies()
                    : ReplySettings.read(
                        table, provider.replies().at(method, urls.getFirst().getRawPath())));
    // A preset's headers choose no account, so they are no part of the addresses above.
    provider.headers().forEach((key, value) -> headers.putIfAbsent(AsciiString.cached(key), value));
    tls = tls(table, urls);
  }

  public String name() {
    return destination.name();
  }

  /** Some firewalls answer 403 to a request that names no agent. */
  Headers defaultHeaders() {
    return headers.containsKey(HttpHeaderNames.USER_AGENT)
        ? new Headers()
        : Headers.of(HttpHeaderNames.USER_AGENT, HeaderSettings.USER_AGENT);
  }

  public DestinationKind kind() {
    return destination.kind();
  }

  public void watchTls(TlsWatch watch) {
    // With no `account`, the certificate stands for it. Under another, a retry could act again.
    watch.add(
        tls,
        keyHeader == null || !account.isEmpty()
            ? TlsWatch.Rule.ANY
            : TlsWatch.sameCertificate(
                "it stands for the account of destinations."
                    + name()
                    + "; restart the node, and set `account` so that later renewals need no restart"));
    if (oauth != null) {
      watch.add(oauth.tls(), TlsWatch.Rule.ANY);
    }
  }

  public boolean usesHttp2() {
    return http2;
  }

  boolean fenced() {
    return destination.kind() == DestinationKind.FENCED;
  }

  /** Why calls to this destination could be read or forged on their way, or null. */
  @Nullable String exposure() {
    boolean identifies =
        tls.files().certificate() != null
            || headers.containsKey(AsciiString.cached("authorization"));
    for (URI url :
        Stream.concat(urls.stream(), Stream.ofNullable(oauth).map(OAuthSettings::url)).toList()) {
      if (isLoopback(url)) {
        continue;
      }
      if (!url.getScheme().equals("https")) {
        return "is called without TLS at " + url;
      }
      if (fenced() && !identifies) {
        return "is fenced, but has neither headers.authorization nor tls.certificate";
      }
    }
    return null;
  }

  private static OAuthSettings oauth(SettingsTable table) {
    URI url = table.parsed("token-url", DestinationSettings::url);
    return OAuthSettings.read(table, url, tls(table, List.of(url)));
  }

  /** The names of the headers that the destination gives every call, each by one setting. */
  private Set<String> ownHeaders(SettingsTable table, Preset provider) {
    Set<String> names = new HashSet<>(provider.headers().keySet());
    headers.keySet().forEach(name -> names.add(name.toString()));
    if (oauth != null && !names.add("authorization")) {
      throw table.bad("oauth", "takes the place of headers.authorization; give only one");
    }
    for (String name : signing == null ? List.<String>of() : signing.headerNames()) {
      if (!names.add(name)) {
        throw table.bad("sign", "sets the header " + name + ", which would be sent twice");
      }
    }
    names.add("user-agent");
    if (keyHeader != null) {
      names.add(keyHeader.toString());
    }
    return names;
  }

  private AllowedShapes allowed(SettingsTable table, Set<String> ownHeaders) {
    Set<String> methods = new HashSet<>(Set.of(method));
    table.someScalars("methods").forEach(it -> methods.add(it.toUpperCase(Locale.ROOT)));
    if (!METHODS.containsAll(methods)) {
      throw table.bad("methods", "may list POST, PUT, PATCH, DELETE and GET");
    }
    Set<String> names = new HashSet<>();
    try {
      table.someScalars("headers").forEach(it -> names.add(HeaderSettings.name(it).toString()));
    } catch (BadSetting named) {
      throw named;
    } catch (IllegalArgumentException e) {
      throw table.bad("headers", "is not valid: " + e.getMessage());
    }
    for (String name : names) {
      if (name.endsWith("authorization") || name.equals("cookie")) {
        throw table.bad(
            "headers", "lists " + name + ", but a call's headers are logged, and no secret may be");
      } else if (ownHeaders.contains(name)) {
        throw table.bad("headers", "lists " + name + ", which the destination sets itself");
      }
    }
    return new AllowedShapes(methods, names);
  }

  private String address(URI url) {
    URI base = withoutLastSlash(url);
    String lastSlash = base.equals(url) || base.getRawPath().isEmpty() ? "" : "/";
    return KeyScope.of(base, method, keyHeader, headers) + lastSlash;
  }

  private static URI withoutLastSlash(URI url) {
    return URI.create(url.toString().replaceFirst("/+$", ""));
  }

  private static Destination declare(String name, SettingsTable table, Preset provider) {
    DestinationKind kind =
        switch (table.text("kind", provider.kind())) {
          case "fenced" -> DestinationKind.FENCED;
          case "idempotency-key" -> DestinationKind.IDEMPOTENCY_KEY;
          case "at-most-once" -> DestinationKind.AT_MOST_ONCE;
          default ->
              throw table.bad(
                  "kind", "must be \"fenced\", \"idempotency-key\" or \"at-most-once\"");
        };
    Duration keyLifetime = Duration.ZERO;

    if (kind == DestinationKind.IDEMPOTENCY_KEY) {
      // It limited chosen keys. Cluster files may still have it, and every key has 36 characters.
      var _ = table.number("key-length", 36, 255, 36);
      keyLifetime = table.duration("key-lifetime", provider.keyLifetime());
      if (keyLifetime.toSeconds() < 1) {
        throw table.bad("key-lifetime", "must say how long the service keeps a key, as in \"24h\"");
      }
    }
    Destination usual = Destination.of(name, kind, keyLifetime);
    int most = Integer.MAX_VALUE;
    return usual
        .withTimeout(table.duration("timeout", usual.timeout()))
        .withConcurrency(table.number("concurrency", 1, most, usual.concurrency()))
        .withBacklogQuota(table.number("backlog-quota", 1, most, (int) usual.backlogQuota()))
        .withCallsPerSecond(
            table.has("calls-per-second")
                ? table.number("calls-per-second", 1, most)
                : Destination.UNLIMITED);
  }

  private List<URI> urls(SettingsTable table) {
    if (!table.has("urls")) {
      return List.of(table.<URI>parsed("url", text -> url(expanded(text, table))));
    }
    List<String> texts = table.texts("urls");
    if (texts.isEmpty() || table.has("url")) {
      throw table.bad("urls", "must list at least one address, in place of url");
    }
    try {
      return texts.stream().map(text -> url(expanded(text, table))).toList();
    } catch (IllegalArgumentException e) {
      throw table.bad("urls", "is not valid: " + e.getMessage());
    }
  }

  /** An operator's machine reads the same file, and may lack what only nodes need. */
  private String expanded(String text, SettingsTable table) {
    try {
      return new Secrets(table.folder(), System.getenv()).expand(text);
    } catch (IllegalArgumentException e) {
      unreadUrl = e;
      return "https://unread.invalid";
    }
  }

  /** No message repeats the text, which may have a password in it. */
  public static URI url(String text) {
    URI url;
    try {
      url = URI.create(new URI(text).toASCIIString());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(e.getReason());
    }
    if (url.getRawUserInfo() != null) {
      throw new IllegalArgumentException("credentials belong in headers");
    }
    if (!("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
        || url.getHost() == null
        || url.getPort() > 65_535
        || url.getRawQuery() != null
        || url.getRawFragment() != null) {
      throw new IllegalArgumentException(
          "it must look like http[s]://host[:port][/path], with no _ or accent in the host");
    }
    return url;
  }

  private static AsciiString keyHeader(SettingsTable table, Preset provider) {
    return table.has("key-header")
        ? table.parsed("key-header", HeaderSettings::name)
        : AsciiString.cached(provider.keyHeader());
  }

  private static Map<AsciiString, String> headers(
      SettingsTable table, @Nullable AsciiString keyHeader) {
    Map<AsciiString, String> headers = new LinkedHashMap<>();
    for (String written : table.names()) {
      AsciiString name = table.parsed(written, _ -> HeaderSettings.name(written));
      if (name.equals(keyHeader) || headers.put(name, table.text(written)) != null) {
        throw table.bad(written, "would be sent twice");
      }
    }
    return headers;
  }

  public static LiveTls tls(SettingsTable destination, List<URI> urls) {
    if (destination.has("tls") && urls.stream().anyMatch(url -> url.getScheme().equals("http"))) {
      throw destination.bad("tls", "needs an https url");
    }
    SettingsTable table = destination.table("tls");
    Path authority = table.has("authority") ? table.path("authority") : null;
    return new LiveTls(
        table.has("certificate") || table.has("key")
            ? new Tls(authority, table.path("certificate"), table.path("key"))
            : new Tls(authority, null, null));
  }
}
