package dev.semel.lab.services;

import static dev.semel.lab.record.LedgerRecord.NO_VIEW;

import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.LentRequest;
import dev.semel.http.server.Responder;
import dev.semel.lab.record.LedgerRecord.Answer;
import dev.semel.lab.record.WallClock;
import dev.semel.lab.services.SeenKeys.Entry;
import dev.semel.receiver.Journal;
import dev.semel.receiver.Outcome;
import io.netty.util.AsciiString;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A third party, which knows nothing of groups or views. It acts on the first call with each {@code
 * Idempotency-Key}, and on every call that has none. A repeat gets 409 until the first call's delay
 * has passed, and then the first call's answer.
 */
final class KeyedProvider implements Provider {
  private static final AsciiString CONTENT_TYPE = AsciiString.cached("content-type");
  private static final AsciiString JSON = AsciiString.cached("application/json");
  private static final int CONFLICT = 409;
  private static final int UNPROCESSABLE = 422;

  private static final HttpResponse DONE =
      new HttpResponse(200, Headers.of(CONTENT_TYPE, JSON).shared(), RequestedAction.DONE.body());
  private static final HttpResponse UNAUTHENTICATED = error(401, "no valid token");
  private static final HttpResponse RUNNING = error(CONFLICT, "a call with this key is running");
  private static final HttpResponse KEY_REUSED = error(400, "this key was used for another call");

  private final @Nullable String authorization;
  private final Journal journal;
  private final Ledger ledger;
  private final SeenKeys keys;

  KeyedProvider(@Nullable String token, Journal journal, Ledger ledger) {
    this.authorization = token == null ? null : "Bearer " + token;
    this.journal = journal;
    this.ledger = ledger;
    this.keys = new SeenKeys(journal, SeenKeys.KEYS_A_TABLE);
  }

  @Override
  public String storeIdentity() {
    return HexFormat.of().toHexDigits(keys.identity());
  }

  /** A third party is not told of take-overs. */
  @Override
  public RunningService.Doubt doubt() {
    return new RunningService.Doubt(0, 0);
  }

  @Override
  public @Nullable EffectRequest read(LentRequest request, Conditions now, Responder responder) {
    if (authorization != null && !request.headers().is("authorization", authorization)) {
      responder.respond(UNAUTHENTICATED);
      return null;
    }
    CRC32C body = new CRC32C();
    body.update(request.bytes(), request.offset(), request.length());
    int fingerprint = ((int) body.getValue() ^ request.path().hashCode()) & Entry.FINGERPRINT_MASK;
    CharSequence key = request.headers().find("idempotency-key");
    return new KeyedRequest(
        key, key == null ? request.headers().get("semel-effect") : null, fingerprint);
  }

  /** Whether a call with no key has acted under this effect ID, as an operator would look it up. */
  boolean hasActedOn(String effectId) {
    synchronized (ledger) {
      return keys.get(keys.hash(effectId)) != null;
    }
  }

  private final class KeyedRequest implements EffectRequest {
    private final @Nullable CharSequence key;
    private final @Nullable String reference;
    private final int fingerprint;

    KeyedRequest(@Nullable CharSequence key, @Nullable String reference, int fingerprint) {
      this.reference = reference;
      this.key = key;
      this.fingerprint = fingerprint;
    }

    @Override
    public int group() {
      return 0;
    }

    @Override
    public long view() {
      return NO_VIEW;
    }

    @Override
    public long number() {
      return key == null ? 0 : key.toString().hashCode();
    }

    @Override
    public Decision decide(RequestedAction requested, Conditions now, int delayMillis) {
      synchronized (ledger) {
        long micros = WallClock.micros();
        long millis = micros / 1000;
        if (journal.isCongested()) {
          ledger.add(requested.line(micros, delayMillis, 0, NO_VIEW, Answer.UNAVAILABLE));
          return new Decision(Responses.UNAVAILABLE, false, false);
        }
        long hash = key == null ? 0 : keys.hash(key);
        Entry first = key == null ? null : keys.get(hash);
        if (first != null) {
          ledger.add(requested.line(micros, delayMillis, 0, NO_VIEW, Answer.REPEAT));
          return new Decision(answerRepeat(first, requested, millis), false, true);
        }
        boolean refused = requested.isRefused(now);
        if (key != null) {
          keys.put(hash, new Entry(millis + delayMillis, fingerprint, refused), millis);
        } else if (reference != null) {
          keys.put(keys.hash(reference), new Entry(millis, fingerprint, refused), millis);
        }
        Outcome outcome = requested.outcome(refused);
        Answer answer = outcome.status() < 300 ? Answer.DONE : Answer.DECLINED;
        ledger.add(requested.line(micros, delayMillis, 0, NO_VIEW, answer));
        boolean done = outcome.equals(RequestedAction.DONE);
        return new Decision(done ? DONE : response(outcome, new Headers()), true, true);
      }
    }

    private HttpResponse answerRepeat(Entry first, RequestedAction requested, long nowMillis) {
      if (first.fingerprint() != fingerprint) {
        return KEY_REUSED;
      }
      return nowMillis < first.endMillis()
          ? RUNNING
          : response(requested.outcome(first.refused()), Headers.of("idempotent-replayed", "true"));
    }
  }

  /** Here 409 means that a call is running, so a refusal that would have it gets 422. */
  private static HttpResponse response(Outcome outcome, Headers headers) {
    int status = outcome.status() == CONFLICT ? UNPROCESSABLE : outcome.status();
    return new HttpResponse(status, headers.add(CONTENT_TYPE, JSON), outcome.body());
  }

  private static HttpResponse error(int status, String text) {
    byte[] body = Outcome.of(status, "{\"error\":\"" + text + "\"}").body();
    return new HttpResponse(status, new Headers().add(CONTENT_TYPE, JSON), body);
  }
}
