package dev.semel.testkit;

import dev.semel.api.ReservedNames;
import dev.semel.app.Decision;
import dev.semel.app.Handlers;
import dev.semel.app.Inherited;
import dev.semel.app.RunOrigin;
import dev.semel.app.RunOwner;
import dev.semel.app.WriteSet;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One run of a handler over the sandbox's records. */
final class Run implements RunOwner<Store.Name> {
  final Decision<Store.Name> decision = new Decision<>();
  final WriteSet<Store.Name> transaction;

  /** Those of its chain. */
  int hops;

  /** Empty unless a timer has caused it. */
  String timersCommand = "";

  private final List<Store.Name> metNames = new ArrayList<>();
  private final AppKey appKey;
  private final Store store;
  private final Handlers handlers;
  private final Set<String> destinations;

  Run(
      Store store,
      Handlers handlers,
      Set<String> destinations,
      AppKey appKey,
      byte[] input,
      @Nullable List<String> allowedDestinations) {
    transaction = new WriteSet<>(this, decision, appKey, input, allowedDestinations);
    this.appKey = appKey;
    this.store = store;
    this.handlers = handlers;
    this.destinations = destinations;
    Thread own = Thread.currentThread();
    transaction.confine(() -> own.equals(Thread.currentThread()));
  }

  @Override
  public RunOrigin origin() {
    return new RunOrigin(0, 0, 0, 0, Inherited.NOTHING.withHops(hops), "~" + UUID.randomUUID());
  }

  @Override
  public Store.Name find(String name) {
    return new Store.Name(
        appKey.key(), name.equals(ReservedNames.NEW_LINE) ? store.nextLine() : name);
  }

  @Override
  public boolean read(Store.Name name, ByteWriter out) {
    byte[] value = store.get(name);
    if (value != null) {
      out.raw(value, 0, value.length);
    }
    return value != null;
  }

  @Override
  public List<String> storedNames(String prefix, @Nullable String after, int limit) {
    return store.namesOf(appKey.key());
  }

  @Override
  public Store.Name findTimer(String name) {
    return find(name);
  }

  @Override
  public boolean hasCommand(String name) {
    return handlers.command(name) != null;
  }

  @Override
  public @Nullable Class<?> inputOf(String app, String command) {
    return app.equals(appKey.app()) ? handlers.inputOf(command) : null;
  }

  @Override
  public long wallMillis() {
    return store.now().toEpochMilli();
  }

  @Override
  public boolean hasDestination(String name) {
    return destinations.contains(name);
  }

  @Override
  public boolean isTaken(String onceName) {
    boolean isTaken = store.onceNames.isTaken(find(onceName), store.now());
    if (isTaken) {
      metNames.add(find(onceName));
    }
    return isTaken;
  }

  /** Call it if a node would try this run again, which then must not outlast these names. */
  void keepMetNames() {
    metNames.forEach(store.onceNames::keep);
  }
}
