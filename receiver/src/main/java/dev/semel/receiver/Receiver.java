package dev.semel.receiver;

import dev.semel.receiver.Answer.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fences and deduplicates calls in memory, and keeps what it decided in a {@link Journal}.
 *
 * <p>Thread-safe, and never blocks. Actions and replies run when the journal says that what they
 * rest on is durable, on the journal's thread, so they must not block either.
 */
public final class Receiver {
  private final Journal journal;
  private final JournalRecords records;
  private final ReceiverState state;
  private final String identity;
  private final LeaseClock clock;
  private final List<Reservation> interrupted = new ArrayList<>();
  private final Compaction compaction;

  /** Recovers from the journal. If that is empty, the store gets a new random identity. */
  public static Receiver open(Journal journal) {
    return open(journal, StoreIdentity.random());
  }

  /** Recovers from the journal. If that is empty, the store gets the given identity. */
  public static Receiver open(Journal journal, String identityIfEmpty) {
    return open(journal, identityIfEmpty, LeaseClock.system());
  }

  /** As {@link #open(Journal, String)}, but leases are timed by the given clock. */
  public static Receiver open(Journal journal, String identityIfEmpty, LeaseClock clock) {
    ReceiverState state = new ReceiverState();
    journal.replay(records -> JournalRecords.replay(records, state));
    return new Receiver(journal, state, StoreIdentity.check(identityIfEmpty), clock);
  }

  private Receiver(Journal journal, ReceiverState state, String identityIfEmpty, LeaseClock clock) {
    this.journal = journal;
    this.records = new JournalRecords(journal);
    this.state = state;
    this.clock = clock;
    String recovered = state.identity();
    if (recovered == null) {
      if (!state.sources().isEmpty()) {
        throw new IllegalStateException("the journal has lost its older part");
      }
      records.identity(identityIfEmpty);
    }
    this.identity = recovered == null ? identityIfEmpty : recovered;
    this.compaction = new Compaction(journal, records, state, identity, this::onCompactionSynced);
    state.sources().forEach(this::collectInterrupted);
  }

  public String identity() {
    return identity;
  }

  /**
   * The effects that were in progress when the last process ended. The service must find out from
   * its own records whether it acted on each, and resolve or release it. Each is handed out once.
   */
  public synchronized List<Reservation> takeInterrupted() {
    List<Reservation> all = List.copyOf(interrupted);
    interrupted.clear();
    return all;
  }

  /**
   * Answers a call, for a service that acts elsewhere. An effect's first call reserves its ID
   * durably. The action runs on the next, once the sender has committed the count of reservations,
   * so that a restore which loses the reservation cannot go unnoticed. If the action throws, nobody
   * knows what it did, so the effect stays in progress.
   */
  public synchronized void reserve(
      Call call, Consumer<Reservation> action, Consumer<Answer> reply) {
    Answer known = decideWithoutService(call);
    if (known != null) {
      answer(known, reply);
      return;
    }
    Call.Effect effect = (Call.Effect) call;
    SourceState source = state.of(effect.source());
    TakenEffect reserved = source.get(effect.id().sequence());
    if (reserved == null) {
      source.raiseReservations(source.reservations() + 1);
      records.reservations(effect.source(), source.reservations());
      reserved = store(effect.id(), effect.fingerprint(), null, source.reservations());
    }
    if (effect.reservations() != Call.Effect.UNCOUNTED
        && effect.reservations() < reserved.awaitedCount()) {
      answer(new Answer.Reserved(reserved.awaitedCount()), reply);
      return;
    }
    TakenEffect started = new TakenEffect(effect.fingerprint(), null);
    Reservation reservation = reservation(effect.id(), started, reply);
    source.put(effect.id().sequence(), started);
    journal.whenDurable(() -> action.accept(reservation));
  }

  /**
   * Answers a call, for a service whose own state commits with the journal. If the call takes an
   * effect's ID, the action runs at once. It must change nothing that would outlive the loss of the
   * journal's tail, and nothing at all if it throws.
   *
   * @return what the reply will be once it is durable; for the service's own records only
   */
  public synchronized Answer transact(Call call, Supplier<Outcome> action, Consumer<Answer> reply) {
    Answer answer = decide(call, action);
    answer(answer, reply);
    return answer;
  }

  /**
   * As {@link #transact(Call, Supplier, Consumer)}, for a service that waits for the journal once
   * for many calls. The answer must not leave until a task that the service gives to {@link
   * Journal#whenDurable} after this call has run. Only {@link Refusal#UNAVAILABLE} may leave at
   * once.
   */
  public synchronized Answer transact(Call.Effect call, Supplier<Outcome> action) {
    return decide(call, action);
  }

  /** The highest view seen from the source's group, durable or not. */
  public synchronized long fence(Source source) {
    return state.fence(source);
  }

  /** The source's sequences that are taken and not closed, ascending, durable or not. */
  public synchronized long[] openSequences(Source source) {
    LongStream.Builder open = LongStream.builder();
    state.of(source).forEach((sequence, effect) -> open.add(sequence));
    return open.build().toArray();
  }

  private Reservation reservation(EffectId id, TakenEffect reserved, Consumer<Answer> reply) {
    return new Reservation(id, outcome -> finish(id, reserved, outcome, reply));
  }

  /** Ends a reservation with an outcome, or without one gives its ID back. */
  @SuppressWarnings("ReferenceEquality") // A later reservation of the same ID would be equal.
  private synchronized void finish(
      EffectId id, TakenEffect reserved, @Nullable Outcome outcome, Consumer<Answer> reply) {
    SourceState source = state.of(id.source());
    if (source.get(id.sequence()) != reserved) {
      if (!source.closed().contains(id.sequence())) {
        throw new IllegalStateException("effect " + id + " was already resolved or released");
      }
      answer(Refusal.CLOSED, reply);
    } else if (outcome == null) {
      source.forget(id.sequence(), id.sequence());
      records.released(id);
      journal.whenDurable(() -> reply.accept(Refusal.UNAVAILABLE));
    } else {
      store(id, reserved.fingerprint(), outcome, 0);
      answer(new Answer.Accepted(outcome), reply);
    }
  }

  private Answer decide(Call call, Supplier<Outcome> action) {
    Answer known = decideWithoutService(call);
    if (known != null) {
      return known;
    }
    Call.Effect effect = (Call.Effect) call;
    int fingerprint = effect.fingerprint();
    Outcome outcome = action.get();
    store(effect.id(), fingerprint, outcome, 0);
    return new Answer.Accepted(outcome);
  }

  /** Null means that the call may take its effect. */
  private @Nullable Answer decideWithoutService(Call call) {
    if (records.hasFailed() || journal.isCongested()) {
      return Refusal.UNAVAILABLE;
    }
    compaction.advance();
    if (!call.isFor(identity)) {
      return Refusal.WRONG_STORE;
    }
    SourceState source = state.of(call.source());
    Fence fence = source.fence();
    if (call.view() < fence.view()) {
      return new Answer.StaleView(fence.view());
    }
    if (call.view() > fence.view()) {
      fence.raise(call.view());
      records.fence(call.source(), call.view());
    }
    long leaseEndMillis = extendLease(fence, call.lease());
    return call instanceof Call.Effect effect
        ? decideEffect(effect, source, leaseEndMillis)
        : decideControl(call, source);
  }

  /**
   * Returns the time until which the call may take an effect. No renewal covers a call whose lease
   * is on another clock: the store may have been restored since, and the renewal may be that of
   * another destination, which lost nothing.
   */
  private long extendLease(Fence fence, @Nullable ClockTime lease) {
    if (lease == null) {
      return Long.MAX_VALUE;
    }
    return lease.clock().equals(clock.identity()) ? fence.extendLease(lease.millis()) : 0;
  }

  private @Nullable Answer decideEffect(Call.Effect call, SourceState source, long leaseEndMillis) {
    if (call.acknowledged() > source.highest() || call.reservations() > source.reservations()) {
      return Refusal.RESTORED;
    }
    TakenEffect earlier = source.get(call.id().sequence());
    Answer repeated = earlier == null ? null : earlier.answerRepeat(call);
    if (repeated != null) {
      return repeated;
    }
    if (source.closed().contains(call.id().sequence())) {
      return Refusal.CLOSED;
    }
    return clock.millis().getAsLong() < leaseEndMillis ? null : Refusal.LEASE_EXPIRED;
  }

  private Answer decideControl(Call call, SourceState source) {
    if (call instanceof Call.Taken taken) {
      PageBuilder page = new PageBuilder(taken);
      // An effect that awaits its next call is left out, so that a new primary sends it.
      source.scan(
          taken.after(),
          taken.through(),
          (sequence, effect) -> effect.awaitsCall() || page.add(sequence, effect.outcome()));
      return page.build();
    }
    if (call instanceof Call.Closed closed) {
      if (!source.knowsAll(closed.accepted())) {
        return Refusal.RESTORED;
      }
      source.close(closed.ranges());
      records.closed(call.source(), closed.ranges());
    }
    return new Answer.Position(identity, source.highest(), source.reservations(), clock.now());
  }

  /** If memory runs out here, the service may have acted on an effect that nothing remembers. */
  private TakenEffect store(
      EffectId id, int fingerprint, @Nullable Outcome outcome, long awaitedCount) {
    try {
      TakenEffect effect = new TakenEffect(fingerprint, outcome, awaitedCount);
      state.of(id.source()).put(id.sequence(), effect);
      records.taken(id.source(), id.sequence(), effect);
      return effect;
    } catch (RuntimeException | Error e) {
      records.fail(e);
      throw e;
    }
  }

  /** An answer that changed nothing waits too: it may report what another call has just changed. */
  private void answer(Answer answer, Consumer<Answer> reply) {
    if (answer == Refusal.UNAVAILABLE) {
      reply.accept(answer); // It reports nothing, and must not queue behind a stalled disk.
    } else if (answer instanceof Answer.Position position) {
      // The clock is read again, or a slow sync would use up the lease that is made from it.
      journal.whenDurable(
          () ->
              reply.accept(
                  new Answer.Position(
                      identity, position.highest(), position.reservations(), clock.now())));
    } else {
      journal.whenDurable(() -> reply.accept(answer));
    }
  }

  private synchronized void onCompactionSynced() {
    compaction.onSynced();
  }

  private void collectInterrupted(Source source) {
    SourceState known = state.of(source);
    known.forEach(
        (sequence, effect) -> {
          if (effect.outcome() == null) {
            EffectId id = new EffectId(source, sequence);
            interrupted.add(reservation(id, effect, answer -> {}));
          }
        });
  }
}
