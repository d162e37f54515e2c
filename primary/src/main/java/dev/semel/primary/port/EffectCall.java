package dev.semel.primary.port;

import dev.semel.format.effect.Shape;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One attempt to deliver an effect. */
public sealed interface EffectCall {
  long sequence();

  String path();

  /** Never modified. */
  byte[] body();

  /** Null unless it has a method or headers of its own. */
  @Nullable Shape shape();

  CallStop stop();

  /**
   * A call to a fenced receiver.
   *
   * @param lease until when the receiver may take this view's effects; null for no limit
   * @param acknowledged a sequence that the receiver has accepted before, or 0
   * @param reservations the receiver's count of them as the log has committed it, or {@link
   *     #UNCOUNTED}
   */
  record Fenced(
      long sequence,
      String path,
      byte[] body,
      @Nullable Shape shape,
      @Nullable ReceiverTime lease,
      long acknowledged,
      long reservations,
      CallStop stop)
      implements EffectCall {
    /** The call names no count, so a reservation acts at once. */
    public static final long UNCOUNTED = -1;

    public Fenced(
        long sequence, String path, byte[] body, @Nullable ReceiverTime lease, long acknowledged) {
      this(sequence, path, body, null, lease, acknowledged, UNCOUNTED, CallStop.NEVER);
    }
  }

  /**
   * A call to a third party, which cannot tell that its sender has been deposed.
   *
   * @param idempotencyKey the same in every attempt, and never used for another action
   * @param deadline once it has passed, the attempt must fail as certainly not sent
   * @param wallMillis gives, on any thread, the time to sign it with
   */
  record ThirdParty(
      long sequence,
      String path,
      byte[] body,
      @Nullable Shape shape,
      String idempotencyKey,
      Deadline deadline,
      CallStop stop,
      LongSupplier wallMillis)
      implements EffectCall {
    /** A call that is not signed. */
    public ThirdParty(
        long sequence, String path, byte[] body, String idempotencyKey, Deadline deadline) {
      this(sequence, path, body, null, idempotencyKey, deadline, CallStop.NEVER, () -> 0);
    }
  }
}
