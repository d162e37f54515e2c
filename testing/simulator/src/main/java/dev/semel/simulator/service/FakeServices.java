package dev.semel.simulator.service;

import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.Sender;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.FakeProcess;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The outside services, and the faults on the routes from the nodes to them. */
public final class FakeServices {
  /** How long the service that takes idempotency keys remembers one. */
  public static final Duration KEY_LIFETIME = Duration.ofSeconds(3);

  public static final Duration TIMEOUT = Duration.ofMillis(500);

  private final World world;
  private final History history;
  private final Catalogues catalogues;
  private final ProviderLedger ledger;
  private final Configuration configuration = new Configuration();
  private final Map<Provider, FencedService> receivers = new EnumMap<>(Provider.class);
  private final Map<Provider, ThirdParty> thirdParties = new EnumMap<>(Provider.class);
  private final List<ServiceTrouble> troubles = new ArrayList<>();
  private final Map<Integer, Runnable> beforeWrite = new HashMap<>();
  private @Nullable IntConsumer whenKeyedCallWaits;
  private int calls;

  public FakeServices(World world, History history, Catalogues catalogues) {
    this.world = world;
    this.history = history;
    this.catalogues = catalogues;
    this.ledger = new ProviderLedger(history);
  }

  /** A provider's destination, with the default limits. */
  public static Destination declare(Provider provider) {
    Duration keyLifetime = provider == Provider.CARDS ? KEY_LIFETIME : Duration.ZERO;
    return Destination.of(provider.destination(), provider.kind(), keyLifetime)
        .withTimeout(TIMEOUT);
  }

  /** What a node that starts now makes of the run's destinations. */
  public List<Destination> configure(List<Destination> destinations) {
    return configuration.apply(destinations.stream().map(this::withReplyRules).toList());
  }

  public Configuration configuration() {
    return configuration;
  }

  public ProviderLedger ledger() {
    return ledger;
  }

  /** The sender of one of a node's loops. */
  public Sender sender(int node, FakeProcess process, Executor loop) {
    return new FakeSender(world, history, this, node, process, loop);
  }

  /** The destinations that refuse every connection from a node. */
  public Set<String> unreachableFrom(int node) {
    Set<String> names = new TreeSet<>();
    for (ServiceTrouble trouble : troubles) {
      if (trouble.callFault() == CallFault.REFUSED_CONNECTION
          && trouble.chance() == 1
          && trouble.affects(node)) {
        names.add(trouble.provider().destination());
      }
    }
    return names;
  }

  /** Whether a provider is a receiver that knows leases and the checks for a restore. */
  public boolean hasClock(Provider provider) {
    return provider.isFenced() && receiver(provider).hasClock();
  }

  /** Runs once, between the node's last look at the clocks and its next at-most-once call. */
  public void beforeNextWrite(int node, Runnable action) {
    beforeWrite.put(node, action);
  }

  public @Nullable Runnable takeBeforeWrite(int node) {
    return beforeWrite.remove(node);
  }

  /** Runs once with the node that next has a keyed call in its sender's queue. Null disarms it. */
  public void whenKeyedCallWaits(@Nullable IntConsumer action) {
    whenKeyedCallWaits = action;
  }

  void onKeyedCallQueued(int node) {
    IntConsumer action = whenKeyedCallWaits;
    if (action != null) {
      whenKeyedCallWaits = null;
      world.after(0, () -> action.accept(node));
    }
  }

  public void begin(ServiceTrouble trouble) {
    troubles.add(trouble);
  }

  public void end(ServiceTrouble trouble) {
    troubles.remove(trouble);
  }

  public void restart(Provider provider) {
    if (provider.isFenced()) {
      receiver(provider).restart();
    }
  }

  /** Takes a backup of a receiver, and returns what puts it back. */
  public Runnable backUp(Provider provider) {
    return receiver(provider).backUp();
  }

  /** See {@link FencedService#loseALateEffect}. */
  public Runnable loseALateEffect(Provider provider) {
    return receiver(provider).loseALateEffect();
  }

  FencedService receiver(Provider provider) {
    return receivers.computeIfAbsent(
        provider, _ -> new FencedService(world, history, ledger, provider));
  }

  ThirdParty thirdParty(Provider provider) {
    return thirdParties.computeIfAbsent(provider, _ -> new ThirdParty(world, history, ledger));
  }

  /** Gives an attempt the number by which the checkers know it. */
  ObservedCall number(DestinationChannel channel, dev.semel.primary.port.EffectCall effect) {
    return observe(++calls, channel, effect);
  }

  ObservedCall observe(
      int number, DestinationChannel channel, dev.semel.primary.port.EffectCall effect) {
    EmittedEffect intent = catalogues.intents().named(effect.body());
    if (!Objects.equals(effect.shape(), intent.shape())) {
      history.fail(
          new Violation(
              "P13 every attempt has its call's method and headers",
              intent + " has " + effect.shape()));
    }
    return new ObservedCall(
        number,
        Provider.named(channel.destination().name()),
        channel.effectId(effect.sequence()),
        channel.view(),
        intent.number());
  }

  boolean suffers(Provider provider, int node, CallFault callFault) {
    for (ServiceTrouble trouble : troubles) {
      if (trouble.provider() == provider
          && trouble.callFault() == callFault
          && trouble.affects(node)
          && world.prng().chance(trouble.chance())) {
        return true;
      }
    }
    return false;
  }

  private Destination withReplyRules(Destination destination) {
    Provider provider = Provider.named(destination.name());
    return provider.isFenced()
        ? destination
        : destination.withReplies(thirdParty(provider).dialect().rules());
  }
}
