package dev.semel.format.effect;

import dev.semel.format.AppKey;
import dev.semel.format.Fields;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An effect from its emission until its outcome has been handled, which deletes the row.
 *
 * @param nonce see {@link Nonce}. A fenced effect needs none, and keeps here how often restores had
 *     made it uncertain when it was last repeated.
 * @param repeats how often an operator has had it sent again while it was unknown
 */
public record EffectRow(
    long commandId,
    AppKey appKey,
    Intent intent,
    EffectProgress progress,
    long nonce,
    int repeats,
    Fields<EffectField> fields) {
  /** About what the objects of one open effect take, apart from its texts and bodies. */
  private static final int OPEN_OVERHEAD_BYTES = 384;

  /** An operator is shown this much of a body. */
  public static final int SHOWN_BYTES = 8 << 10;

  public EffectRow(long commandId, AppKey appKey, Intent intent, EffectProgress progress) {
    this(commandId, appKey, intent, progress, Nonce.NONE, 0, Fields.none());
  }

  public EffectRow with(EffectProgress next) {
    return new EffectRow(commandId, appKey, intent, next, nonce, repeats, fields);
  }

  public EffectRow withFields(Fields<EffectField> next) {
    return new EffectRow(commandId, appKey, intent, progress, nonce, repeats, next);
  }

  public EffectRow withNonce(long drawn) {
    return new EffectRow(commandId, appKey, intent, progress, drawn, repeats, fields);
  }

  /** The row of a third party's effect that is emitted with its mark. */
  public EffectRow marked(long drawn, EffectProgress mark) {
    return new EffectRow(commandId, appKey, intent, mark, drawn, repeats, fields);
  }

  /** The key that a third party gets. An effect of older data keeps the one that it had. */
  public String idempotencyKey(EffectId id) {
    String ofName = OnceName.keyIn(fields);
    if (ofName != null) {
      return ofName;
    } else if (intent.hasChosenKey()) {
      return intent.idempotencyKey();
    }
    Lineage lineage = Lineage.of(fields);
    return lineage == null || lineage.call() == Lineage.NO_CALL
        ? Nonce.idempotencyKey(id, nonce)
        : lineage.idempotencyKey();
  }

  /**
   * Whether it awaits a call under a key that its handler chose, as releases below level 12 let it.
   * Any other call may have used that key, so this one is left to an operator.
   */
  public boolean wouldSendChosenKey() {
    return intent.hasChosenKey()
        && (progress instanceof EffectProgress.Plain || progress instanceof EffectProgress.Marked);
  }

  /**
   * Whether another call may have used its idempotency key. A repeat could then get that call's
   * answer, and read as a success though it did nothing.
   */
  public boolean mayShareKey() {
    return intent.hasChosenKey() || (hasOnceKey() && progress.equals(EffectProgress.NAME_DROPPED));
  }

  /** Its own method and headers, with its trace among those. */
  public @Nullable Shape shapeAsSent() {
    byte[] trace = fields.bytes(EffectField.TRACE);
    Shape own = intent.shape();
    if (trace.length == 0) {
      return own;
    }
    Map<String, String> headers = new HashMap<>(own == null ? Map.of() : own.headers());
    headers.putIfAbsent(Shape.TRACEPARENT, new String(trace, StandardCharsets.US_ASCII));
    return new Shape(own == null ? "" : own.method(), headers);
  }

  /** Whether a lost history that made this call is sure to have given it the same key. */
  public boolean hasTrustedKey() {
    ChosenByTiming chosen = ChosenByTiming.in(fields);
    return hasRecurringKey()
        && (hasOnceKey() ? chosen != ChosenByTiming.NAME : chosen == ChosenByTiming.NOTHING);
  }

  /** Whether its name, or its place in its chain, gives it its key whatever its body is. */
  public boolean hasRecurringKey() {
    Lineage lineage = Lineage.of(fields);
    return intent.hasChosenKey()
        || hasOnceKey()
        || (lineage != null && lineage.call() != Lineage.NO_CALL && !lineage.forked());
  }

  public boolean hasOnceKey() {
    return fields.bytes(EffectField.ONCE_KEY).length > 0;
  }

  /** The name that it holds, or null. */
  public @Nullable OnceName onceName() {
    return OnceName.in(fields);
  }

  /** The row of an effect that holds its {@link OnceName} no longer, if it had one. */
  public EffectRow withoutOnceName() {
    return onceName() == null ? this : withFields(fields.with(EffectField.ONCE_NAME, 0));
  }

  /** The row of an unknown effect that an operator wants sent once more. */
  public EffectRow repeated() {
    return new EffectRow(
        commandId, appKey, intent, EffectProgress.PLAIN, nonce, repeats + 1, fields);
  }

  /** Whether a fenced effect has been repeated since it last became uncertain, if it ever did. */
  public boolean isRepeatedSince(int timesUncertain) {
    return nonce >= timesUncertain;
  }

  public EffectRow cancelled() {
    Intent withTerms = intent.terms() == null ? intent.with(new Terms("", 0)) : intent;
    return new EffectRow(
        commandId,
        appKey,
        withTerms,
        progress,
        nonce,
        repeats,
        fields.with(EffectField.CANCELLED, 1L + repeats));
  }

  public boolean isCancelled() {
    return intent.terms() != null && fields.number(EffectField.CANCELLED) != 0;
  }

  /** Whether it was cancelled after the last repeat, which therefore does not overrule that. */
  public boolean isCancelledSinceItsRepeat() {
    return fields.number(EffectField.CANCELLED) > repeats;
  }

  /** Whether its key has been purged since it was emitted, so that no handler follows it. */
  public boolean isOrphan() {
    return fields.number(EffectField.ORPHAN) != 0;
  }

  /** Whether the chain that purged its key has emitted it since, so that it is not cancelled. */
  public boolean isOfPurgingChain() {
    long purgeId = fields.number(EffectField.AFTER_PURGE);
    return purgeId != 0 && commandId <= purgeId;
  }

  /** The row of a call whose key has been purged. */
  public EffectRow orphaned() {
    EffectRow marked = withFields(fields.with(EffectField.ORPHAN, 1));
    return isKeptRefusal() && progress instanceof EffectProgress.Answered(ServiceAnswer answer)
        ? marked.refused(answer, false)
        : marked;
  }

  /**
   * The row that is kept of a refused effect with no handler. With {@code keepsBodies} it holds
   * what can be shown of both. That of an orphan or of a purging chain holds neither, nor its path
   * and headers.
   */
  public EffectRow refused(ServiceAnswer answer, boolean keepsBodies) {
    boolean isBlank = isOrphan() || isOfPurgingChain();
    // One more byte shows that the rest was cut.
    int mostBytes = keepsBodies && !isBlank ? SHOWN_BYTES + 1 : 0;
    byte[] body = Arrays.copyOf(intent.body(), Math.min(intent.body().length, mostBytes));
    byte[] reply = Arrays.copyOf(answer.body(), Math.min(answer.body().length, mostBytes));
    Intent call =
        isBlank
            ? new Intent("", "", "/", body, intent.idempotencyKey())
            : new Intent(
                "", "", intent.path(), body, intent.idempotencyKey(), null, intent.shape());
    boolean isCut = mostBytes > 0 && (answer.truncated() || reply.length < answer.body().length);
    EffectProgress refusal =
        new EffectProgress.Answered(new ServiceAnswer(false, answer.status(), reply, isCut));
    return new EffectRow(commandId, appKey, call, refusal, nonce, repeats, fields);
  }

  /** Whether this is such a row: closed, and kept only for an operator to see. */
  public boolean isKeptRefusal() {
    return !intent.hasHandler()
        && progress instanceof EffectProgress.Answered(ServiceAnswer answer)
        && !answer.succeeded()
        && !answer.isWithdrawn();
  }

  /** Whether an operator who says that it has succeeded must give a body, or say that none came. */
  public boolean needsAnswer() {
    return intent.needsAnswer(appKey.app()) && !isOrphan();
  }

  /** About how much memory it takes. */
  public long heapBytes() {
    long objects = 256;
    return objects
        + intent.context().length()
        + intent.path().length()
        + intent.idempotencyKey().length()
        + intent.body().length
        + intent.shapeBytes()
        + fields.encodedBytes()
        + answerBytes();
  }

  /** About how much memory an open effect with this row takes. */
  public int openBytes() {
    return OPEN_OVERHEAD_BYTES
        + intent.body().length
        + intent.path().length()
        + intent.shapeBytes()
        + intent.idempotencyKey().length()
        + intent.context().length()
        + answerBytes();
  }

  private int answerBytes() {
    ServiceAnswer answer = EffectProgress.answerOf(progress);
    return answer == null ? 0 : answer.body().length;
  }
}
