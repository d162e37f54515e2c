package dev.semel.calls.explore;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallStep;
import dev.semel.calls.CallTime;
import dev.semel.calls.explore.Service.Memory;
import java.util.ArrayList;
import java.util.List;

/** The moves that end a primary's memory: fail-overs, restarts of every member, and restores. */
record ViewChanges(Primary primary) {
  /** What the disks or the archive had at some time. */
  record Snapshot(Row row, int tick, int address, boolean isExcused) {}

  /** What a history leaves outside the log when it is lost. */
  record Aftermath(
      Service service, int tick, int address, int strays, int sleepers, boolean isExcused) {
    boolean isQuiet() {
      return strays == 0 && sleepers == 0 && service.memory() != Memory.RUNNING;
    }
  }

  Snapshot snapshotOf(World world) {
    return new Snapshot(world.row, world.tick, world.address, isExcusedLater(world));
  }

  /** A fenced receiver is asked, so it may tell of an attempt that a snapshot lacks. */
  Aftermath aftermathOf(World world) {
    int strays = world.straysOfView();
    return new Aftermath(
        world.service,
        world.tick,
        world.address,
        primary.isFenced() && strays != 0 ? 2 : strays,
        world.sleepers,
        primary.isFenced() && isExcusedLater(world));
  }

  /** A fenced call that an operator has repeated is not taken for unsent again. */
  private boolean isExcusedLater(World world) {
    return world.isExcused
        || world.hasCalled
        || world.isAttempting()
        || (primary.isFenced() && world.row.isRepeat());
  }

  List<Move> keepingTheLog(World world) {
    if (world.isAttempting() && !primary.scenario().allows(Trouble.FAIL_OVER)) {
      return List.of();
    }
    Snapshot now = snapshotOf(world);
    Aftermath left = aftermathOf(world);
    return List.of(
        new Move(
            world.isAttempting() ? Trouble.FAIL_OVER : Trouble.HAND_OVER,
            "the primary changes",
            next -> {
              begin(next, world.row, left, now.isExcused());
              if (primary.scenario().allows(Trouble.FAIL_OVER) && sendsWithNoCommit(world)) {
                next.sleepers |= primary.isFenced() ? 2 : 1 << world.address;
                next.isExcused = true;
              }
            }),
        new Move(Trouble.POWER_CUT, "the power fails", next -> restart(next, now, left)));
  }

  /** Whether a primary that has been deposed, and does not know it, goes on to write a call. */
  private boolean sendsWithNoCommit(World world) {
    World old = world.copy();
    long nowMillis = Primary.millisAt(world.tick);
    CallTime time = new CallTime(nowMillis, nowMillis, 0);
    if (primary.next(old, time) == CallStep.Action.MARK) {
      primary.apply(old, primary.marking(old, time));
    }
    return primary.next(old, time) == CallStep.Action.SEND && old.row.equals(world.row);
  }

  List<Move> losingTheLog(Snapshot from, Aftermath left) {
    List<Move> moves = new ArrayList<>();
    moves.add(
        new Move(
            Trouble.PUT_BACK,
            List.of("every disk is put back to here, from", left),
            next -> {
              restart(next, from, left);
              next.hasLostHistory = true;
            }));
    moves.add(
        new Move(
            Trouble.RESTORE,
            List.of("the log is restored to here, from", left),
            next -> restore(next, from, left, from.row().idInDoubt())));
    if (left.isQuiet()) {
      boolean hasIds = primary.scenario().kind() != Service.Kind.AT_MOST_ONCE;
      for (Memory memory : hasIds ? List.of(Memory.NONE, Memory.FOREIGN) : List.of(Memory.NONE)) {
        boolean sharesKey = memory == Memory.FOREIGN && !primary.isFenced();
        moves.add(
            new Move(
                Trouble.RESTORE_UNDER_OTHER_IDS,
                List.of("the log is restored to here, from", left, "but under its ID is", memory),
                next -> {
                  restore(next, from, left, sharesKey ? Row.Flag.SHARED_KEY : Row.Flag.YES);
                  next.service = next.service.with(memory);
                }));
      }
    }
    return moves;
  }

  private void restart(World next, Snapshot from, Aftermath left) {
    var restart =
        new CallEvent.Restarted(
            Primary.millisAt(from.tick()), Primary.ADDRESSES.get(from.address()), false);
    Row row = from.row().restart() != null ? from.row() : from.row().withRestart(restart);
    begin(next, row, left, from.isExcused());
  }

  private void restore(World next, Snapshot from, Aftermath left, Row.Flag idInDoubt) {
    var restore =
        new CallEvent.Restored(Primary.EMITTED_MILLIS, Primary.ADDRESSES.get(from.address()), 0);
    begin(next, from.row().withRestore(restore, idInDoubt), left, true);
    next.hasLostHistory = true;
  }

  private void begin(World next, Row row, Aftermath left, boolean isExcused) {
    next.row = row;
    next.attempt = null;
    next.service = left.service();
    next.tick = left.tick();
    next.address = left.address();
    next.strays = left.strays();
    next.sleepers = left.sleepers();
    next.hasCalled = false;
    next.isExcused = isExcused || left.isExcused();
    primary.inherit(next);
  }
}
