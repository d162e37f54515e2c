package dev.semel.simulator.service;

import dev.semel.primary.port.AllowedShapes;
import dev.semel.primary.port.Destination;
import dev.semel.simulator.history.Provider;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The edits to the destinations' settings. A node reads them only when it starts. */
public final class Configuration {
  /** A mistake in the settings that leaves a node without the name under which effects are open. */
  public enum NameError {
    MISSING,
    RENAMED
  }

  private final Map<Provider, Integer> moves = new EnumMap<>(Provider.class);
  private long account = 1;
  private final Map<Provider, NameError> nameErrors = new EnumMap<>(Provider.class);

  /** Gives a third party a new address, which knows none of the old one's keys. */
  public void move(Provider provider) {
    moves.merge(provider, 1, Integer::sum);
  }

  /** Gives every node, as it runs, the credentials of an account that knows none of the keys. */
  public void changeAccount() {
    account++;
  }

  public void make(Provider provider, NameError nameError) {
    nameErrors.put(provider, nameError);
  }

  public void mend(Provider provider) {
    nameErrors.remove(provider);
  }

  public boolean hasNameError() {
    return !nameErrors.isEmpty();
  }

  List<Destination> apply(List<Destination> destinations) {
    return destinations.stream().flatMap(this::edit).toList();
  }

  private Stream<Destination> edit(Destination usual) {
    Provider provider = Provider.named(usual.name());
    NameError nameError = nameErrors.get(provider);
    if (nameError == NameError.MISSING) {
      return Stream.empty();
    }
    return Stream.of(
        new Destination(
            nameError == NameError.RENAMED ? provider.mistakenName() : usual.name(),
            usual.kind(),
            usual.keyLifetime(),
            usual.concurrency(),
            usual.callsPerSecond(),
            usual.backlogQuota(),
            usual.timeout(),
            List.of(usual.name() + "-" + moves.getOrDefault(provider, 0)),
            provider == Provider.CARDS ? () -> account : usual.account(),
            usual.replies(),
            new AllowedShapes(Set.of("PUT"), Set.of("if-match"))));
  }
}
