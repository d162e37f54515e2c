package dev.semel.engine;

import dev.semel.base.ByteWriter;
import dev.semel.format.SystemTable;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest.ClaimKey;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.Waiter;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * This group's part of the cluster's chosen idempotency keys. A provider's keys are common to all
 * groups, so each key has one row, in the group that its hash picks.
 */
record KeyRegistry(DecisionLog log, ArchiveGate gate, GroupClock clock, PendingState pending) {
  private static final GroupReply NO_ROOM =
      new GroupReply.Failure(GroupReply.Problem.OVERLOADED, "the group is short of memory or disk");

  /** A restore must not forget a claim whose call has left, so the answer waits for the archive. */
  void serve(ClaimKey claim, Consumer<GroupReply> then) {
    decide(claim, gate.onceArchived(then));
  }

  private void decide(ClaimKey claim, Consumer<GroupReply> then) {
    ByteWriter key = SystemTable.CHOSEN_KEYS.key().int64(claim.key().getMostSignificantBits());
    RowRef row = pending.find(key.int64(claim.key().getLeastSignificantBits()).toArray());
    if (!row.isLoaded()) {
      pending.whenLoaded(row, List.of(row), () -> decide(claim, then), then);
      return;
    }
    byte[] stored = pending.read(row);
    KeyClaims before = stored == null ? KeyClaims.NONE : KeyClaims.decode(stored);
    KeyClaims after = before.after(claim);
    GroupReply reply = (after == null ? before : after).answer(claim);
    long bucket = clock.bucketFor(Duration.ofSeconds(claim.seconds()));
    bucket = stored == null ? bucket : Math.max(bucket, row.bucket());
    if (after == null || (after.equals(before) && bucket == row.bucket())) {
      log.await(Waiter.ofRead(reply, then));
    } else if (log.hasRoom()) {
      pending.write(row, after.encode(), bucket);
      log.await(Waiter.ofWrite(reply, then));
      log.sealIfFull();
    } else {
      then.accept(NO_ROOM);
    }
  }
}
