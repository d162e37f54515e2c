package dev.semel.host.disk;

import dev.semel.base.ByteWriter;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.storage.wal.SharedLog;
import dev.semel.vsr.log.Member;
import java.util.List;

/** The shared log, as one boot of one disk writes it. Thread-safe. */
public record NodeLog(Identity identity, SharedLog shared) {
  /** This node and its disk. */
  public Member self() {
    return new Member(identity.node(), identity.disk());
  }

  /** Writes records as one chunk, which a crash keeps whole or not at all. Returns its end. */
  public long append(List<? extends LogRecord> records) {
    ByteWriter chunk = new ByteWriter();
    records.forEach(record -> record.writeTo(chunk));
    return shared.append(chunk.array(), chunk.size());
  }

  /**
   * Whether this disk holds all that it had written when it sent {@code sent}. A machine that is
   * put back with its memory goes on in the same boot, from an earlier offset.
   */
  public boolean covers(DurablePosition sent) {
    return sent.boot() == identity.boot()
        ? sent.offset() <= shared.durable()
        : identity.covers(sent);
  }

  public DurablePosition position() {
    return new DurablePosition(identity.disk(), identity.boot(), shared.durable());
  }
}
