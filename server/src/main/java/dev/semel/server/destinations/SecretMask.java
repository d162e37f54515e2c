package dev.semel.server.destinations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Hides one destination's credentials in what operators are shown. Services echo them whole, in
 * part or escaped, so any run of characters from one is hidden. Thread-safe.
 */
final class SecretMask {
  private static final int RUN_LENGTH = 8;

  /** An answer may be shown long after the credential that it echoes was replaced. */
  private static final int MOST_SECRETS = 64;

  private final SequencedSet<String> secrets = new LinkedHashSet<>();

  /** Takes the value of a header. A scheme such as {@code Bearer} is no secret. */
  synchronized void add(String value) {
    String secret = value.replaceFirst("^[A-Za-z-]+ +", "");
    secrets.addLast(secret);
    if (value.matches(
        "(?i)basic +([a-z0-9+/]{4})*([a-z0-9+/]{4}|[a-z0-9+/]{3}=?|[a-z0-9+/]{2}(==)?)")) {
      secrets.addLast(new String(Base64.getDecoder().decode(secret), ISO_8859_1));
    }
    while (secrets.size() > MOST_SECRETS) {
      secrets.removeFirst();
    }
  }

  /** Hides the secrets of them all. */
  static UnaryOperator<byte[]> of(List<SecretMask> masks) {
    return bytes -> {
      Map<Integer, Set<String>> runs = new HashMap<>();
      masks.forEach(mask -> mask.addRunsTo(runs));
      String text = new String(bytes, ISO_8859_1);
      byte[] masked = bytes.clone();
      runs.forEach(
          (length, hidden) -> {
            for (int at = 0; at + length <= bytes.length; at++) {
              if (hidden.contains(text.substring(at, at + length))) {
                Arrays.fill(masked, at, at + length, (byte) '*');
              }
            }
          });
      return masked;
    };
  }

  private synchronized void addRunsTo(Map<Integer, Set<String>> byLength) {
    for (String secret : secrets) {
      int length = Math.min(secret.length(), RUN_LENGTH);
      for (int at = 0; at + length <= secret.length(); at++) {
        byLength
            .computeIfAbsent(length, _ -> new HashSet<>())
            .add(secret.substring(at, at + length));
      }
    }
  }
}
