package dev.semel.peers.app;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.app.json.ValueJson;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One run of a handler. Writes go straight to the store, with no undo: Larkfield's handlers refuse
 * only before they write, and any other exception ends the process.
 */
final class PeerHandlerRun implements Transaction {
  final List<Effect> effects = new ArrayList<>();
  private final RecordStore store;
  private final String key;
  private final byte[] input;

  PeerHandlerRun(RecordStore store, String key, byte[] input) {
    this.store = store;
    this.key = key;
    this.input = input;
  }

  @Override
  public String key() {
    return key;
  }

  @Override
  public <T> Optional<T> get(String name, Class<T> type) {
    byte[] value = store.get(RecordStore.row(key, name));
    return value == null ? Optional.empty() : Optional.of(ValueJson.read(value, type));
  }

  @Override
  public void put(String name, Object value) {
    store.put(RecordStore.row(key, name), ValueJson.write(value));
  }

  @Override
  public void put(String name, Object value, Duration lifetime) {
    put(name, value);
  }

  @Override
  public void delete(String name) {
    throw new UnsupportedOperationException("Larkfield deletes nothing");
  }

  @Override
  public void emit(Effect effect) {
    effects.add(effect);
  }

  @Override
  public void check(Effect effect) {
    throw new UnsupportedOperationException("the benchmark stores no effect for later");
  }

  @Override
  public void schedule(String name, Instant due, String command, Object input) {
    throw new UnsupportedOperationException("Larkfield has no timers");
  }

  @Override
  public void cancel(String name) {
    throw new UnsupportedOperationException("the reference workload cancels no effects");
  }

  @Override
  public void unschedule(String name) {
    throw new UnsupportedOperationException("Larkfield has no timers");
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public byte[] rawInput() {
    return input;
  }

  @Override
  public byte[] toJson(Object value) {
    return ValueJson.write(value);
  }
}
