package dev.semel.engine;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.SystemTable;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Claimed;
import dev.semel.primary.request.GroupReply.Claimed.Standing;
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

  /** A key's row: the call that it stands for, and whether several effects make that call. */
  private record Owner(long call, String first, boolean shared) {
    static Owner decode(byte[] value) {
      ByteReader in = new ByteReader(value);
      return new Owner(in.int64(), in.text(), in.bool());
    }

    byte[] encode() {
      return new ByteWriter().int64(call).text(first).bool(shared).toArray();
    }
  }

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
    Owner owner =
        stored == null ? new Owner(claim.call(), claim.effect(), false) : Owner.decode(stored);
    boolean shared = owner.shared || !owner.first.equals(claim.effect());
    // A sole owner's call changes when its destination gets another address.
    boolean sameCall = owner.call == claim.call();
    if (shared && !sameCall) {
      log.await(Waiter.ofRead(new Claimed(Standing.TAKEN, owner.first), then));
      return;
    }
    GroupReply reply = new Claimed(shared ? Standing.SHARED : Standing.SOLE, owner.first);
    long bucket = clock.bucketFor(Duration.ofSeconds(claim.seconds()));
    if (stored != null && sameCall && shared == owner.shared && bucket <= row.bucket()) {
      log.await(Waiter.ofRead(reply, then));
    } else if (log.hasRoom()) {
      pending.write(row, new Owner(claim.call(), owner.first, shared).encode(), bucket);
      log.await(Waiter.ofWrite(reply, then));
      log.sealIfFull();
    } else {
      then.accept(NO_ROOM);
    }
  }
}
