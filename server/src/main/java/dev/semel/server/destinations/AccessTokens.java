package dev.semel.server.destinations;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.semel.base.Backoff;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.ContentCoding;
import dev.semel.http.client.HttpClient;
import dev.semel.server.template.JsonDocument;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one destination's OAuth token fresh, in this node's memory alone. No call waits for a
 * token: without one it fails as certainly not sent. Thread-safe.
 */
final class AccessTokens {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final int MAX_ANSWER_BYTES = 1 << 20;

  /** The life of a token whose issuer names none. */
  private static final Duration ASSUMED_LIFE = Duration.ofMinutes(10);

  /** Paces requests while they fail, or while each new token is refused at once. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  private static final Backoff PAUSES = Backoff.exponential(Duration.ofMillis(100), LONGEST_PAUSE);

  /** One token. Its age counts from the request for it. */
  static final class Token {
    final AsciiString authorization;
    private final long askedNanos;
    private final long askedWallMillis;
    private final long lifeMillis;
    private final CountDownLatch refusal = new CountDownLatch(1);

    /**
     * Until this age it stays in use though it is refused, since its successor may be no better.
     */
    private final long leastMillis;

    /** Whether a refusal of it has left an at-most-once call in doubt. */
    private volatile boolean leavesDoubt;

    private volatile boolean wasAccepted;

    Token(
        AsciiString authorization,
        long askedNanos,
        long askedWallMillis,
        long lifeMillis,
        long leastMillis) {
      this.leastMillis = leastMillis;
      this.authorization = authorization;
      this.askedNanos = askedNanos;
      this.askedWallMillis = askedWallMillis;
      this.lifeMillis = lifeMillis;
    }

    /** The last tenth of its life is left for calls on their way. */
    boolean isSpent() {
      return ageMillis() >= lifeMillis - lifeMillis / 10;
    }

    /** One that stops calls is replaced at once, if it has shown that new tokens do help. */
    boolean isReplacedAtOnce() {
      return leavesDoubt && wasAccepted;
    }

    boolean isRefused() {
      return refusal.getCount() == 0 && (ageMillis() >= leastMillis || isReplacedAtOnce());
    }

    void onAccepted() {
      wasAccepted = true;
    }

    void onRefused(boolean inDoubt) {
      if (inDoubt) {
        leavesDoubt = true;
      }
      refusal.countDown();
    }

    /** Returns at half of its life, or once it is refused. Its age can jump meanwhile. */
    void awaitRenewal() throws InterruptedException {
      for (long left; !isRefused() && (left = lifeMillis / 2 - ageMillis()) > 0; ) {
        long waitMillis = Math.min(left, 1000);
        if (refusal.await(waitMillis, MILLISECONDS) && !isRefused()) {
          MILLISECONDS.sleep(Math.min(waitMillis, leastMillis - ageMillis()));
        }
      }
    }

    /** The monotonic clock stops while a machine is suspended, so it is not enough alone. */
    private long ageMillis() {
      return Math.max(
          NANOSECONDS.toMillis(System.nanoTime() - askedNanos),
          System.currentTimeMillis() - askedWallMillis);
    }
  }

  private final OAuthSettings settings;
  private final Secrets secrets;
  private final SecretMask mask;
  private final ClientOptions options;
  private volatile @Nullable Token token;
  private volatile String lastFailure = "";
  private volatile boolean issuerNamesLives;

  /** The wait that the issuer's last answer named. Only {@link #keepFresh} uses it. */
  private long retryAfterMillis;

  /** Throws an {@link IllegalArgumentException} if a secret or a certificate cannot be read. */
  AccessTokens(OAuthSettings settings, Secrets secrets, SecretMask mask) {
    this.mask = mask;
    this.settings = settings.withClientRead(secrets);
    this.secrets = secrets;
    options = new ClientOptions().http2(false).tls(settings.tls()).loadTls();
    var _ = settings.request(secrets);
  }

  /** What selects the account. It is read once, so every token of a node is for the same one. */
  String client() {
    Map<String, String> selecting = new TreeMap<>(settings.parameters());
    selecting.remove("scope");
    return "oauth: " + settings.url() + " " + settings.clientId() + " " + selecting;
  }

  /** The latest token, which may be spent. */
  @Nullable Token latest() {
    return token;
  }

  /**
   * Whether at-most-once calls must wait for another token. The fault may be one call's, so unless
   * a refusal would leave them in doubt, they wait only while one is being fetched.
   */
  boolean awaitsSuccessor(Token held) {
    return held.leavesDoubt || (held.isRefused() && lastFailure.isEmpty());
  }

  /** Why this node has failed to get the token that it needs now, or null. */
  @Nullable String failure() {
    Token held = token;
    String why = lastFailure;
    return why.isEmpty() || (held != null && !held.isSpent() && !held.isRefused()) ? null : why;
  }

  /** Renews the token at half of its life, or once it is refused, until it is interrupted. */
  void keepFresh(EventLoop loop) {
    try (HttpClient client = new HttpClient(loop, settings.url(), options)) {
      for (int inARow = 0; ; inARow++) {
        long pauseNanos = PAUSES.nanos(inARow + 1);
        Token fresh = fetch(client, inARow == 0 ? 0 : NANOSECONDS.toMillis(pauseNanos));
        if (fresh == null) {
          NANOSECONDS.sleep(Math.max(pauseNanos, MILLISECONDS.toNanos(retryAfterMillis)));
        } else {
          fresh.awaitRenewal();
          boolean wasUseless =
              fresh.isRefused()
                  && !fresh.isReplacedAtOnce()
                  && fresh.ageMillis() < 2 * LONGEST_PAUSE.toMillis();
          inARow = wasUseless ? inARow : 0;
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private @Nullable Token fetch(HttpClient client, long leastMillis) throws InterruptedException {
    long nanos = System.nanoTime();
    long wallMillis = System.currentTimeMillis();
    retryAfterMillis = 0;
    try {
      HttpResponse response = client.send(settings.request(secrets), TIMEOUT_MILLIS).get();
      if (response.status() / 100 != 2) {
        retryAfterMillis = CallFailures.retryAfterMillis(response);
        String wait = retryAfterMillis == 0 ? "" : ", and a wait of " + retryAfterMillis + " ms";
        throw new IllegalArgumentException("HTTP " + response.status() + wait);
      }
      JsonDocument answer =
          new JsonDocument(ContentCoding.decode(response, MAX_ANSWER_BYTES).body());
      AsciiString bearer = HeaderSettings.value("Bearer " + answer.text("access_token"));
      mask.add(bearer.toString());
      token = new Token(bearer, nanos, wallMillis, lifeMillis(answer), leastMillis);
      lastFailure = "";
      return token;
    } catch (ExecutionException | IllegalArgumentException e) {
      Throwable cause = e instanceof ExecutionException && e.getCause() != null ? e.getCause() : e;
      lastFailure = "oauth.token-url gives no token: " + cause.getMessage();
      return null;
    }
  }

  /** Zero means "expired" from an issuer that counts a token's life down, and else "unlimited". */
  private long lifeMillis(JsonDocument answer) {
    String seconds = answer.hasText("expires_in") ? answer.text("expires_in") : "";
    if (seconds.matches("[1-9][0-9]*(\\.[0-9]+)?")) {
      issuerNamesLives = true;
      return (long) (1000 * Double.parseDouble(seconds));
    } else if (issuerNamesLives && !seconds.isEmpty()) {
      throw new IllegalArgumentException("the one that it gave has expired");
    }
    return ASSUMED_LIFE.toMillis();
  }
}
