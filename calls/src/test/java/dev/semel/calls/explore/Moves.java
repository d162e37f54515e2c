package dev.semel.calls.explore;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallState;
import dev.semel.calls.CallStep;
import dev.semel.calls.CallTime;
import dev.semel.calls.explore.Scenario.Need;
import dev.semel.calls.explore.Service.Done;
import dev.semel.calls.explore.Service.Memory;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Everything that can happen next in one world, and the promises that each move must keep. */
final class Moves {
  private final Scenario scenario;
  private final Primary primary;
  private final World world;
  private final long nowMillis;
  private final CallTime exact;
  private final List<Move> all = new ArrayList<>();

  private Moves(Primary primary, World world) {
    this.scenario = primary.scenario();
    this.primary = primary;
    this.world = world;
    this.nowMillis = Primary.millisAt(world.tick);
    this.exact = new CallTime(nowMillis, nowMillis, 0);
  }

  /** Throws a {@link Violation} if the world has broken a promise. */
  static List<Move> of(Primary primary, World world) {
    Moves moves = new Moves(primary, world);
    moves.checkTruth();
    moves.addNetwork();
    if (world.isAnswered()) {
      moves.addClosing();
    } else {
      moves.addSteps();
      moves.addOperator();
      moves.addSurroundings();
      new ViewChanges(primary).keepingTheLog(world).forEach(moves::add);
    }
    moves.addTick();
    return moves.all;
  }

  private void add(Trouble trouble, Object name, Consumer<World> change) {
    add(new Move(trouble, name, change));
  }

  private void add(Move move) {
    if (scenario.allows(move.trouble())) {
      all.add(move);
    }
  }

  private void checkTruth() {
    Done done = world.service.done();
    if (world.row.progress() instanceof EffectProgress.Answered(ServiceAnswer answer)) {
      Violation.unless(!answer.isWithdrawn() || done == Done.NOTHING, Violation.TRUE_WITHDRAWAL);
      Violation.unless(answer.succeeded() == (done == Done.SUCCESS), Violation.TRUE_OUTCOME);
    }
    Violation.unless(world.state.mayHaveActed() || done != Done.SUCCESS, Violation.TRUE_REPORT);
  }

  private boolean haveTermsEnded() {
    return switch (world.row.cancelled()) {
      case YES -> true;
      case OVERRULED -> false;
      case NO, SHARED_KEY -> scenario.hasDeadline() && nowMillis > Primary.DEADLINE_MILLIS;
    };
  }

  /** The primary acts on any reading of the time that is true. */
  private void addSteps() {
    addStep(Trouble.NONE, exact);
    if (scenario.allows(Trouble.BAD_CLOCKS)) {
      addStep(Trouble.BAD_CLOCKS, new CallTime(Primary.EMITTED_MILLIS, nowMillis, 0));
      addStep(Trouble.BAD_CLOCKS, new CallTime(nowMillis, Long.MAX_VALUE, 0));
      addStep(Trouble.BAD_CLOCKS, CallTime.UNKNOWN);
    }
  }

  private void addStep(Trouble trouble, CallTime time) {
    CallStep step = primary.next(world, time);
    if (trouble != Trouble.NONE
        && step != CallStep.Action.MARK
        && step == primary.next(world, exact)) {
      return;
    }
    boolean isFenceUp = !primary.isFenced() || ((world.strays | world.sleepers) & 2) == 0;
    switch (step) {
      case CallStep.Park reason ->
          add(trouble, step, it -> primary.apply(it, new CallEvent.Parked(reason)));
      case CallStep.Action.MARK -> add(trouble, step, it -> mark(it, time));
      case CallStep.Action.SEND -> {
        if (isFenceUp) {
          add(trouble, step, this::send);
        }
      }
      case CallStep.Action.ASK -> {
        if (isFenceUp) {
          add(trouble, step, it -> primary.apply(it, primary.eventOf(it.service)));
        }
      }
      case CallStep.Action.UNMARK -> add(trouble, step, it -> primary.apply(it, Fact.NOTHING_DONE));
      case CallStep.Action.WITHDRAW -> {
        Violation.unless(haveTermsEnded(), Violation.TRUE_WITHDRAWAL);
        add(trouble, step, it -> primary.apply(it, Fact.WITHDRAWN));
      }
      case CallStep.Action.BELIEVE -> add(trouble, step, it -> primary.apply(it, Fact.BELIEVED));
      case CallStep.Wait.RELEASE ->
          Violation.unless(scenario.mayNeed() != Need.NOTHING, Violation.NO_OPERATOR);
      case CallStep.Wait.OPERATOR ->
          Violation.unless(scenario.mayNeed() == Need.A_DECISION, Violation.NO_OPERATOR);
      case CallStep.Action.HANDLE,
          CallStep.Wait.REPLY,
          CallStep.Wait.CLOCKS,
          CallStep.Wait.KEY_CLOCKS -> {}
    }
  }

  private void mark(World next, CallTime time) {
    primary.apply(next, primary.marking(next, time));
  }

  private void send(World next) {
    Violation.unless(!haveTermsEnded() || world.isExcused, Violation.NO_CALL_AFTER_END);
    next.hasCalled = primary.isFenced();
    next.attempt = new World.Attempt(next.address, null);
    primary.apply(next, Fact.SENT);
  }

  private void addNetwork() {
    World.Attempt attempt = world.attempt;
    if (attempt != null && attempt.reply() == null) {
      for (Service.Response way :
          world.service.take(scenario.kind(), attempt.address(), nowMillis)) {
        // No sender can tell another action's duplicate from that of an attempt in doubt.
        if (way.trouble() != Trouble.CLASH || !world.isExcused) {
          add(
              way.trouble(),
              way,
              next -> {
                next.service = way.next();
                next.attempt = new World.Attempt(attempt.address(), way.reply());
              });
        }
      }
      int stray = 1 << attempt.address();
      add(Trouble.LOSS, "the request is late", it -> endUnclear(it, Fact.NO_ANSWER, stray));
      add(Trouble.BUSY, "the request is not written", it -> end(it, Fact.NOTHING_DONE));
      addGateway(stray);
    } else if (attempt != null) {
      addReply(attempt.reply());
      add(Trouble.LOSS, "the reply is lost", it -> endUnclear(it, Fact.NO_ANSWER, 0));
      addGateway(0);
    }
    for (int bit = 0; bit < 2; bit++) {
      addStray(bit);
    }
    if (world.service.memory() == Memory.RUNNING) {
      world.service.finished().forEach(it -> add(Trouble.NONE, it, next -> next.service = it));
    }
  }

  private void addReply(Service.Reply reply) {
    boolean isUnclear = reply == Service.Reply.IN_PROGRESS || reply == Service.Reply.CLOSED;
    add(
        Trouble.NONE,
        reply,
        next -> {
          next.isExcused |= isUnclear;
          end(next, primary.eventOf(reply, true));
        });
    if (world.state.mark() != null && world.state.mark().firstRefusalMillis() != 0) {
      add(
          Trouble.NO_REPLAYS,
          "the reply comes much later",
          it -> end(it, primary.eventOf(reply, false)));
    }
  }

  private void addGateway(int stray) {
    if (!primary.isFenced()) {
      add(Trouble.GATEWAY, Fact.TURNED_AWAY, it -> endUnclear(it, Fact.TURNED_AWAY, 0));
      add(Trouble.GATEWAY, Fact.NO_VERDICT, it -> endUnclear(it, Fact.NO_VERDICT, stray));
    }
  }

  private void endUnclear(World next, Fact fact, int stray) {
    next.isExcused = true;
    next.strays |= stray;
    end(next, fact);
  }

  private void end(World next, CallEvent event) {
    next.attempt = null;
    primary.apply(next, event);
  }

  private void addStray(int bit) {
    int mask = 1 << bit;
    if ((world.strays & mask) != 0) {
      add(Trouble.NONE, "a late request is lost, or fenced", next -> next.strays &= ~mask);
      for (Service.Response way : world.service.take(scenario.kind(), bit, nowMillis)) {
        if (!way.next().equals(world.service)) {
          add(
              way.trouble(),
              List.of("a late request arrives", way.next()),
              next -> {
                next.service = way.next();
                next.strays &= ~mask;
              });
        }
      }
    }
    if ((world.sleepers & mask) != 0) {
      add(
          Trouble.NONE,
          "a former primary wakes, and writes its call",
          next -> {
            next.sleepers &= ~mask;
            next.strays |= mask;
          });
    }
  }

  /** The operator goes by the service's records as they are now, and never lies. */
  private void addOperator() {
    CallStep step = primary.next(world, exact);
    Done done = world.service.done();
    boolean mayRelease = !world.hasLostHistory || (done == Done.NOTHING && world.isQuiet());
    if (world.row.restart() != null && mayRelease) {
      add(
          step == CallStep.Wait.RELEASE ? Trouble.NONE : Trouble.OPERATOR,
          Fact.RELEASED,
          next -> {
            next.hasLostHistory = false;
            next.row = next.row.withRestart(null);
            primary.apply(next, Fact.RELEASED);
          });
    }
    var resolve = new CallEvent.Resolve(done == Done.SUCCESS ? Primary.SUCCESS : Primary.REFUSAL);
    if (primary.rules().allows(world.state, resolve, world.isQuiet())) {
      boolean isAsked =
          step == CallStep.Wait.OPERATOR || (step == CallStep.Wait.RELEASE && !mayRelease);
      add(isAsked ? Trouble.NONE : Trouble.OPERATOR, "resolve", it -> primary.apply(it, resolve));
    }
    if (done == Done.NOTHING
        && primary.rules().allows(world.state, new CallEvent.Repeat(), world.isQuiet())) {
      add(Trouble.OPERATOR, "repeat", primary::repeat);
    }
  }

  private void addSurroundings() {
    if (world.row.cancelled() == Row.Flag.NO) {
      add(Trouble.CANCELLATION, "cancel", next -> next.row = next.row.cancel());
    }
    if (world.address == 0 && !primary.isFenced()) {
      add(Trouble.MOVE, "the address changes", next -> next.address = 1);
    }
    if (world.state.phase() == CallState.Open.WAITING) {
      add(Trouble.SPILL, "the call is spilled and read back", primary::reload);
    }
  }

  private void addClosing() {
    if (primary.isFenced()) {
      add(
          Trouble.NONE,
          "the ID is closed",
          next -> next.service = next.service.with(Memory.CLOSED));
    }
  }

  /**
   * A request arrives within the timeout or never. A former primary may sleep for any time, except
   * that its pause does not outlast both a key and its connection.
   */
  private void addTick() {
    if (world.tick + 1 == Primary.TICKS) {
      return;
    }
    long thenMillis = Primary.millisAt(world.tick + 1);
    boolean isLong = thenMillis - nowMillis > Primary.TIMEOUT_MILLIS;
    boolean mayOutlastKey =
        scenario.kind() == Service.Kind.KEYED
            && thenMillis + Primary.TIMEOUT_MILLIS
                >= Primary.EMITTED_MILLIS + Service.KEY_LIFETIME_MILLIS;
    boolean isOnItsWay = world.straysOfView() != 0;
    if (!(isLong && isOnItsWay) && !(mayOutlastKey && world.sleepers != 0)) {
      add(Trouble.TIME_PASSES, "time passes", next -> next.tick++);
    }
  }
}
