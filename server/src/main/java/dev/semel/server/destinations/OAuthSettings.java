package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.LiveTls;
import dev.semel.server.settings.SettingsTable;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A destination's table {@code oauth}: how to ask for a token with client credentials (RFC 6749,
 * section 4.4). The ID, the secret and the parameters are as written, with references to secrets.
 */
record OAuthSettings(
    URI url,
    String clientId,
    String clientSecret,
    boolean inBody,
    Map<String, String> parameters,
    LiveTls tls) {
  static OAuthSettings read(SettingsTable table, URI url, LiveTls tls) {
    String place = table.text("credentials-in", "header");
    if (!place.equals("header") && !place.equals("body")) {
      throw table.bad("credentials-in", "must be \"header\" or \"body\"");
    }
    Map<String, String> parameters =
        new LinkedHashMap<>(Map.of("grant_type", "client_credentials"));
    if (table.has("scope")) {
      parameters.put("scope", String.join(" ", table.someScalars("scope")));
    }
    SettingsTable others = table.table("parameters");
    others.names().forEach(name -> parameters.put(name, others.scalar(name)));
    return new OAuthSettings(
        url,
        table.scalar("client-id"),
        table.text("client-secret"),
        place.equals("body"),
        parameters,
        tls);
  }

  /** These settings with every reference read but the secret's. */
  OAuthSettings withClientRead(Secrets secrets) {
    Map<String, String> read = new LinkedHashMap<>(parameters);
    read.replaceAll((_, value) -> secrets.expand(value));
    return new OAuthSettings(url, secrets.expand(clientId), clientSecret, inBody, read, tls);
  }

  /** Reads the secret afresh, and throws an {@link IllegalArgumentException} if it is missing. */
  HttpRequest request(Secrets secrets) {
    String id = encode(clientId);
    String secret = encode(secrets.expand(clientSecret));
    String form =
        parameters.entrySet().stream()
            .map(it -> encode(it.getKey()) + "=" + encode(it.getValue()))
            .collect(joining("&"));
    Headers headers =
        Headers.of(
                "content-type", "application/x-www-form-urlencoded", "accept", "application/json")
            .add("user-agent", HeaderSettings.USER_AGENT);
    if (inBody) {
      form += "&client_id=" + id + "&client_secret=" + secret;
    } else {
      headers.add(
          "authorization",
          "Basic " + Base64.getEncoder().encodeToString((id + ":" + secret).getBytes(UTF_8)));
    }
    return HttpRequest.post(
        url.getRawPath().isEmpty() ? "/" : url.getRawPath(), headers, form.getBytes(UTF_8));
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  @Override
  public String toString() {
    return "OAuthSettings[" + url + "]";
  }
}
