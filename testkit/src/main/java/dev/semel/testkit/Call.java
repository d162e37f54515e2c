package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.app.Decision;
import dev.semel.app.json.ValueJson;
import dev.semel.format.AppKey;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Shape;
import dev.semel.format.effect.Terms;
import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An effect that was emitted. Answering it runs its outcome handler, and closes it. A body over 64
 * KiB is cut, as on a node.
 */
public final class Call {
  final Decision.Emitted effect;

  final Chain chain;

  private final Map<String, String> answerHeaders = new HashMap<>();

  /** The number of the decision that has emitted it. */
  final long decision;

  private final Sandbox sandbox;

  private final String key;
  private boolean cancelled;

  /** Whether its key has been purged, so that no outcome handler follows. */
  private boolean orphaned;

  /**
   * What its command answered, if it is a message that has run. Its outcome handler may have thrown
   * since.
   */
  @Nullable ServiceAnswer delivered;

  Call(Sandbox sandbox, String key, Decision.Emitted effect, Chain chain, long decision) {
    this.decision = decision;
    this.chain = chain;
    this.sandbox = sandbox;
    this.key = key;
    this.effect = effect;
  }

  /** The key whose handler emitted it. */
  public String key() {
    return key;
  }

  /** A message's destination is its application. */
  public String destination() {
    return effect.destination();
  }

  /** A message's path is its command. */
  public String path() {
    return effect.intent().path();
  }

  /** The HTTP method, if it has its own. */
  public Optional<String> method() {
    return Optional.ofNullable(effect.intent().shape())
        .map(Shape::method)
        .filter(it -> !it.isEmpty());
  }

  /** Its own headers, by lower-case name. */
  public Map<String, String> headers() {
    return Optional.ofNullable(effect.intent().shape()).map(Shape::headers).orElse(Map.of());
  }

  /** The name of its action, if it was emitted with {@code once}. */
  public Optional<String> onceName() {
    return Optional.ofNullable(effect.onceName());
  }

  /** The name by which handlers can cancel it. */
  public Optional<String> name() {
    return terms().map(Terms::name).filter(name -> !name.isEmpty());
  }

  public Optional<Instant> notAfter() {
    return terms()
        .filter(Terms::hasDeadline)
        .map(terms -> Instant.ofEpochMilli(terms.notAfterMillis()));
  }

  /**
   * Whether a handler has cancelled it, or its deadline has passed. It stays open, since the call
   * may have been under way: the test can {@link #withdraw} it, or answer it all the same.
   */
  public boolean isCancelled() {
    return cancelled
        || terms().filter(terms -> terms.isOverdue(sandbox.now().toEpochMilli())).isPresent();
  }

  /** Ends a call that {@link #isCancelled} as one that never acted. */
  public void withdraw() {
    if (!isCancelled()) {
      throw new IllegalStateException(
          this
              + " cannot be withdrawn, since no handler has cancelled it and no deadline has passed");
    }
    sandbox.answer(this, ServiceAnswer.WITHDRAWN);
  }

  void orphan() {
    orphaned = true;
    cancelled = targetKey().isEmpty();
  }

  boolean hasHandler() {
    return effect.intent().hasHandler() && !orphaned;
  }

  void cancel() {
    cancelled = true;
  }

  private Optional<Terms> terms() {
    return Optional.ofNullable(effect.intent().terms());
  }

  /** The request's body, bound without the fields that {@code type} lacks. */
  public <T> T body(Class<T> type) {
    byte[] json = effect.intent().body();
    return effect.target() == null ? ValueJson.read(json, type) : ValueJson.readReply(json, type);
  }

  public String text() {
    return new String(body(byte[].class), UTF_8);
  }

  /** The key that a message is for. A call has none. */
  public Optional<String> targetKey() {
    return Optional.ofNullable(effect.target()).map(AppKey::key);
  }

  /**
   * Runs the command of a message to the sandbox's own application, and answers with its reply or
   * refusal.
   */
  public void deliver() {
    sandbox.deliver(this);
  }

  /** Gives its coming answer a header, as if its destination kept that. */
  public Call withAnswerHeader(String name, String value) {
    answerHeaders.put(name.toLowerCase(Locale.ROOT), value);
    return this;
  }

  /** Answers 200 with an empty object. */
  public void succeed() {
    succeed(200, "{}");
  }

  public void succeed(int status, Object body) {
    answer(true, status, body, false);
  }

  /** Succeeds with a body that was cut short or could not be decoded. */
  public void succeedTruncated(int status, Object body) {
    answer(true, status, body, true);
  }

  /** Answers with a final no, such as 402, and an empty object. */
  public void refuse(int status) {
    refuse(status, "{}");
  }

  public void refuse(int status, Object body) {
    answer(false, status, body, false);
  }

  /** Refuses with a body that was cut short or could not be decoded. */
  public void refuseTruncated(int status, Object body) {
    answer(false, status, body, true);
  }

  private void answer(boolean succeeded, int status, Object body, boolean truncated) {
    sandbox.answer(
        this,
        new ServiceAnswer(
                succeeded, status, Sandbox.toJson(body), truncated, Map.copyOf(answerHeaders))
            .bounded());
  }

  @Override
  public String toString() {
    return destination() + " " + path();
  }
}
