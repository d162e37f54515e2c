package dev.semel.server.apps;

import dev.semel.api.Effect;
import dev.semel.api.Records;
import dev.semel.api.Transaction;
import dev.semel.engine.json.ValueJson;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop's records, lent to a helper thread while the loop waits. Once the loan is closed,
 * an abandoned run can no longer touch them. Values are bound outside the lock, since that runs the
 * application's code, and the loop needs the lock to close the loan.
 */
final class Loan implements Transaction, AutoCloseable {
  private @Nullable Records records;

  Loan(Records records) {
    this.records = records;
  }

  @Override
  public synchronized String key() {
    return lent().key();
  }

  @Override
  public <T> Optional<T> get(String name, Class<T> type) {
    return stored(name).map(bytes -> ValueJson.read(bytes, type));
  }

  @Override
  public void put(String name, Object value) {
    byte[] bytes = ValueJson.writeRecord(value);
    change(tx -> tx.put(name, bytes));
  }

  @Override
  public void put(String name, Object value, Duration lifetime) {
    byte[] bytes = ValueJson.writeRecord(value);
    change(tx -> tx.put(name, bytes, lifetime));
  }

  @Override
  public void delete(String name) {
    change(tx -> tx.delete(name));
  }

  @Override
  public void emit(Effect effect) {
    byte[] body = toJson(effect.body());
    Effect bound =
        new Effect(effect.destination(), effect.path(), body, effect.handler(), effect.context());
    change(tx -> tx.emit(bound));
  }

  @Override
  public synchronized byte[] rawInput() {
    return ((Transaction) lent()).rawInput();
  }

  @Override
  public byte[] toJson(Object value) {
    return ValueJson.write(value);
  }

  @Override
  public synchronized void close() {
    records = null;
  }

  private synchronized Optional<byte[]> stored(String name) {
    return lent().get(name, byte[].class);
  }

  private synchronized void change(Consumer<Transaction> change) {
    change.accept((Transaction) lent());
  }

  private Records lent() {
    if (records == null) {
      throw new IllegalStateException("these records belong to a handler's run that has ended");
    }
    return records;
  }
}
