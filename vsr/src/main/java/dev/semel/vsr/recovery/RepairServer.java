package dev.semel.vsr.recovery;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.Committed;
import dev.semel.vsr.message.Message.Entries;
import dev.semel.vsr.message.Message.FetchSnapshot;
import dev.semel.vsr.message.Message.GetCommitted;
import dev.semel.vsr.message.Message.GetEntries;
import dev.semel.vsr.message.Message.RecoveryResponse;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import java.util.List;

/**
 * Answers replicas that lag or have booted, whatever this replica's role. Answering changes no
 * state here.
 */
public final class RepairServer {
  /** The nonce of a {@link RecoveryResponse} that answers no request. */
  public static final long UNASKED = 0;

  private final ReplicaState state;
  private final ReplicaLog log;

  public RepairServer(ReplicaState state) {
    this.state = state;
    log = state.log;
  }

  public void sendRecoveryResponse(Member to, long nonce) {
    Members members = state.members();
    boolean settled = Members.epochOf(log.commitView()) == members.epoch();
    state.host.send(
        to, new RecoveryResponse(state.view(), nonce, members, settled, state.isCopy()));
  }

  public void onGetEntries(Member from, GetEntries request) {
    long op = log.commonOp(request.end());
    state.host.send(
        from,
        log.canServeAfter(op)
            ? new Entries(state.view(), batch(op, log.lastOp()))
            : fetchSnapshot());
  }

  public void onGetCommitted(Member from, GetCommitted request) {
    long op = request.op();
    if (op < log.commit()) {
      state.host.send(
          from,
          log.canServeAfter(op)
              ? new Committed(state.view(), batch(op, log.commit()))
              : fetchSnapshot());
    }
  }

  private List<Entry> batch(long afterOp, long limitOp) {
    return log.batch(afterOp, limitOp, state.settings.messageBytes());
  }

  private FetchSnapshot fetchSnapshot() {
    return new FetchSnapshot(state.view(), /* urgent= */ !state.hasViewCommitted());
  }
}
