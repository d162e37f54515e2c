package dev.semel.simulator.service;

import dev.semel.format.Range;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall.Fenced;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.receiver.Answer;
import dev.semel.receiver.Call;
import dev.semel.receiver.ClockTime;
import dev.semel.receiver.EffectId;
import dev.semel.receiver.LeaseClock;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.Ranges;
import dev.semel.receiver.Receiver;
import dev.semel.receiver.Reservation;
import dev.semel.receiver.Source;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A service that embeds the shipped {@link Receiver}. */
final class FencedService {
  private static final Result.Failed TRY_AGAIN =
      new Result.Failed("503", /* maybeTaken= */ false, 0);

  private final World world;
  private final History history;
  private final ProviderLedger ledger;
  private final Provider provider;
  private final FakeJournal journal;
  private boolean hasClock;

  /** The service's own durable record of what it did under a reservation. */
  private final Map<EffectId, Outcome> outcomes = new HashMap<>();

  /** The calls that it has acted on, in order. */
  private final List<ObservedCall> acted = new ArrayList<>();

  private Receiver receiver;
  private int restarts;

  private boolean awaitsLateEffect;

  /**
   * Puts back the backup that was taken before a late effect; null if none waits to be put back.
   */
  private @Nullable Runnable restoreBeforeLateEffect;

  FencedService(World world, History history, ProviderLedger ledger, Provider provider) {
    this.ledger = ledger;
    this.world = world;
    this.history = history;
    this.provider = provider;
    this.journal = new FakeJournal(world);
    this.hasClock = world.prng().chance(0.8);
    this.receiver = open();
    if (!hasClock) {
      world.after(world.prng().millis(500, 10_000), () -> hasClock = true);
    }
  }

  /**
   * Whether it knows leases and the checks for a restore. One written for 1.0.0 does not, until it
   * is upgraded.
   */
  boolean hasClock() {
    return hasClock;
  }

  /**
   * Each start of the receiver has a clock with a new identity, any origin, and a rate within a
   * tenth of true.
   */
  private Receiver open() {
    double rate = world.prng().oneOf(0.9, 0.9, 1.0, 1.1);
    long originMillis = world.prng().scaled(1, 1L << 40);
    LeaseClock clock =
        new LeaseClock(
            "clock-" + restarts, () -> originMillis + (long) (rate * world.now() / World.MILLI));
    return Receiver.open(journal, "store-" + restarts, clock);
  }

  /** Crashes, and recovers from the journal. */
  void restart() {
    journal.crash();
    recover();
  }

  /** Copies its journal and its own records at one instant, and returns what puts them back. */
  Runnable backUp() {
    history.record(new Event.BackedUp(provider));
    Runnable restoreJournal = journal.backUp();
    Map<EffectId, Outcome> outcomesThen = Map.copyOf(outcomes);
    int actedThen = acted.size();
    return () -> {
      journal.crash();
      restoreJournal.run();
      outcomes.keySet().retainAll(outcomesThen.keySet());
      ledger.lose(provider, List.copyOf(acted.subList(actedThen, acted.size())));
      recover();
    };
  }

  /**
   * Turns some calls away, takes a backup just before the next effect that comes after a later one,
   * takes no effect after that, and is restored soon. Its highest sequence then shows no loss.
   * Returns what ends this.
   */
  Runnable loseALateEffect() {
    awaitsLateEffect = true;
    return this::endLateEffect;
  }

  private boolean isLate(DestinationChannel channel, ObservedCall call) {
    long sequence = call.id().sequence();
    return ledger.lookUp(call.intent()) == ProviderLedger.Finding.NOTHING
        && !isOpen(channel, sequence)
        && acted.stream()
            .anyMatch(
                other -> other.id().group() == channel.group() && other.id().sequence() > sequence);
  }

  private boolean isOpen(DestinationChannel channel, long sequence) {
    return Arrays.binarySearch(receiver.openSequences(source(channel)), sequence) >= 0;
  }

  private void endLateEffect() {
    awaitsLateEffect = false;
    if (restoreBeforeLateEffect != null) {
      world.reached(Rare.RECEIVER_LOST_A_LATE_EFFECT);
      restoreBeforeLateEffect.run();
      restoreBeforeLateEffect = null;
    }
  }

  private void recover() {
    restarts++;
    receiver = open();
    for (Reservation interrupted : receiver.takeInterrupted()) {
      world.reached(Rare.RESERVATION_INTERRUPTED);
      Outcome done = outcomes.get(interrupted.id());
      if (done == null) {
        interrupted.release();
      } else {
        interrupted.resolve(done);
      }
    }
  }

  void onEffect(
      DestinationChannel channel, ObservedCall call, Fenced sent, Consumer<Result.OfSend> reply) {
    if (restoreBeforeLateEffect != null || (awaitsLateEffect && world.prng().chance(0.3))) {
      reply.accept(TRY_AGAIN);
      return;
    }
    long sequence = call.id().sequence();
    if (awaitsLateEffect && isLate(channel, call)) {
      restoreBeforeLateEffect = backUp();
      world.after(world.prng().millis(200, 2_000), this::endLateEffect);
    }
    EffectId id = new EffectId(source(channel), sequence);
    long acknowledged = hasClock ? sent.acknowledged() : 0;
    Call effect =
        Call.Effect.of(
                id, channel.view(), channel.store(), sent.body(), lease(sent.lease()), acknowledged)
            .withReservations(hasClock ? sent.reservations() : Call.Effect.UNCOUNTED);
    Consumer<Answer> answer = replying(channel, effect, Result.OfSend.class, reply);
    if (provider == Provider.COURIER) {
      boolean wasOpen = isOpen(channel, sequence);
      receiver.reserve(effect, reservation -> act(call, reservation), answer);
      if (!wasOpen && isOpen(channel, sequence)) {
        history.record(new Event.Reserved(call));
      }
    } else if (receiver.transact(effect, this::decide, answer) instanceof Answer.Accepted taken) {
      journal.commitWith(() -> record(call, taken.outcome()));
    }
  }

  void onFence(
      DestinationChannel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> reply) {
    Call call = new Call.Fence(source(channel), channel.view(), lease(lease));
    control(channel, call, Result.OfFence.class, reply);
  }

  void onTaken(
      DestinationChannel channel,
      long after,
      long upTo,
      int limit,
      Consumer<Result.OfTaken> reply) {
    int page = Math.min(limit, world.prng().oneOf(1, 3, limit));
    Call call = new Call.Taken(source(channel), channel.view(), channel.store(), after, upTo, page);
    control(channel, call, Result.OfTaken.class, reply);
  }

  void onClosed(
      DestinationChannel channel,
      List<Range> ranges,
      long acceptedAbove,
      Consumer<Result.OfFence> reply) {
    long[] bounds =
        ranges.stream().flatMapToLong(r -> LongStream.of(r.first(), r.last())).toArray();
    Call call =
        new Call.Closed(
            source(channel),
            channel.view(),
            channel.store(),
            Ranges.of(bounds),
            null,
            hasClock ? acceptedAbove : Long.MAX_VALUE);
    control(channel, call, Result.OfFence.class, reply);
  }

  private <R> void control(
      DestinationChannel channel, Call call, Class<R> type, Consumer<R> reply) {
    receiver.transact(call, this::decide, replying(channel, call, type, reply));
  }

  private <R> Consumer<Answer> replying(
      DestinationChannel channel, Call call, Class<R> type, Consumer<R> reply) {
    long arrivedNanos = world.now();
    return answer -> reply.accept(type.cast(translate(channel, call, arrivedNanos, answer)));
  }

  /** The status is random, so an effect that ran twice may show it. */
  private Outcome decide() {
    return new Outcome(
        world.prng().chance(0.1) ? 402 : world.prng().between(200, 202), new byte[0]);
  }

  private void record(ObservedCall call, Outcome outcome) {
    acted.add(call);
    ledger.record(call, outcome.status(), answer(outcome).succeeded());
  }

  private static dev.semel.format.effect.ServiceAnswer answer(Outcome outcome) {
    return new dev.semel.format.effect.ServiceAnswer(
        outcome.status() < 300, outcome.status(), new byte[0]);
  }

  private void act(ObservedCall call, Reservation reservation) {
    if (world.prng().chance(0.03)) {
      unlessRestarted(reservation::release);
      return;
    }
    unlessRestarted(
        () -> {
          Outcome outcome = decide();
          outcomes.put(reservation.id(), outcome);
          record(call, outcome);
          // One that hangs until the restore leaves no outcome whose loss could raise the alarm.
          if (restoreBeforeLateEffect == null || world.prng().chance(0.3)) {
            unlessRestarted(() -> reservation.resolve(outcome));
          }
        });
  }

  private void unlessRestarted(Runnable task) {
    int restartsBefore = restarts;
    world.after(
        world.prng().millis(1, 400),
        () -> {
          if (restarts == restartsBefore) {
            task.run();
          }
        });
  }

  /** What the node's HTTP sender would make of the answer. */
  private Result translate(
      DestinationChannel channel, Call call, long arrivedNanos, Answer answer) {
    if (!(answer instanceof Answer.StaleView) && answer != Answer.Refusal.WRONG_STORE) {
      history.record(new Event.Admitted(provider, channel.group(), channel.view(), arrivedNanos));
    }
    return switch (answer) {
      case Answer.Accepted(Outcome outcome) -> new Result.Accepted(answer(outcome), false);
      case Answer.Duplicate(Outcome outcome) ->
          counted(Rare.DUPLICATE_CALL, new Result.Accepted(answer(outcome), true));
      case Answer.StaleView(long fence) ->
          counted(Rare.STALE_VIEW_REJECTED, new Result.StaleView(fence));
      case Answer.Position(String store, long highest, long reservations, ClockTime time) ->
          new Result.Fenced(store, highest, hasClock ? reservations : 0, reading(time));
      case Answer.Page(List<Answer.Page.Item> items, long through) ->
          new Result.Page(
              items.stream().map(FencedService::taken).toList(),
              through < ((Call.Taken) call).through());
      case Answer.Refusal.IN_PROGRESS ->
          counted(Rare.CALL_FOUND_IN_PROGRESS, new Result.InProgress());
      case Answer.Reserved(long reservations) -> new Result.Reserved(reservations);
      case Answer.Refusal.CLOSED -> new Result.Closed();
      case Answer.Refusal.RESTORED -> Result.Alarm.RESTORED;
      case Answer.Refusal.DIFFERENT_BODY, Answer.Refusal.WRONG_STORE ->
          new Result.Alarm(answer.toString());
      case Answer.Refusal.LEASE_EXPIRED -> counted(Rare.LEASE_EXPIRED, new Result.LeaseExpired());
      case Answer.Refusal.UNAVAILABLE -> TRY_AGAIN;
    };
  }

  private @Nullable ClockTime lease(@Nullable ReceiverTime time) {
    return hasClock && time != null ? new ClockTime(time.clock(), time.millis()) : null;
  }

  private @Nullable ReceiverTime reading(@Nullable ClockTime time) {
    return hasClock && time != null ? new ReceiverTime(time.clock(), time.millis()) : null;
  }

  private Result counted(Rare branch, Result result) {
    world.reached(branch);
    return result;
  }

  private static Result.Taken taken(Answer.Page.Item item) {
    Outcome outcome = item.outcome();
    return new Result.Taken(item.sequence(), outcome == null ? null : answer(outcome));
  }

  private static Source source(DestinationChannel channel) {
    return new Source(channel.cluster(), channel.group(), channel.number());
  }
}
