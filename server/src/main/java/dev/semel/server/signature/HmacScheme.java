package dev.semel.server.signature;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.server.settings.SettingsTable;
import dev.semel.server.template.Placeholders;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One way to sign a request with a shared secret.
 *
 * @param format the value of {@code header}, with {@code {signature}} and maybe {@code {timestamp}}
 * @param prefix what is signed before the body, with placeholders
 * @param timestampHeader empty if there is none, as for {@code idHeader}
 * @param hasBase64Secret whether a secret is written in Base64, after any {@code whsec_}
 */
public record HmacScheme(
    String header,
    String format,
    String prefix,
    String algorithm,
    boolean isBase64,
    String timestampHeader,
    String idHeader,
    boolean hasBase64Secret) {
  /** A signature's time may be this far from the node's, which bounds the replay of a request. */
  private static final long TOLERANCE_SECONDS = 300;

  private static final String SIGNATURE = "{signature}";
  private static final String TIMESTAMP = "{timestamp}";
  private static final String BODY = "{body}";
  private static final String SHA_256 = "HmacSHA256";
  private static final Pattern BETWEEN_ITEMS = Pattern.compile("[ ,;]+");

  /** Reads {@code scheme}, and the settings that describe one of the operator's own. */
  public static HmacScheme read(SettingsTable table) {
    return switch (table.text("scheme").strip().toLowerCase(Locale.ROOT)) {
      case "standard-webhooks" -> standard("webhook");
      case "svix" -> standard("svix");
      case "stripe" ->
          inOneHeader("stripe-signature", "t={timestamp},v1={signature}", "{timestamp}.", false);
      case "github" -> inOneHeader("x-hub-signature-256", "sha256={signature}", "", false);
      case "shopify" -> inOneHeader("x-shopify-hmac-sha256", SIGNATURE, "", true);
      case "hmac" -> described(table);
      default ->
          throw table.bad(
              "scheme", "must be standard-webhooks, svix, stripe, github, shopify or hmac");
    };
  }

  private static HmacScheme standard(String brand) {
    return new HmacScheme(
        brand + "-signature",
        "v1,{signature}",
        "{id}.{timestamp}.",
        SHA_256,
        true,
        brand + "-timestamp",
        brand + "-id",
        true);
  }

  private static HmacScheme inOneHeader(
      String header, String format, String prefix, boolean isBase64) {
    return new HmacScheme(header, format, prefix, SHA_256, isBase64, "", "", false);
  }

  private static HmacScheme described(SettingsTable table) {
    String format = table.text("format", SIGNATURE);
    if (!format.contains(SIGNATURE)
        || !format.matches("[ -~]+")
        || !Set.of("signature", "timestamp").containsAll(Placeholders.in(format))
        || BETWEEN_ITEMS.splitAsStream(format).anyMatch(item -> Placeholders.in(item).size() > 1)) {
      throw table.bad(
          "format",
          "must hold {signature}, and may hold {timestamp} beyond a comma, a semicolon or a space");
    }
    String content = table.text("content", BODY);
    String prefix =
        content.endsWith(BODY) ? content.substring(0, content.length() - BODY.length()) : BODY;
    if (!Set.of("id", "timestamp", "method", "path").containsAll(Placeholders.in(prefix))) {
      throw table.bad(
          "content", "must end with {body}, and may hold {id}, {timestamp}, {method} and {path}");
    }
    return new HmacScheme(
        headerName(table, "header"),
        format,
        prefix,
        "Hmac" + oneOf(table, "algorithm", "sha256", "sha512", "sha1").toUpperCase(Locale.ROOT),
        oneOf(table, "encoding", "hex", "base64").equals("base64"),
        prefix.contains(TIMESTAMP) && !format.contains(TIMESTAMP)
            ? headerName(table, "timestamp-header")
            : "",
        prefix.contains("{id}") ? headerName(table, "id-header") : "",
        oneOf(table, "secret-encoding", "text", "base64").equals("base64"));
  }

  private static String headerName(SettingsTable table, String setting) {
    String name = table.text(setting).toLowerCase(Locale.ROOT);
    if (!name.matches("[a-z0-9_-]+")) {
      throw table.bad(setting, "must be the name of a header");
    }
    return name;
  }

  /** The first choice is the default. */
  private static String oneOf(SettingsTable table, String setting, String... choices) {
    String given = table.text(setting, choices[0]).toLowerCase(Locale.ROOT).replace("-", "");
    if (!List.of(choices).contains(given)) {
      throw table.bad(setting, "must be " + String.join(" or ", choices));
    }
    return given;
  }

  public List<String> headerNames() {
    return Stream.of(header, timestampHeader, idHeader).filter(name -> !name.isEmpty()).toList();
  }

  /** No failure shows the secret. */
  public SecretKeySpec keyOf(String secret) {
    try {
      return new SecretKeySpec(
          hasBase64Secret
              ? Base64.getDecoder().decode(secret.replaceFirst("^whsec_", ""))
              : secret.getBytes(UTF_8),
          algorithm);
    } catch (IllegalArgumentException showsPartOfIt) {
      throw new IllegalArgumentException(
          hasBase64Secret ? "it must be Base64, with or without whsec_" : "it is empty");
    }
  }

  /** The headers that sign a request. */
  public Headers sign(SecretKeySpec key, HttpRequest request, String id, long nowSeconds) {
    String time = Long.toString(nowSeconds);
    Headers signed =
        Headers.of(
            header,
            format.replace(TIMESTAMP, time).replace(SIGNATURE, signature(key, request, id, time)));
    if (!timestampHeader.isEmpty()) {
      signed.add(timestampHeader, time);
    }
    return idHeader.isEmpty() ? signed : signed.add(idHeader, id);
  }

  /** Why the request is not signed with one of these keys, or null if it is. */
  public @Nullable String whyUnsigned(
      List<SecretKeySpec> keys, HttpRequest request, long nowSeconds) {
    String given = valueOf(request, header);
    if (given.isEmpty()) {
      return "the request has no header " + header;
    }
    String time =
        timestampHeader.isEmpty()
            ? items(given, TIMESTAMP).findFirst().orElse("")
            : valueOf(request, timestampHeader);
    boolean matches = false;
    for (SecretKeySpec key : keys) {
      byte[] expected = signature(key, request, valueOf(request, idHeader), time).getBytes(UTF_8);
      matches |=
          items(given, SIGNATURE)
              .map(item -> isBase64 ? item : item.toLowerCase(Locale.ROOT))
              .anyMatch(item -> MessageDigest.isEqual(expected, item.getBytes(UTF_8)));
    }
    if (!matches) {
      return "the signature does not match";
    }
    boolean isFresh =
        !prefix.contains(TIMESTAMP)
            || (time.matches("[0-9]{1,18}")
                && Math.abs(nowSeconds - Long.parseLong(time)) <= TOLERANCE_SECONDS);
    return isFresh ? null : "the signature's time is over five minutes from this node's";
  }

  private static String valueOf(HttpRequest request, String name) {
    return Objects.requireNonNullElse(request.headers().getAll(name), "");
  }

  /**
   * What stands for a placeholder in each item of a header. A sender with two secrets gives two.
   */
  private Stream<String> items(String value, String placeholder) {
    return BETWEEN_ITEMS
        .splitAsStream(format)
        .filter(item -> item.contains(placeholder))
        .map(item -> item.split(Pattern.quote(placeholder), -1))
        .flatMap(
            around ->
                BETWEEN_ITEMS
                    .splitAsStream(value)
                    .filter(item -> item.startsWith(around[0]))
                    .map(item -> item.substring(around[0].length()))
                    .filter(rest -> rest.endsWith(around[1]))
                    .map(rest -> rest.substring(0, rest.length() - around[1].length())));
  }

  private String signature(SecretKeySpec key, HttpRequest request, String id, String time) {
    String start =
        Placeholders.fill(
            prefix,
            name ->
                switch (name) {
                  case "id" -> id;
                  case "timestamp" -> time;
                  case "method" -> request.method();
                  default -> request.target();
                });
    try {
      Mac mac = Mac.getInstance(algorithm);
      mac.init(key);
      mac.update(start.getBytes(UTF_8));
      byte[] digest = mac.doFinal(request.body());
      return isBase64
          ? Base64.getEncoder().encodeToString(digest)
          : HexFormat.of().formatHex(digest);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
