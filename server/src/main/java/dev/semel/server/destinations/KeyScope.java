package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.semel.base.Digests;
import io.netty.util.AsciiString;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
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
  /** The names of headers that hold credentials, which are replaced within one account. */
  private static final Pattern CREDENTIAL =
      Pattern.compile("auth|cookie|key|passw|secret|signature|token");

  /** The names of headers that select no account. */
  private static final Pattern IGNORED_HEADER = Pattern.compile("^accept|^user-agent$");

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
            .filter(header -> !isCredential(header.getKey(), header.getValue()))
            .map(header -> header.getKey() + ": " + header.getValue())
            .sorted()
            .collect(joining("\n"));
    String rest = method + " " + url.getRawPath() + " " + keyHeader + "\n" + plainHeaders;
    String hash = UUID.nameUUIDFromBytes(rest.getBytes(UTF_8)).toString();
    return origin(url) + " (settings " + hash.substring(0, HASH_DIGITS) + ")";
  }

  static boolean isCredential(AsciiString name, String template) {
    return CREDENTIAL.matcher(name).find() || template.contains("${");
  }

  /** A hash of the texts that select an account, in any order. It is never 0. */
  static long account(List<String> texts) {
    byte[] all = texts.stream().sorted().collect(joining("\n")).getBytes(UTF_8);
    return ByteBuffer.wrap(Digests.sha256().digest(all)).getLong() | 1;
  }

  /** One spelling for each origin. */
  private static String origin(URI url) {
    int usualPort = url.getScheme().equals("https") ? 443 : 80;
    String port = url.getPort() < 0 || url.getPort() == usualPort ? "" : ":" + url.getPort();
    return url.getScheme() + "://" + url.getHost().toLowerCase(Locale.ROOT) + port;
  }
}
