package dev.semel.testkit;

import dev.semel.app.Handlers;
import dev.semel.app.WriteSet;
import dev.semel.format.AppKey;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One run of a handler over the sandbox's records. */
final class Run extends WriteSet<Store.Name> {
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
    super(appKey, input, allowedDestinations);
    this.store = store;
    this.handlers = handlers;
    this.destinations = destinations;
    Thread own = Thread.currentThread();
    confine(() -> own.equals(Thread.currentThread()));
  }

  @Override
  protected Store.Name find(String name) {
    return new Store.Name(key(), name);
  }

  @Override
  protected byte @Nullable [] read(Store.Name name) {
    byte[] value = store.get(name);
    return value == null ? null : value.clone();
  }

  @Override
  protected List<String> storedNames(String prefix, @Nullable String after, int limit) {
    return store.namesOf(key());
  }

  @Override
  protected Store.Name findTimer(String name) {
    return find(name);
  }

  @Override
  protected boolean hasCommand(String name) {
    return handlers.command(name) != null;
  }

  @Override
  protected @Nullable Class<?> inputOf(String app, String command) {
    return app.equals(appKey.app()) ? handlers.inputOf(command) : null;
  }

  @Override
  protected long wallMillis() {
    return store.now().toEpochMilli();
  }

  @Override
  protected boolean hasDestination(String name) {
    return destinations.contains(name);
  }

  @Override
  protected boolean isTaken(String onceName) {
    return store.onceNames.contains(find(onceName));
  }
}
