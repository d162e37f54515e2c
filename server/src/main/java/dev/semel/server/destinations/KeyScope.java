package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.util.AsciiString;
import java.net.URI;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names where an idempotency key is valid. The log keeps this text with each call, and an effect in
 * doubt is repeated only while it is unchanged, so its form must stay the same between releases.
 */
final class KeyScope {
  /**
   * Headers that are left out of the scope. Credentials are rotated within one account, and {@code
   * accept} and {@code user-agent} select no account.
   */
  private static final Pattern IGNORED_HEADER =
      Pattern.compile("auth|cookie|key|passw|secret|signature|token|^accept|^user-agent$");

  private static final int HASH_DIGITS = 8;

  private KeyScope() {}

  /**
   * A header such as {@code stripe-account} chooses whose keys are meant, so headers count too. All
   * but the origin is hashed, since the path of a webhook is often its secret.
   */
  static String of(
      URI url, String method, @Nullable AsciiString keyHeader, Map<AsciiString, String> headers) {
    String plainHeaders =
        headers.entrySet().stream()
            .filter(header -> !IGNORED_HEADER.matcher(header.getKey()).find())
            .filter(header -> !header.getValue().contains("${"))
            .map(header -> header.getKey() + ": " + header.getValue())
            .sorted()
            .collect(joining("\n"));
    String rest = method + " " + url.getRawPath() + " " + keyHeader + "\n" + plainHeaders;
    String hash = UUID.nameUUIDFromBytes(rest.getBytes(UTF_8)).toString();
    return origin(url) + " (settings " + hash.substring(0, HASH_DIGITS) + ")";
  }

  /** One spelling for each origin. */
  private static String origin(URI url) {
    int usualPort = url.getScheme().equals("https") ? 443 : 80;
    String port = url.getPort() < 0 || url.getPort() == usualPort ? "" : ":" + url.getPort();
    return url.getScheme() + "://" + url.getHost().toLowerCase(Locale.ROOT) + port;
  }
}
