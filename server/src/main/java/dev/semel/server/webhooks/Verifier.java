package dev.semel.server.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.security.Credentials;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Tells whether a request comes from one webhook's provider. Thread-safe. */
public final class Verifier {
  private final WebhookSettings settings;
  private final Secrets secrets;
  private volatile List<SecretKeySpec> keys = List.of();
  private int badReadings;

  public Verifier(WebhookSettings settings, Secrets secrets) {
    this.settings = settings;
    this.secrets = secrets;
    reload();
  }

  /**
   * Reads the secrets again, and throws a {@link BadSetting} if one cannot be read. That one is
   * then no longer accepted, since it may have been withdrawn. If none is left, the old ones stay
   * for a few readings, or for as long as an I/O error hides what a file holds.
   */
  public void reload() {
    List<SecretKeySpec> read = new ArrayList<>();
    String fault = null;
    boolean isUnreadable = false;
    for (String secret : settings.secrets) {
      try {
        read.add(keyOf(secrets.expand(secret)));
      } catch (IllegalArgumentException e) {
        fault = "webhooks." + settings.name() + ".secret is not valid: " + e.getMessage();
        isUnreadable |= e.getCause() instanceof IOException;
      }
    }
    badReadings = read.isEmpty() && !isUnreadable ? badReadings + 1 : 0;
    if (!read.isEmpty() || badReadings >= Credentials.BAD_READINGS) {
      keys = List.copyOf(read);
    }
    if (fault != null) {
      throw new BadSetting(fault);
    }
  }

  /** Why the request must not be believed, or null. */
  public @Nullable String whyNot(HttpRequest request, long nowSeconds) {
    if (settings.scheme != null) {
      return settings.scheme.whyUnsigned(keys, request, nowSeconds);
    }
    String shown = request.headers().get(settings.tokenHeader);
    return shown != null
            && keys.stream()
                .anyMatch(key -> MessageDigest.isEqual(shown.getBytes(UTF_8), key.getEncoded()))
        ? null
        : "the header " + settings.tokenHeader + " does not hold the secret";
  }

  /** The headers that the provider would add to this request. */
  public Headers sign(HttpRequest request, String id, long nowSeconds) {
    SecretKeySpec key = keys.getFirst();
    return settings.scheme == null
        ? Headers.of(settings.tokenHeader, new String(key.getEncoded(), UTF_8))
        : settings.scheme.sign(key, request, id, nowSeconds);
  }

  private SecretKeySpec keyOf(String secret) {
    return settings.scheme == null
        ? new SecretKeySpec(secret.getBytes(UTF_8), "RAW")
        : settings.scheme.keyOf(secret);
  }
}
