package dev.semel.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One key's records, and the changes that a handler decides on. They all commit, or none does.
 *
 * <p>A run may decide 1 MiB. That counts the values written, the effects, the reply, and the key
 * and name of each record used, but not values that are only read.
 */
public interface Transaction extends Records {
  /**
   * Writes a record that stays until it is deleted or replaced. The value is a {@code byte[]}, or
   * is made of Java records, sealed interfaces of those, enums, strings, numbers, times and
   * collections.
   *
   * @throws IllegalArgumentException naming the field that would not read back as it is
   */
  void put(String name, Object value);

  /**
   * Writes a record that stays for at least {@code lifetime} of the cluster's running time, and
   * beyond that while a chain of runs that has used its name waits for an outcome or a timer.
   *
   * <p>A key's records with the same lifetime expire in the order of their writes, except those
   * that a chain has kept. An effect that waits for its outcome delays expiry in its whole group,
   * by at most about an hour plus the time to copy the kept records. Records written during that
   * delay, or soon after, may stay longer by half its length, up to 20 minutes.
   */
  void put(String name, Object value, Duration lifetime);

  /**
   * Keeps a record from expiring while this chain of runs waits, as reading or writing it does. It
   * need not exist yet.
   *
   * <p>A chain remembers 1 KiB of names. Beyond that, its effects keep all of the key's records,
   * and a timer keeps those of the run that scheduled it. A timer's records stay until it is due
   * and up to half its delay longer, even if it is unscheduled. If it is late, they stay until it
   * fires.
   *
   * <p>A timer's command hands its records on to its own timers and outcome handlers. But a timer
   * whose command has already fired on the way keeps only what was used since then, so a timer that
   * repeats itself lets records expire.
   */
  default void keep(String name) {
    get(name, byte[].class);
  }

  /** Removes a record, if it exists. */
  void delete(String name);

  /**
   * Erases this key. Its records and timers go, with those that this run has written so far. A
   * repeat of an earlier command gets 410, and does not run. The calls of earlier runs are
   * {@linkplain #cancel cancelled}, and no outcome handler runs for them or for those runs'
   * messages. This run's own effects and reply stand, as does what it writes afterwards.
   *
   * <p>A group tracks each purge until it has looked through all of its open calls and messages.
   * While it tracks 10,000, a command that purges gets 429.
   */
  default void purge() {
    throw new UnsupportedOperationException("this class has no purge; test with Sandbox");
  }

  /** Has a call made after this transaction commits. Effects are unordered. */
  void emit(Effect effect);

  /**
   * For libraries such as {@link Join}: emits effects that all name one outcome handler, which gets
   * their outcomes {@linkplain Outcome#joined together}.
   *
   * @param waitsForAll if false, the handler also runs at the first failure, and for each outcome
   *     after that
   */
  default void emitJoined(List<Effect> effects, boolean waitsForAll) {
    throw new UnsupportedOperationException("this class has no emitJoined; test with Sandbox");
  }

  /**
   * Whether this key has emitted a call under this {@link Effect#once} name, so that emitting
   * another would fail the run. It does not say how that call has ended.
   */
  default boolean hasEmitted(String onceName) {
    throw new UnsupportedOperationException("this class has no hasEmitted; test with Sandbox");
  }

  /**
   * Asks that the effects which this key has emitted so far {@linkplain Effect#named under a name}
   * are not sent. One that has certainly not acted is {@linkplain Outcome#withdrawn withdrawn}. Any
   * other goes on to its service's answer, so its outcome handler must be ready to undo a success.
   * It does nothing if no such effect is open. A run may cancel 64 names. While 10,000 of a group's
   * cancellations wait for the disk, a command that cancels gets 429.
   */
  void cancel(String name);

  /**
   * Fails this run if the cluster could not send such an effect, and emits nothing. It lets a
   * command check an effect that it stores for an outcome handler to emit.
   */
  void check(Effect effect);

  /** For a library that stores an effect: its body or input, as {@link #emit} would write it. */
  default byte[] bodyOf(Effect effect) {
    return toJson(effect.body());
  }

  /**
   * For a library whose effects must outlast a {@link #purge} by the run that emits them: has the
   * next one, if this run makes any, end with this step. A purge first takes back the run's effects
   * of sequences, and its undos.
   */
  default void afterPurge(Runnable step) {}

  /**
   * For a library that stores an effect for a later run to emit, as {@link Sequence} does. Each
   * call gives another <i>origin</i>, to be stored with one effect. What follows its last slash is
   * unique, and begins that effect's {@link Effect#once} name, unless it has its own.
   */
  default String newOrigin() {
    throw new UnsupportedOperationException("this class has no newOrigin; test with Sandbox");
  }

  /**
   * For a library that hands a join's outcomes on singly: call it once before each, with its
   * {@linkplain Outcome#index index}. Which run has an outcome depends on timing, so the origins
   * and joins that follow are named by that outcome, and not by this run.
   */
  default void turnTo(int index) {
    throw new UnsupportedOperationException("this class has no turnTo; test with Sandbox");
  }

  /**
   * Says that the next effect of this run was stored with this {@linkplain #newOrigin origin}. If a
   * lost history may have stored or emitted it too, the calls that it leads to are held.
   */
  default void actFor(String origin) {
    throw new UnsupportedOperationException("this class has no actFor; test with Sandbox");
  }

  /**
   * Has one of this application's commands run on this key, once, and not before {@code due}. It
   * replaces the key's timer of this name, if there is one. The command's reply goes nowhere. A
   * time in the past counts as now, though one run's timers keep their order. A key's timers fire
   * in order of due time, and then of name. The command begins a new chain, for which {@code
   * ?wait=settled} does not wait.
   *
   * @param name from 1 to 256 characters. If a run schedules several timers of one command, put no
   *     random number in their names, since their calls' idempotency keys follow the order of the
   *     names.
   * @param due before the year 10000
   * @param input written as JSON now; a {@code byte[]} must hold JSON
   */
  void schedule(String name, Instant due, String command, Object input);

  /** As the other {@code schedule}, for a time this long after {@link #now}. */
  default void schedule(String name, Duration delay, String command, Object input) {
    schedule(name, now().plus(delay), command, input);
  }

  /** Removes the key's timer of this name, if it has not fired. It then never does. */
  void unschedule(String name);

  /**
   * The time by the clocks of most of the group's nodes, which timers go by too. It stays the same
   * throughout one run. One wrong clock moves it by 5 s at most.
   */
  Instant now();

  /**
   * {@link #now}, or the primary's own time while the group's clocks disagree, when {@code now}
   * would hold the run back. It is for notes, and not for decisions.
   */
  default Instant roughNow() {
    return now();
  }

  /** What has made this handler run. */
  default Cause cause() {
    throw new UnsupportedOperationException("this class has no cause; test with Sandbox");
  }

  /**
   * The command's body as it was submitted (UTF-8, less any byte-order mark), for keeping it
   * without writing it out again. Empty in an outcome handler. It is this run's own copy, and the
   * same array at each call.
   */
  byte[] rawInput();

  /**
   * If a webhook's event runs this command, the webhook's name, a colon and the event's ID. The
   * input is then bound without the fields that its class lacks, and a refusal is not remembered.
   */
  default Optional<String> eventId() {
    return Optional.empty();
  }

  /** Writes a value as JSON once, for use as the body of several effects. */
  byte[] toJson(Object value);
}
