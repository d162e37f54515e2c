package dev.semel.primary.port;

import org.jspecify.annotations.Nullable;

/** One attempt to deliver an effect. */
public sealed interface EffectCall {
  long sequence();

  String path();

  /** Never modified. */
  byte[] body();

  /**
   * A call to a fenced receiver.
   *
   * @param lease until when the receiver may take this view's effects; null if it has no clock
   * @param acknowledged a sequence that the receiver has accepted before, or 0
   */
  record Fenced(
      long sequence, String path, byte[] body, @Nullable ReceiverTime lease, long acknowledged)
      implements EffectCall {}

  /**
   * A call to a third party, which cannot tell that its sender has been deposed.
   *
   * @param idempotencyKey the same in every attempt, and never used for another action
   * @param deadline once it has passed, the attempt must fail as certainly not sent
   */
  record ThirdParty(
      long sequence, String path, byte[] body, String idempotencyKey, Deadline deadline)
      implements EffectCall {}
}
