package dev.semel.engine.message;

import dev.semel.format.AppKey;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.Ticket;

/** What one group tells another about one message. */
public sealed interface Notice {
  Ticket ticket();

  /**
   * How a target is to treat a message for which it has no receipt. The order is part of the wire
   * format.
   */
  enum Handling {
    RUN,
    /** A lost history may have run it, and made the calls that it leads to. */
    RUN_IN_DOUBT,
    /**
     * The same; and the target's own state may hold that run, if the sender has lost a part of its
     * log.
     */
    RUN_UNLESS_GAP
  }

  /**
   * To the target: the message itself.
   *
   * @param root with the ticket's call, it names the message in every history
   * @param forked as in {@link dev.semel.format.effect.Lineage}
   * @param byTiming see {@link dev.semel.format.effect.ChosenByTiming#CHAIN}
   * @param hops 1, and 1 more for each message whose command has led to this one
   * @param restartLead since when a history that was lost when every member restarted may have sent
   *     it, as {@link dev.semel.format.entry.FullRestart#leadOf} gives it
   * @param cancelled whether an operator wants it refused, unless it has run
   * @param trace the traceparent of the command that led to it, or empty
   * @param jarReadsReply whether the sender is a jar's, and has named an outcome handler
   */
  record Message(
      Ticket ticket,
      AppKey target,
      String command,
      byte[] input,
      long root,
      boolean forked,
      boolean byTiming,
      int hops,
      Handling handling,
      int restartLead,
      boolean cancelled,
      String trace,
      boolean jarReadsReply)
      implements Notice {}

  /** To the sender: the command's reply or refusal, which is final. */
  record Answer(Ticket ticket, ServiceAnswer answer) implements Notice {}

  /** To the sender: this attempt did not run the command. If it is {@code unknown}, none will. */
  record Failure(Ticket ticket, String why, boolean unknown) implements Notice {}

  /** To the target: the sender has logged the answer, so the receipt can go. */
  record Closed(Ticket ticket) implements Notice {}

  /** To the sender: the target has long kept this receipt, and may have missed its closing. */
  record Reminder(Ticket ticket) implements Notice {}

  /** An exception's message can be larger than a frame, so only its start is sent and stored. */
  static String shortened(String failure) {
    return failure.substring(0, Math.min(failure.length(), 500));
  }
}
