package dev.semel.primary.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.Shape;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An open effect, a pending outcome or a kept refusal. Its components are the fields of the HTTP
 * API's JSON.
 *
 * @param idempotencyKey as it is sent, by which the service can look the effect up; empty unless
 *     the destination takes keys
 * @param attempts those made in this view, and an estimate of earlier ones that the log shows
 * @param repeats how often an operator has had it sent again while it was unknown
 * @param mayHaveActed false only if the service has certainly not done what it asks
 * @param detail the last error, or why it waits; may be empty
 * @param name by which it can be cancelled, or empty
 * @param notAfter its deadline in ISO 8601, or empty
 * @param cancelled whether it was cancelled, or its deadline has passed
 * @param needsAnswer whether it is resolved as succeeded only with a word on the answer's body
 * @param repeatable false if it can never be repeated, since another call may have used its key
 * @param bodies null unless this one effect or its key was asked for, since they may be personal
 */
public record EffectReport(
    EffectId id,
    String destination,
    String app,
    String key,
    String path,
    String idempotencyKey,
    State state,
    long ageSeconds,
    int attempts,
    int repeats,
    boolean mayHaveActed,
    String detail,
    String name,
    String notAfter,
    boolean cancelled,
    boolean needsAnswer,
    boolean repeatable,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Bodies bodies) {
  /**
   * What is sent, and the service's last answer. Each is null if there is none, or it was not kept.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Bodies(
      @Nullable Shape shape,
      @Nullable Excerpt request,
      @Nullable Integer status,
      @Nullable Excerpt answer) {}

  /** The detail for as long as an earlier primary's call may still change the service's records. */
  public static final String UNDER_WAY =
      "an earlier primary's call may still be under way, so do not go by the service's records yet";

  public EffectReport withMayHaveActed(boolean may) {
    return with(path, state, may, detail, bodies);
  }

  /**
   * Passes both bodies and the detail, which may quote one, through a function that hides secrets.
   */
  public EffectReport masked(UnaryOperator<byte[]> mask) {
    return with(
        path,
        state,
        mayHaveActed,
        detail.isEmpty() ? detail : new String(mask.apply(detail.getBytes(UTF_8)), UTF_8),
        bodies == null
            ? null
            : new Bodies(
                bodies.shape,
                bodies.request == null ? null : bodies.request.map(mask),
                bodies.status,
                bodies.answer == null ? null : bodies.answer.map(mask)));
  }

  /** This report of a kept refusal, once its key has been purged. */
  public EffectReport blanked() {
    return with(
        "/",
        state,
        mayHaveActed,
        detail,
        bodies == null ? null : new Bodies(null, null, bodies.status, null));
  }

  private EffectReport with(
      String shownPath, State next, boolean may, String why, @Nullable Bodies shown) {
    return new EffectReport(
        id,
        destination,
        app,
        key,
        shownPath,
        idempotencyKey,
        next,
        ageSeconds,
        attempts,
        repeats,
        may,
        why,
        name,
        notAfter,
        cancelled,
        needsAnswer,
        repeatable,
        shown);
  }

  /** Where an effect stands. */
  public enum State {
    WAITING,
    IN_FLIGHT,
    BACKING_OFF,
    /**
     * It waits or backs off after an attempt that may have acted. As a state of its own, that keeps
     * an operator who saw the effect before that attempt from resolving it unawares.
     */
    IN_DOUBT,
    /** It may have happened and cannot safely be sent again. An operator must decide. */
    UNKNOWN,
    /** It is closed, but its outcome handler has not yet run without failing. */
    OUTCOME_PENDING,
    /** The service refused it, and it has no outcome handler. It is kept only to be seen. */
    REFUSED,
    /** The operation that this report answers has closed it. */
    CLOSED;

    public boolean awaitsCall() {
      return this == WAITING || this == BACKING_OFF;
    }

    /** The name that operators read and type. */
    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }
}
