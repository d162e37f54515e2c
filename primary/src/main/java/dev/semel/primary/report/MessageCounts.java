package dev.semel.primary.report;

import dev.semel.format.message.MessageState;

/**
 * How many of a group's messages to other keys are in each state.
 *
 * @param oldestSeconds the age of the oldest command that has an open message
 * @param receipts how many answers it keeps for the senders of messages that it has run
 */
public record MessageCounts(
    long waiting,
    long stuck,
    long outcomePending,
    long refused,
    long unknown,
    long oldestSeconds,
    long receipts) {
  public static final MessageCounts NONE = new MessageCounts(0, 0, 0, 0, 0, 0, 0);

  public long in(MessageState state) {
    return switch (state) {
      case WAITING -> waiting;
      case STUCK -> stuck;
      case OUTCOME_PENDING -> outcomePending;
      case REFUSED -> refused;
      case UNKNOWN -> unknown;
    };
  }
}
