package dev.semel.engine.message;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.Epochs;
import dev.semel.format.message.Ticket;
import java.util.ArrayList;
import java.util.List;

/**
 * The notices that one group sends another at one moment.
 *
 * @param op the sender's log is committed and archived this far, and its messages here were then
 *     unanswered
 * @param hybrid the sender's hybrid clock, which is at or above that of every entry behind the
 *     notices
 */
record NoticeBatch(long op, long hybrid, Epochs epochs, List<Notice> notices) {
  private static final Notice.Handling[] HANDLINGS = Notice.Handling.values();

  /**
   * A failure with this ticket holds the trace of the message after it. No message has it, so level
   * 6 ignores that notice, and a sender need not know its target's level.
   */
  private static final Ticket OF_TRACE = new Ticket(0, 0, 0);

  /** In the same way, this says that a jar reads the reply to the message after it. */
  private static final Ticket OF_JAR = new Ticket(0, 0, 1);

  /**
   * In the same way, a first notice with this ticket has the op of the sender's restart as its
   * text.
   */
  private static final Ticket OF_RESTART = new Ticket(0, 0, 2);

  /** The answer with this ticket comes next. It has the recent epochs, once one is dated. */
  private static final Ticket OF_EPOCHS = new Ticket(0, 0, 3);

  /** The next may have all of them. Level 9 would take such a list for one that lacks none. */
  private static final Ticket OF_ALL_EPOCHS = new Ticket(0, 0, 4);

  /** A failure with this one says that timing chose the chain of the message after it. */
  private static final Ticket OF_TIMING = new Ticket(0, 0, 5);

  /** The notices that start each of a sender's batches. */
  static byte[] preamble(Epochs epochs) {
    ByteWriter out = new ByteWriter();
    write(new Notice.Failure(OF_RESTART, Long.toString(epochs.current().op()), false), out);
    if (epochs.current().isDated()) {
      write(answerWith(OF_EPOCHS, epochs.recent()), out);
      if (!epochs.equals(epochs.recent())) {
        write(answerWith(OF_ALL_EPOCHS, epochs), out);
      }
    }
    return out.toArray();
  }

  private static Notice answerWith(Ticket ticket, Epochs epochs) {
    return new Notice.Answer(ticket, ServiceAnswer.ofStatus(200, epochs.encode(), false));
  }

  /** {@code notices} are what {@link #write} has made. */
  static byte[] encode(long op, long hybrid, byte[] preamble, ByteWriter notices) {
    ByteWriter out = new ByteWriter(preamble.length + notices.size() + 24).varint(op).int64(hybrid);
    return out.raw(preamble, 0, preamble.length).raw(notices.array(), 0, notices.size()).toArray();
  }

  static NoticeBatch decode(byte[] batch) {
    ByteReader in = new ByteReader(batch);
    long op = in.varint();
    long hybrid = in.int64();
    Epochs epochs = Epochs.NONE;
    List<Notice> notices = new ArrayList<>(4);
    while (in.hasMore()) {
      switch (read(in, "", false, false)) {
        case Notice.Failure it when it.ticket().equals(OF_RESTART) ->
            epochs = new Epochs(0, List.of(new Epochs.Epoch(Long.parseLong(it.why()), 0)));
        case Notice.Answer it
            when it.ticket().equals(OF_EPOCHS) || it.ticket().equals(OF_ALL_EPOCHS) ->
            epochs = Epochs.decode(it.answer().body());
        case Notice notice -> notices.add(notice);
      }
    }
    return new NoticeBatch(op, hybrid, epochs, notices);
  }

  static void write(Notice notice, ByteWriter out) {
    if (notice instanceof Notice.Message message && message.jarReadsReply()) {
      write(new Notice.Failure(OF_JAR, "", false), out);
    }
    if (notice instanceof Notice.Message message && !message.trace().isEmpty()) {
      write(new Notice.Failure(OF_TRACE, message.trace(), false), out);
    }
    if (notice instanceof Notice.Message message && message.byTiming()) {
      write(new Notice.Failure(OF_TIMING, "", false), out);
    }
    Ticket ticket = notice.ticket();
    out.varint(ticket.group()).varint(ticket.sequence()).int64(ticket.call());
    switch (notice) {
      case Notice.Message message -> {
        out.int8(0).bytes(message.target().prefix()).text(message.command()).bytes(message.input());
        out.int64(message.root()).bool(message.forked()).varint(message.hops());
        out.int8(message.handling().ordinal())
            .int8(message.restartLead())
            .bool(message.cancelled());
      }
      case Notice.Answer answer -> writeAnswer(answer.answer(), out.int8(1));
      case Notice.Failure failure -> out.int8(2).text(failure.why()).bool(failure.unknown());
      case Notice.Closed _ -> out.int8(3);
      case Notice.Reminder _ -> out.int8(4);
    }
  }

  /** A receipt's row has the same layout. */
  static ByteWriter writeAnswer(ServiceAnswer answer, ByteWriter out) {
    return out.varint(answer.status()).bytes(answer.body()).bool(answer.truncated());
  }

  static ServiceAnswer readAnswer(ByteReader in) {
    return ServiceAnswer.ofStatus(in.varint32(), in.bytes(), in.bool());
  }

  private static Notice read(ByteReader in, String trace, boolean jarReadsReply, boolean byTiming) {
    Ticket ticket = new Ticket(in.varint32(), in.varint(), in.int64());
    int tag = in.int8();
    return switch (tag) {
      case 0 ->
          new Notice.Message(
              ticket,
              AppKey.parse(in.bytes()),
              in.text(),
              in.bytes(),
              in.int64(),
              in.bool(),
              byTiming,
              in.varint32(),
              in.oneOf(HANDLINGS),
              in.int8(),
              in.bool(),
              trace,
              jarReadsReply);
      case 1 -> new Notice.Answer(ticket, readAnswer(in));
      case 2 -> {
        Notice.Failure failure = new Notice.Failure(ticket, in.text(), in.bool());
        if (ticket.equals(OF_JAR)) {
          yield read(in, trace, true, byTiming);
        } else if (ticket.equals(OF_TIMING)) {
          yield read(in, trace, jarReadsReply, true);
        }
        yield ticket.equals(OF_TRACE) ? read(in, failure.why(), jarReadsReply, byTiming) : failure;
      }
      case 3 -> new Notice.Closed(ticket);
      case 4 -> new Notice.Reminder(ticket);
      default -> throw new ByteReader.Malformed("unknown notice of a message: " + tag);
    };
  }
}
