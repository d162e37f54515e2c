package dev.semel.calls.explore;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallEvent.Evidence;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallState;
import dev.semel.calls.CallState.Doubt;
import dev.semel.calls.CallStep;
import dev.semel.calls.CallTerms;
import dev.semel.calls.CallTime;
import dev.semel.calls.Protection;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The thin shell around the rules: it translates facts into events, and logs each new state. */
record Primary(Rules rules, Scenario scenario) {
  static final ServiceAnswer SUCCESS = new ServiceAnswer(true, 200, new byte[0]);
  static final ServiceAnswer REFUSAL = new ServiceAnswer(false, 402, new byte[0]);
  static final List<String> ADDRESSES = List.of("https://one", "https://other");
  static final long EMITTED_MILLIS = 10_000;
  static final long DEADLINE_MILLIS = EMITTED_MILLIS + 700;

  /** A request arrives within this time, or never. */
  static final long TIMEOUT_MILLIS = 90;

  /**
   * The times that pass, from the call's emission. A key of the first is young at the second, and
   * within its margin at the third. It has lapsed by the fourth, which a request of the third can
   * still reach. The deadline is between the second and the third.
   */
  private static final long[] TICK_MILLIS = {0, 500, 910, 1_000};

  static final int TICKS = TICK_MILLIS.length;

  static long millisAt(int tick) {
    return EMITTED_MILLIS + TICK_MILLIS[tick];
  }

  boolean isFenced() {
    return scenario.kind() == Service.Kind.FENCED;
  }

  Protection protection(World world) {
    String address = ADDRESSES.get(world.address);
    return switch (scenario.kind()) {
      case FENCED -> Protection.FENCE;
      case KEYED -> Protection.key(address, Service.KEY_LIFETIME_MILLIS);
      case AT_MOST_ONCE -> Protection.none(address);
    };
  }

  private @Nullable CallTerms terms(Row row) {
    return switch (row.cancelled()) {
      case YES -> CallTerms.CANCELLED;
      case OVERRULED -> null;
      case NO, SHARED_KEY -> scenario.hasDeadline() ? new CallTerms(DEADLINE_MILLIS) : null;
    };
  }

  CallStep next(World world, CallTime time) {
    return rules.next(world.state, terms(world.row), protection(world), time);
  }

  CallEvent marking(World world, CallTime time) {
    Protection protection = protection(world);
    return new CallEvent.Marking(
        new EffectProgress.Marked(time.earliestMillis(), 0, "")
            .withKey(protection.address(), protection.keyLifetimeMillis()));
  }

  void apply(World world, CallEvent event) {
    world.state = rules.after(world.state, event);
    world.row = world.row.with(rules.progress(world.state));
  }

  /** {@code isPatient} is whether little time has passed since the first refusal. */
  CallEvent eventOf(Service.Reply reply, boolean isPatient) {
    long clockMillis = isPatient ? 1 : 1 + 4 * TIMEOUT_MILLIS;
    return switch (reply) {
      case SUCCESS -> new CallEvent.Verdict(SUCCESS);
      case DUPLICATE -> new CallEvent.Duplicate(SUCCESS);
      case DECLINE ->
          isFenced()
              ? new CallEvent.Verdict(REFUSAL)
              : new CallEvent.Refused(REFUSAL, Evidence.RUN, clockMillis, TIMEOUT_MILLIS);
      case REPLAYED_DECLINE ->
          new CallEvent.Refused(REFUSAL, Evidence.REPLAY, clockMillis, TIMEOUT_MILLIS);
      case BARE_REFUSAL ->
          new CallEvent.Refused(REFUSAL, Evidence.NONE, clockMillis, TIMEOUT_MILLIS);
      case BUSY -> Fact.NOTHING_DONE;
      case IN_PROGRESS -> Fact.NO_ANSWER;
      case CLOSED -> Fact.ID_CLOSED;
    };
  }

  /** What a fenced receiver says when it is asked. */
  CallEvent eventOf(Service receiver) {
    return switch (receiver.memory()) {
      case NONE, CLOSED -> Fact.NOT_TAKEN;
      case RUNNING -> Fact.IN_PROGRESS;
      case VERDICT -> eventOf(receiver.verdict(), true);
      case FOREIGN -> new CallEvent.Verdict(SUCCESS);
    };
  }

  /** Begins a view from the row. */
  void inherit(World world) {
    Row row = world.row;
    world.state =
        CallState.of(row.progress(), row.isRepeat(), isFenced() ? Doubt.UNANSWERED : Doubt.NONE);
    if (row.idInDoubt() == Row.Flag.SHARED_KEY) {
      apply(world, Fact.KEY_SHARED);
    }
    apply(world, Fact.INHERITED);
    if (row.restart() != null) {
      apply(world, row.restart());
    }
    if (row.restore() != null) {
      apply(world, row.restore());
    }
    doubtId(world);
    if (!isFenced()) { // Its row now says all that the restore means for it.
      Row.Flag kept = row.idInDoubt() == Row.Flag.SHARED_KEY ? row.idInDoubt() : Row.Flag.NO;
      world.row = world.row.withRestore(null, kept);
    }
  }

  /** Reads a call back that this view has spilled, and of which it has kept one bit. */
  void reload(World world) {
    Row row = world.row;
    boolean wasInDoubt = isFenced() && world.state.isInDoubt();
    world.state =
        CallState.of(row.progress(), row.isRepeat(), wasInDoubt ? Doubt.UNANSWERED : Doubt.NONE);
    if (row.restart() != null) {
      apply(world, row.restart());
    }
  }

  void repeat(World world) {
    world.row = world.row.repeat();
    apply(world, new CallEvent.Repeat());
    doubtId(world);
  }

  private void doubtId(World world) {
    if (world.row.idInDoubt() != Row.Flag.NO) {
      apply(world, new CallEvent.IdInDoubt(world.row.idInDoubt() == Row.Flag.OVERRULED));
    }
  }
}
