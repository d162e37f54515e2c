package dev.semel.server.apps.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.semel.api.Outcome;
import dev.semel.app.json.Verbatim;
import dev.semel.format.effect.ServiceAnswer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What became of a named effect. An answer is stored as {@code base64} alone, which holds any bytes
 * in a predictable size. So no answer can make the record too large to store, which would leave its
 * outcome pending.
 *
 * @param state pending, succeeded, refused, withdrawn, or skipped if its branch was not taken or
 *     its once name was
 * @param body the service's answer if that is JSON
 * @param text the answer if it is not
 * @param base64 the answer's exact bytes, shown if they are not UTF-8
 * @param truncated true if the answer is not whole, and otherwise null
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record OutcomeReport(
    String state,
    @Nullable Integer status,
    @Nullable Verbatim body,
    @Nullable String text,
    @Nullable String base64,
    @Nullable Boolean truncated,
    @Nullable Map<String, String> headers) {
  static final OutcomeReport PENDING =
      new OutcomeReport("pending", null, null, null, null, null, null);
  private static final OutcomeReport WITHDRAWN =
      new OutcomeReport("withdrawn", null, null, null, null, null, null);
  static final OutcomeReport SKIPPED =
      new OutcomeReport("skipped", null, null, null, null, null, null);

  /** Answers are cut to this as they arrive, but release 1.0.0 left longer ones pending. */
  private static final int MOST_BYTES = ServiceAnswer.MAX_BODY_BYTES;

  static OutcomeReport unfit(String why) {
    return new OutcomeReport(
        "withdrawn", null, null, "the answer before it does not fit: " + why, null, null, null);
  }

  static final OutcomeReport TAKEN =
      new OutcomeReport(
          "skipped", null, null, "another effect has taken its once name", null, null, null);

  /** An outcome as a client or a worker gets it. */
  public static OutcomeReport showing(Outcome outcome) {
    return outcome.withdrawn() ? WITHDRAWN : of(outcome).shown();
  }

  static OutcomeReport of(Outcome outcome) {
    if (outcome.withdrawn()) {
      return WITHDRAWN;
    }
    byte[] whole = outcome.body(byte[].class);
    byte[] kept = Arrays.copyOf(whole, Math.min(whole.length, MOST_BYTES));
    return new OutcomeReport(
        outcome.succeeded() ? "succeeded" : "refused",
        outcome.status(),
        null,
        null,
        Base64.getEncoder().encodeToString(kept),
        (outcome.truncated() || kept.length < whole.length) ? true : null,
        outcome.headers().isEmpty() ? null : outcome.headers());
  }

  /** A stored answer as a client gets it. One that was cut is never JSON, even if it parses. */
  OutcomeReport shown() {
    byte[] bytes = Base64.getDecoder().decode(Objects.requireNonNull(base64));
    String decoded = new String(bytes, UTF_8);
    boolean isUtf8 = Arrays.equals(decoded.getBytes(UTF_8), bytes);
    Verbatim json = isUtf8 && truncated == null ? Verbatim.parse(decoded).orElse(null) : null;
    return new OutcomeReport(
        state,
        status,
        json,
        json == null ? decoded : null,
        isUtf8 ? null : base64,
        truncated,
        headers);
  }
}
