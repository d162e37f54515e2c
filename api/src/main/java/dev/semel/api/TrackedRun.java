package dev.semel.api;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Passes a run's decisions on, and notes those that its history and its lists need. */
final class TrackedRun implements Transaction, State.Watcher {
  private final Transaction tx;
  private final StateLists lists;
  private final List<List<String>> did = new ArrayList<>();

  /** Null if this run leaves no line. */
  private @Nullable KeyHistory history;

  /** The last record of a listed state that this run has written or deleted. */
  private @Nullable String writtenState;

  TrackedRun(Transaction tx, @Nullable KeyHistory history, StateLists lists) {
    this.tx = tx;
    this.history = history != null && history.keys().test(tx.key()) ? history : null;
    this.lists = lists;
  }

  /** Call it once the handler has returned. */
  void end(String handler, @Nullable Outcome outcome) {
    if (writtenState != null) {
      lists.update(tx, writtenState);
    }
    if (history != null) {
      history.add(tx, handler, outcome, did);
    }
  }

  @Override
  public void onEntered(String flow, String state) {
    note("state", flow, state);
  }

  @Override
  public void put(String name, Object value) {
    writtenState = lists.watches(name) ? name : writtenState;
    tx.put(name, value);
  }

  @Override
  public void put(String name, Object value, Duration lifetime) {
    if (lists.watches(name)) {
      throw new IllegalArgumentException(
          "the record " + name + " holds a listed state, so it can have no lifetime");
    }
    tx.put(name, value, lifetime);
  }

  @Override
  public void delete(String name) {
    writtenState = lists.watches(name) ? name : writtenState;
    tx.delete(name);
  }

  @Override
  public void purge() {
    tx.purge();
    history = null;
  }

  @Override
  public void emit(Effect effect) {
    tx.emit(effect);
    if (!isOfSequence(effect)) {
      noteEmitted(effect);
    }
  }

  /** Such an effect is in the line of the run that has it checked, whichever run emits it. */
  private static boolean isOfSequence(Effect effect) {
    return effect.handler() != null && effect.handler().startsWith(ReservedNames.SEQUENCE);
  }

  @Override
  public void emitJoined(List<Effect> effects, boolean waitsForAll) {
    tx.emitJoined(effects, waitsForAll);
    effects.forEach(this::noteEmitted);
  }

  private void noteEmitted(Effect effect) {
    String target = effect.targetKey();
    if (target == null) {
      note("call", effect.destination(), effect.path());
    } else {
      note("send", effect.destination(), target, effect.path());
    }
  }

  @Override
  public void cancel(String name) {
    tx.cancel(name);
    note("cancel", name);
  }

  @Override
  public void schedule(String name, Instant due, String command, Object input) {
    tx.schedule(name, due, command, input);
    note("schedule", name, command, Long.toString(due.toEpochMilli()));
  }

  @Override
  public void unschedule(String name) {
    tx.unschedule(name);
    note("unschedule", name);
  }

  private void note(String... words) {
    if (history != null) {
      for (int i = 1; i < words.length; i++) {
        words[i] = KeyHistory.cut(words[i]);
      }
      did.add(List.of(words));
    }
  }

  @Override
  public String key() {
    return tx.key();
  }

  @Override
  public <T> Optional<T> get(String name, Class<T> type) {
    return tx.get(name, type);
  }

  @Override
  public <T> T bind(byte[] json, Json kind, Class<T> type) {
    return tx.bind(json, kind, type);
  }

  @Override
  public List<String> names(String prefix, @Nullable String after, int limit) {
    return tx.names(prefix, after, limit);
  }

  @Override
  public void keep(String name) {
    tx.keep(name);
  }

  @Override
  public boolean hasEmitted(String onceName) {
    return tx.hasEmitted(onceName);
  }

  @Override
  public void check(Effect effect) {
    tx.check(effect);
    if (isOfSequence(effect)) {
      noteEmitted(effect);
    }
  }

  @Override
  public byte[] bodyOf(Effect effect) {
    return tx.bodyOf(effect);
  }

  @Override
  public void afterPurge(Runnable step) {
    tx.afterPurge(step);
  }

  @Override
  public String newOrigin() {
    return tx.newOrigin();
  }

  @Override
  public void turnTo(int index) {
    tx.turnTo(index);
  }

  @Override
  public void actFor(String origin) {
    tx.actFor(origin);
  }

  @Override
  public Instant now() {
    return tx.now();
  }

  @Override
  public Instant roughNow() {
    return tx.roughNow();
  }

  @Override
  public Cause cause() {
    return tx.cause();
  }

  @Override
  public byte[] rawInput() {
    return tx.rawInput();
  }

  @Override
  public Optional<String> eventId() {
    return tx.eventId();
  }

  @Override
  public byte[] toJson(Object value) {
    return tx.toJson(value);
  }
}
