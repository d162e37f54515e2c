package dev.semel.node.effects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.util.AsciiString;
import java.net.URI;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * Names where an idempotency key is valid. The log keeps this text with each call, and an effect in
 * doubt is repeated only while it is unchanged, so its form must stay the same between releases.
 */
final class KeyScope {
  /** Credentials must not reach the log, and are replaced without a change of account. */
  private static final Pattern IGNORED_HEADER =
      Pattern.compile("auth|cookie|key|passw|secret|signature|token|^accept|^user-agent$");

  private KeyScope() {}

  /** One spelling for each URL. */
  static String of(URI url) {
    int usualPort = url.getScheme().equals("https") ? 443 : 80;
    String port = url.getPort() < 0 || url.getPort() == usualPort ? "" : ":" + url.getPort();
    String host = url.getHost().toLowerCase(Locale.ROOT);
    return url.getScheme() + "://" + host + port + url.getRawPath();
  }

  /** A header such as {@code stripe-account} chooses whose keys are meant, so headers count too. */
  static String of(
      URI url, String method, AsciiString keyHeader, Map<AsciiString, String> headers) {
    String plain =
        headers.entrySet().stream()
            .filter(header -> !IGNORED_HEADER.matcher(header.getKey()).find())
            .filter(header -> !header.getValue().contains("${"))
            .map(header -> header.getKey() + ": " + header.getValue())
            .sorted()
            .collect(joining("\n"));
    String others = plain.isEmpty() ? "" : ", headers " + checksum(plain);
    return of(url) + " (" + method + ", " + keyHeader + others + ")";
  }

  private static String checksum(String text) {
    CRC32 checksum = new CRC32();
    checksum.update(text.getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
