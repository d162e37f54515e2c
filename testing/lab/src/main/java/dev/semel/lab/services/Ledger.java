package dev.semel.lab.services;

import dev.semel.lab.record.LedgerRecord;
import dev.semel.lab.record.RecordFile;
import dev.semel.receiver.file.Participant;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writing a line here is a simulated service's action. The ledger commits with the receiver's
 * journal, so after a crash a call is in both or in neither. Whoever decides a call holds this
 * object's lock until the call's lines are added.
 */
final class Ledger implements Participant {
  private final RecordFile file;
  private final long[] counts = new long[LedgerRecord.Answer.values().length];
  private ByteBuffer filling = ByteBuffer.allocate(1 << 16);
  private ByteBuffer writing = ByteBuffer.allocate(1 << 16);

  Ledger(RecordFile file) {
    this.file = file;
  }

  synchronized void add(LedgerRecord line) {
    if (filling.remaining() < LedgerRecord.BYTES) {
      filling = ByteBuffer.allocate(2 * filling.capacity()).put(filling.flip());
    }
    line.writeTo(filling);
    counts[line.answer().ordinal()]++;
  }

  /** How many such lines this process has added. */
  synchronized long count(LedgerRecord.Answer answer) {
    return counts[answer.ordinal()];
  }

  @Override
  public long prepare(Runnable cut) throws IOException {
    synchronized (this) {
      cut.run();
      ByteBuffer empty = writing.clear();
      writing = filling;
      filling = empty;
    }
    long length = file.write(writing.flip());
    if (length > file.published()) {
      file.sync();
    }
    return length;
  }

  @Override
  public void committed(long length) {
    file.publish(length);
  }
}
