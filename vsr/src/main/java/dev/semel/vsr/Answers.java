package dev.semel.vsr;

import dev.semel.vsr.Message.Committed;
import dev.semel.vsr.Message.Entries;
import dev.semel.vsr.Message.GetCommitted;
import dev.semel.vsr.Message.GetEntries;
import dev.semel.vsr.Message.Standing;
import dev.semel.vsr.Message.TakeSnapshot;
import java.util.List;

/** What a replica, in whatever role, tells those that lag. Answering changes nothing here. */
final class Answers {
  /** The nonce of a standing that answers no probe. */
  static final long UNASKED = 0;

  private final Seat seat;
  private final ReplicaLog log;

  Answers(Seat seat) {
    this.seat = seat;
    log = seat.log;
  }

  void sendStanding(Member to, long nonce) {
    Members members = seat.members();
    boolean settled = Members.epochOf(log.commitStamp()) == members.epoch();
    seat.host.send(to, new Standing(seat.view(), nonce, members, settled, seat.isCopy()));
  }

  void onGetEntries(Member from, GetEntries request) {
    long op = log.commonOp(request.end());
    seat.host.send(
        from,
        log.canServeAfter(op) ? new Entries(seat.view(), batch(op, log.lastOp())) : takeSnapshot());
  }

  void onGetCommitted(Member from, GetCommitted request) {
    long op = request.op();
    if (op < log.commit()) {
      seat.host.send(
          from,
          log.canServeAfter(op)
              ? new Committed(seat.view(), batch(op, log.commit()))
              : takeSnapshot());
    }
  }

  private List<Entry> batch(long afterOp, long limitOp) {
    return log.batch(afterOp, limitOp, seat.settings.messageBytes());
  }

  private TakeSnapshot takeSnapshot() {
    return new TakeSnapshot(seat.view(), /* urgent= */ !seat.hasViewCommitted());
  }
}
