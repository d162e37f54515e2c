package dev.semel.lab.record;

import java.nio.ByteBuffer;

/**
 * One line of a shopper's history: what it sent and what it got back. A customer belongs to one
 * shopper, and a shopper is one thread, so a history gives the real-time order of a key's requests.
 * Enums are stored by position: add only at the end.
 */
public sealed interface ClientRecord {
  int BYTES = 40;

  /** By {@link WallClock}. */
  long micros();

  /** The kinds of request. */
  enum Kind {
    PLACE,
    /** A place request again, with the same idempotency key. */
    RESUBMIT,
    CANCEL,
    READ_CUSTOMER,
    READ_ORDER,
    /** A read of an order after the load has ended. Its wait is not measured. */
    READ_BACK;

    private static final Kind[] ALL = values();
  }

  /** How a request ended, retries included. */
  enum Ending {
    ANSWERED,
    /** The application knows no such order, although its retention had not passed. */
    NOT_FOUND,
    /** The application knows no such order, and its retention had passed. */
    EXPIRED,
    /** An answer that a correct cluster never gives to this request. */
    NONSENSE,
    /** No answer, and the cluster said that no attempt was applied. */
    REFUSED,
    /** No answer; it may have been applied. */
    UNKNOWN;

    private static final Ending[] ALL = values();

    public boolean unanswered() {
      return this == REFUSED || this == UNKNOWN;
    }
  }

  /** An order's status as a read reports it. */
  enum Status {
    NONE,
    PLACED,
    CONFIRMED,
    SETTLED,
    DECLINED,
    SOLD_OUT,
    UNDELIVERABLE,
    CANCELLED;

    private static final Status[] ALL = values();

    public boolean isFinal() {
      return compareTo(SETTLED) >= 0;
    }
  }

  /** What the shopper knew about the order when it sent a request, as bits. */
  final class Facts {
    public static final int EMAIL = 1;
    public static final int SMS = 1 << 1;
    public static final int PUSH = 1 << 2;
    public static final int BAD_CARD = 1 << 3;
    public static final int WILL_RESUBMIT = 1 << 4;
    public static final int WILL_CANCEL = 1 << 5;
    public static final int CANCEL_ANSWERED = 1 << 6;

    /** The shopper gives up on reading the order back if this attempt does not do. */
    public static final int LAST_TRY = 1 << 7;

    private Facts() {}
  }

  /**
   * A request left.
   *
   * @param ticket pairs it with its {@link Ended}
   * @param customer its rank among all of the run's customers, from 0
   * @param customerHash {@link String#hashCode} of the customer's key
   * @param digest CRC-32C of the order as it was submitted
   */
  record Sent(
      long micros,
      int ticket,
      Kind kind,
      int facts,
      int customer,
      int customerHash,
      long order,
      int cents,
      int digest)
      implements ClientRecord {
    public boolean has(int fact) {
      return (facts & fact) != 0;
    }
  }

  /**
   * A request ended.
   *
   * @param scheduledMicros when it should have left, which is where its wait starts
   * @param version the customer's count of commands, as answered
   * @param digest CRC-32C of the order as it was read, or of the whole answer to a command
   */
  record Ended(
      long micros,
      int ticket,
      long scheduledMicros,
      Ending ending,
      int version,
      Status status,
      int digest)
      implements ClientRecord {}

  /** An answer named a higher view of a group than this shopper had seen. */
  record SawView(long micros, int group, long view) implements ClientRecord {}

  /** The shopper has done what a step of a restore asks. */
  record Reached(long micros, RestoreStep step) implements ClientRecord {}

  default void writeTo(ByteBuffer out) {
    int end = out.position() + BYTES;
    out.putLong(micros());
    switch (this) {
      case Sent r -> {
        out.put((byte) 0).putInt(r.ticket).put((byte) r.kind.ordinal()).put((byte) r.facts);
        out.putInt(r.customer).putInt(r.customerHash).putLong(r.order);
        out.putInt(r.cents).putInt(r.digest);
      }
      case Ended r -> {
        out.put((byte) 1).putInt(r.ticket).putLong(r.scheduledMicros);
        out.put((byte) r.ending.ordinal()).putInt(r.version);
        out.put((byte) r.status.ordinal()).putInt(r.digest);
      }
      case SawView r -> out.put((byte) 2).putInt(r.group).putLong(r.view);
      case Reached r -> out.put((byte) 3).put((byte) r.step.ordinal());
    }
    out.position(end);
  }

  /** Reads a record that was written by a clock {@code aheadMicros} ahead of the reader's. */
  static ClientRecord readFrom(ByteBuffer in, long aheadMicros) {
    int end = in.position() + BYTES;
    long micros = in.getLong() - aheadMicros;
    byte type = in.get();
    ClientRecord record =
        switch (type) {
          case 0 ->
              new Sent(
                  micros,
                  in.getInt(),
                  Kind.ALL[in.get()],
                  Byte.toUnsignedInt(in.get()),
                  in.getInt(),
                  in.getInt(),
                  in.getLong(),
                  in.getInt(),
                  in.getInt());
          case 1 ->
              new Ended(
                  micros,
                  in.getInt(),
                  in.getLong() - aheadMicros,
                  Ending.ALL[in.get()],
                  in.getInt(),
                  Status.ALL[in.get()],
                  in.getInt());
          case 2 -> new SawView(micros, in.getInt(), in.getLong());
          case 3 -> new Reached(micros, RestoreStep.values()[in.get()]);
          default -> throw new IllegalArgumentException("unknown type of client record: " + type);
        };
    in.position(end);
    return record;
  }
}
