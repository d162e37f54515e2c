package dev.semel.receiver;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Writes and replays the journal's records. Replaying a record twice is harmless, so compaction can
 * simply append the current state again.
 */
final class JournalRecords {
  private static final byte IDENTITY = 1;
  private static final byte FENCE = 2;
  private static final byte TAKEN = 3;
  private static final byte RELEASED = 4;
  private static final byte CLOSED = 5;
  private static final byte HIGHEST = 6;
  private static final byte RESERVATIONS = 7;

  private static final int IN_PROGRESS = 0;
  private static final int MAX_NUMBER_BYTES = 10;
  private static final int MAX_HEAD_BYTES = 8 * MAX_NUMBER_BYTES;
  private static final int RANGES_A_RECORD = Outcome.MAX_BODY_BYTES / (2 * MAX_NUMBER_BYTES);

  private final Journal journal;
  private final byte[] bytes = new byte[MAX_HEAD_BYTES + Outcome.MAX_BODY_BYTES];
  private final ByteBuffer record = ByteBuffer.wrap(bytes);
  private int length;
  private boolean failed;

  JournalRecords(Journal journal) {
    this.journal = journal;
  }

  /** Says that a change is in memory only, so that a later answer could report it as durable. */
  void fail(Throwable cause) {
    failed = true;
    journal.fail(cause);
  }

  boolean hasFailed() {
    return failed;
  }

  void identity(String identity) {
    begin(IDENTITY);
    putBytes(identity.getBytes(StandardCharsets.US_ASCII));
    end();
  }

  void fence(Source source, long view) {
    begin(FENCE, source, view);
    end();
  }

  void highest(Source source, long sequence) {
    begin(HIGHEST, source, sequence);
    end();
  }

  void reservations(Source source, long count) {
    begin(RESERVATIONS, source, count);
    end();
  }

  /** Returns the size of the record. */
  int taken(Source source, long sequence, TakenEffect effect) {
    begin(TAKEN, source, sequence);
    record.putInt(length, effect.fingerprint());
    length += Integer.BYTES;
    Outcome outcome = effect.outcome();
    if (outcome == null) {
      putNumber(IN_PROGRESS);
    } else {
      putNumber(outcome.status());
      putBytes(outcome.body());
    }
    end();
    return length;
  }

  void released(EffectId id) {
    begin(RELEASED, id.source(), id.sequence());
    end();
  }

  void closed(Source source, Ranges ranges) {
    for (int from = 0; from < ranges.count(); from += RANGES_A_RECORD) {
      int count = Math.min(RANGES_A_RECORD, ranges.count() - from);
      begin(CLOSED, source, count);
      long previous = 0;
      for (int i = from; i < from + count; i++) {
        putNumber(ranges.first(i) - previous);
        putNumber(ranges.last(i) - ranges.first(i));
        previous = ranges.last(i);
      }
      end();
    }
  }

  /** Applies every record in the buffer to the state. */
  static void replay(ByteBuffer in, ReceiverState state) {
    while (in.hasRemaining()) {
      byte type = in.get();
      if (type == IDENTITY) {
        state.setIdentity(new String(bytes(in), StandardCharsets.US_ASCII));
        continue;
      }
      Source source = new Source(number(in), (int) number(in), (int) number(in));
      long number = number(in);
      switch (type) {
        case FENCE -> state.of(source).fence().raise(number);
        case HIGHEST -> state.of(source).raiseHighest(number);
        case RESERVATIONS -> state.of(source).raiseReservations(number);
        case TAKEN -> state.of(source).put(number, takenEffect(in));
        case RELEASED -> state.of(source).forget(number, number);
        case CLOSED -> state.of(source).close(ranges(in, (int) number));
        default -> throw new IllegalStateException("the journal has a record of type " + type);
      }
    }
  }

  private static TakenEffect takenEffect(ByteBuffer in) {
    int fingerprint = in.getInt();
    int status = (int) number(in);
    return new TakenEffect(
        fingerprint, status == IN_PROGRESS ? null : new Outcome(status, bytes(in)));
  }

  private static Ranges ranges(ByteBuffer in, int count) {
    long[] bounds = new long[2 * count];
    long previous = 0;
    for (int i = 0; i < bounds.length; i++) {
      previous += number(in);
      bounds[i] = previous;
    }
    return Ranges.of(bounds);
  }

  private void begin(byte type) {
    record.clear();
    bytes[0] = type;
    length = 1;
  }

  private void begin(byte type, Source source, long number) {
    begin(type);
    putNumber(source.cluster());
    putNumber(source.group());
    putNumber(source.destination());
    putNumber(number);
  }

  private void end() {
    try {
      journal.append(record.limit(length));
    } catch (RuntimeException | Error e) {
      fail(e);
      throw e;
    }
  }

  private void putBytes(byte[] content) {
    putNumber(content.length);
    System.arraycopy(content, 0, bytes, length, content.length);
    length += content.length;
  }

  private static byte[] bytes(ByteBuffer in) {
    byte[] bytes = new byte[(int) number(in)];
    in.get(bytes);
    return bytes;
  }

  /** Seven bits a byte, lowest first; the top bit says that more follow. */
  private void putNumber(long number) {
    long rest = number;
    for (; rest >= 0x80; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
  }

  private static long number(ByteBuffer in) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      number |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }
}
