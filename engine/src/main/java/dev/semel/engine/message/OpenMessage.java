package dev.semel.engine.message;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.MessageRow;
import dev.semel.outbox.effect.LiveChain;
import org.jspecify.annotations.Nullable;

/** A stored message that its sender has in memory, to deliver it or to handle its outcome. */
public final class OpenMessage {
  private final MessageRow row;
  private final @Nullable LiveChain chain;
  private @Nullable ServiceAnswer answer;
  private boolean dropped;

  // Of its last delivery: the place among its stream's, the time, and the log's tip.
  long sentOrder;
  long sentNanos;
  long sentOp;

  OpenMessage(MessageRow row, @Nullable LiveChain chain) {
    this.chain = chain;
    this.row = row;
    answer = row.answer();
  }

  public MessageRow row() {
    return row;
  }

  /** Null unless it has been in memory since it was sent. */
  public @Nullable LiveChain chain() {
    return chain;
  }

  public ServiceAnswer answer() {
    return requireNonNull(answer);
  }

  /**
   * Whether it has left memory, so that its row may have changed. Nothing more may be done with it.
   */
  public boolean isDropped() {
    return dropped;
  }

  boolean awaitsAnswer() {
    return answer == null && !dropped;
  }

  void onAnswer(ServiceAnswer given) {
    Invariant.check(awaitsAnswer(), "a message has one answer");
    answer = given;
  }

  void onDropped() {
    Invariant.check(!dropped, "a message leaves memory once");
    dropped = true;
  }

  long heapBytes() {
    return row.effect().heapBytes() + (answer == null ? 0 : answer.body().length);
  }
}
