package dev.semel.simulator.service;

import dev.semel.engine.port.Destination;
import dev.semel.simulator.history.Provider;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The edits to the destinations' settings. A node reads them only when it starts. */
public final class Configuration {
  /** A slip that leaves a node without the name under which effects are open. */
  public enum Slip {
    MISSING,
    RENAMED
  }

  private final Map<Provider, Integer> moves = new EnumMap<>(Provider.class);
  private final Map<Provider, Slip> slips = new EnumMap<>(Provider.class);

  /** Gives a third party a new address, which knows none of the old one's keys. */
  public void move(Provider provider) {
    moves.merge(provider, 1, Integer::sum);
  }

  public void make(Provider provider, Slip slip) {
    slips.put(provider, slip);
  }

  public void mend(Provider provider) {
    slips.remove(provider);
  }

  public boolean hasSlip() {
    return !slips.isEmpty();
  }

  List<Destination> apply(List<Destination> destinations) {
    return destinations.stream().flatMap(this::edit).toList();
  }

  private Stream<Destination> edit(Destination usual) {
    Provider provider = Provider.named(usual.name());
    Slip slip = slips.get(provider);
    if (slip == Slip.MISSING) {
      return Stream.empty();
    }
    return Stream.of(
        new Destination(
            slip == Slip.RENAMED ? provider.mistakenName() : usual.name(),
            usual.kind(),
            usual.keyLifetime(),
            usual.concurrency(),
            usual.callsPerSecond(),
            usual.backlogQuota(),
            usual.timeout(),
            List.of(usual.name() + "-" + moves.getOrDefault(provider, 0)),
            usual.replies()));
  }
}
