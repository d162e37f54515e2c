package dev.semel.simulator.service;

import dev.semel.engine.port.Channel;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.ReceiverTime;
import dev.semel.engine.port.Result;
import dev.semel.engine.port.Sender;
import dev.semel.simulator.history.EffectCall;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Marks;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Dice;
import dev.semel.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The outside services, and the unreliable way from the nodes to them. */
public final class Services {
  /** How long the service that takes idempotency keys remembers one. */
  public static final Duration KEY_LIFETIME = Duration.ofSeconds(3);

  /** Stands for every node in a {@link Trouble}. */
  public static final int ANY_NODE = -1;

  private static final long TIMEOUT_NANOS = 500 * World.MILLI;

  /** What can go wrong between a node and a service. */
  public enum Mishap {
    REFUSED_CONNECTION,
    LOST_REQUEST,
    LOST_FENCE,
    LOST_REPLY,
    LATE_REQUEST,
    /** Only calls with effects are late, so leases are still renewed. */
    LATE_EFFECT
  }

  /** A mishap that befalls calls from a node to a provider with some chance. */
  public record Trouble(Provider provider, int node, Mishap mishap, double chance) {
    boolean affects(int caller) {
      return node == caller || node == ANY_NODE;
    }
  }

  private final World world;
  private final Dice dice;
  private final History history;
  private final Marks marks;
  private final Map<Provider, Service> services = new EnumMap<>(Provider.class);
  private final List<Trouble> troubles = new ArrayList<>();
  private int calls;

  public Services(World world, History history, Marks marks) {
    this.world = world;
    this.dice = world.dice();
    this.history = history;
    this.marks = marks;
  }

  /** A provider's destination, with the default limits. */
  public static Destination declare(Provider provider) {
    Duration keyLifetime = provider == Provider.CARDS ? KEY_LIFETIME : Duration.ZERO;
    return Destination.of(provider.destination(), provider.kind(), keyLifetime)
        .withTimeout(Duration.ofNanos(TIMEOUT_NANOS));
  }

  /** The sender of one of a node's loops. A call that it has made outlives the node. */
  public Sender sender(int node, Executor loop) {
    return new Line(node, loop);
  }

  /** The destinations that refuse every connection from a node. */
  public Set<String> unreachableFrom(int node) {
    Set<String> names = new TreeSet<>();
    for (Trouble trouble : troubles) {
      if (trouble.mishap() == Mishap.REFUSED_CONNECTION
          && trouble.chance() == 1
          && trouble.affects(node)) {
        names.add(trouble.provider().destination());
      }
    }
    return names;
  }

  /** Whether a provider is a receiver that knows leases. */
  public boolean hasClock(Provider provider) {
    return service(provider) instanceof FencedService fenced && fenced.hasClock();
  }

  public void begin(Trouble trouble) {
    troubles.add(trouble);
  }

  public void end(Trouble trouble) {
    troubles.remove(trouble);
  }

  public void restart(Provider provider) {
    if (service(provider) instanceof FencedService fenced) {
      fenced.restart();
    }
  }

  private Service service(Provider provider) {
    return services.computeIfAbsent(
        provider,
        _ ->
            provider.isFenced()
                ? new FencedService(world, history, provider)
                : new ThirdParty(world, history));
  }

  private static Provider providerOf(Channel channel) {
    return Provider.named(channel.destination().name());
  }

  private final class Line implements Sender {
    private final int node;
    private final Executor loop;

    Line(int node, Executor loop) {
      this.node = node;
      this.loop = loop;
    }

    @Override
    public void send(
        Channel channel, dev.semel.engine.port.EffectCall effect, Consumer<Result.OfSend> then) {
      long sequence = effect.sequence();
      byte[] body = effect.body();
      Provider provider = providerOf(channel);
      int intent = marks.intents().named(body).number();
      EffectCall call =
          new EffectCall(++calls, provider, channel.effectId(sequence), channel.view(), intent);
      history.record(new Event.Sent(call));
      call(
          provider,
          Result.OfSend.class,
          then,
          reply -> {
            history.record(new Event.Arrived(call));
            if (effect instanceof dev.semel.engine.port.EffectCall.Fenced fenced) {
              fenced(channel).onEffect(channel, call, fenced, reply);
            } else {
              ((ThirdParty) service(provider)).onEffect(channel, call, body, reply);
            }
          });
    }

    @Override
    public void fence(
        Channel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> then) {
      boolean lost = befalls(providerOf(channel), Mishap.LOST_FENCE);
      call(
          providerOf(channel),
          Result.OfFence.class,
          then,
          reply -> {
            if (!lost) {
              fenced(channel).onFence(channel, lease, reply);
            }
          });
    }

    @Override
    public void taken(
        Channel channel, long after, long upTo, int limit, Consumer<Result.OfTaken> then) {
      call(
          providerOf(channel),
          Result.OfTaken.class,
          then,
          reply -> fenced(channel).onTaken(channel, after, upTo, limit, reply));
    }

    @Override
    public void closed(
        Channel channel, List<Range> ranges, long acceptedAbove, Consumer<Result.OfFence> then) {
      List<Range> sent = List.copyOf(ranges);
      call(
          providerOf(channel),
          Result.OfFence.class,
          then,
          reply -> fenced(channel).onClosed(channel, sent, acceptedAbove, reply));
    }

    private FencedService fenced(Channel channel) {
      return (FencedService) service(providerOf(channel));
    }

    private <R extends Result> void call(
        Provider provider, Class<R> type, Consumer<R> then, Consumer<Consumer<R>> arrive) {
      Once<R> once = new Once<>(then);
      if (befalls(provider, Mishap.REFUSED_CONNECTION)) {
        Result refused = new Result.Failed("connection refused", /* maybeTaken= */ false, 0);
        once.after(dice.millis(0.1, 5), type.cast(refused));
        return;
      }
      once.after(TIMEOUT_NANOS, type.cast(new Result.Failed("timeout", /* maybeTaken= */ true, 0)));
      if (!befalls(provider, Mishap.LOST_REQUEST)) {
        Consumer<R> reply =
            result -> {
              if (!befalls(provider, Mishap.LOST_REPLY)) {
                once.after(dice.millis(0.1, 30), result);
              }
            };
        world.after(travelNanos(provider, type == Result.OfSend.class), () -> arrive.accept(reply));
      }
    }

    /** No sender can help a keyed request that travels for over a tenth of the key's lifetime. */
    private long travelNanos(Provider provider, boolean effect) {
      if (!befalls(provider, Mishap.LATE_REQUEST)
          && !(effect && befalls(provider, Mishap.LATE_EFFECT))) {
        return dice.millis(0.1, 10);
      }
      return dice.millis(20, provider == Provider.CARDS ? KEY_LIFETIME.toMillis() / 11.0 : 3_000);
    }

    private boolean befalls(Provider provider, Mishap mishap) {
      for (Trouble trouble : troubles) {
        if (trouble.provider() == provider
            && trouble.mishap() == mishap
            && trouble.affects(node)
            && dice.chance(trouble.chance())) {
          return true;
        }
      }
      return false;
    }

    /** Gives the caller the first of a call's reply and its timeout. */
    private final class Once<R> {
      private final Consumer<R> then;
      private boolean ended;

      Once(Consumer<R> then) {
        this.then = then;
      }

      void after(long delayNanos, R result) {
        world.after(
            delayNanos,
            () -> {
              if (!ended) {
                ended = true;
                world.trace(() -> "node " + node + " hears " + result);
                loop.execute(() -> then.accept(result));
              }
            });
      }
    }
  }
}
