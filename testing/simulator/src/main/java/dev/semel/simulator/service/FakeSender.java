package dev.semel.simulator.service;

import dev.semel.format.Range;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.Deadline;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.SpoolFile;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.FakeProcess;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sender of one of a node's loops. An effect waits for a connection and is written by the loop,
 * so a pause holds it and a crash drops it. Once written, a call outlives its node.
 */
final class FakeSender implements Sender {
  private static final long COPY_NANOS = 200 * World.MILLI;

  /** How long a call waits for leave to use its connection. */
  private static final long HELD_NANOS = 2 * World.SECOND;

  /** A connection to a third party. None outlasts a standstill of its machine, as P3 assumes. */
  private record Connection(long openedNanos, long stoodNanos) {}

  private final World world;
  private final Prng prng;
  private final History history;
  private final FakeServices services;
  private final int node;
  private final FakeProcess process;
  private final Executor loop;
  private final Map<Provider, Connection> connections = new EnumMap<>(Provider.class);

  FakeSender(
      World world,
      History history,
      FakeServices services,
      int node,
      FakeProcess process,
      Executor loop) {
    this.world = world;
    this.prng = world.prng();
    this.history = history;
    this.services = services;
    this.node = node;
    this.process = process;
    this.loop = loop;
  }

  @Override
  public void send(DestinationChannel channel, EffectCall effect, CallListener listener) {
    Consumer<Result.OfSend> then = result -> listener.accept(effect.sequence(), result);
    var call = services.number(channel, effect);
    history.record(new Event.Sent(call));
    Exchange<Result.OfSend> exchange = new Exchange<>(channel, Result.OfSend.class, then);
    Runnable write =
        () -> {
          if (effect.stop().stops(effect.sequence())) {
            exchange.end(0, CallStop.STOPPED);
            return;
          }
          history.record(new Event.Begun(call));
          switch (effect) {
            case EffectCall.Fenced sent -> writeToReceiver(channel, call, sent, exchange);
            case EffectCall.ThirdParty sent -> writeToThirdParty(channel, call, sent, exchange);
          }
        };
    Runnable start =
        effect instanceof EffectCall.ThirdParty sent
            ? new Held(call.provider(), sent.deadline(), exchange, write)::start
            : write;
    long queuedNanos =
        exchange.suffers(CallFault.SLOW_CONNECTION) ? prng.millis(50, 400) : prng.millis(0.01, 2);
    world.after(queuedNanos, () -> loop.execute(start));
    if (call.provider() == Provider.CARDS) {
      services.onKeyedCallQueued(node);
    }
  }

  /** A proxy keeps a copy of a call that has taken nothing, and delivers that later. */
  private void writeToReceiver(
      DestinationChannel channel,
      ObservedCall call,
      EffectCall.Fenced sent,
      Exchange<Result.OfSend> exchange) {
    exchange.write(
        receiver -> {
          history.record(new Event.Arrived(call));
          receiver.onEffect(
              channel,
              call,
              sent,
              result -> {
                exchange.reply(result);
                if (result instanceof Result.LeaseExpired
                    || (result instanceof Result.Reserved && call.number() % 16 == 0)) {
                  world.after(
                      COPY_NANOS,
                      () ->
                          services
                              .receiver(call.provider())
                              .onEffect(channel, call, sent, _ -> {}));
                }
              });
        });
  }

  private void writeToThirdParty(
      DestinationChannel channel,
      ObservedCall call,
      EffectCall.ThirdParty sent,
      Exchange<Result.OfSend> exchange) {
    if (sent.deadline().hasPassed()) {
      world.reached(Rare.DEADLINE_PASSED);
      exchange.fail(0, "its deadline passed before it was written", /* maybeTaken= */ false);
      return;
    }
    // A keyed call that is held up for longer than its key lives is beyond the promise.
    Runnable pause = call.provider() == Provider.SMS ? services.takeBeforeWrite(node) : null;
    if (pause == null) {
      write(channel, call, sent, exchange);
    } else {
      pause.run();
      loop.execute(() -> write(channel, call, sent, exchange));
    }
  }

  private void write(
      DestinationChannel channel,
      ObservedCall call,
      EffectCall.ThirdParty sent,
      Exchange<Result.OfSend> exchange) {
    if (exchange.leaves()) {
      history.record(new Event.Written(call, channel.address() + " " + sent.idempotencyKey()));
      Runnable end = services.ledger().begin(call);
      Predicate<CallFault> suffers = exchange::suffers;
      Consumer<Result.Response> reply =
          response -> {
            end.run();
            exchange.reply(response);
          };
      ThirdParty service = services.thirdParty(call.provider());
      String key = channel.destination().account().getAsLong() + " " + sent.idempotencyKey();
      long travelNanos = exchange.travelNanos();
      if (exchange.suffers(CallFault.GATEWAY_GIVES_UP)) {
        world.reached(Rare.GATEWAY_GAVE_UP);
        exchange.reply(Responses.page(prng.oneOf(408, 499, 504)));
        travelNanos = Math.max(travelNanos, prng.millis(100, 250));
      }
      world.after(travelNanos, () -> service.onEffect(channel, call, key, suffers, reply));
    }
  }

  @Override
  public void fence(
      DestinationChannel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> then) {
    Exchange<Result.OfFence> exchange = new Exchange<>(channel, Result.OfFence.class, then);
    boolean lost = exchange.suffers(CallFault.LOST_FENCE);
    exchange.write(
        receiver -> {
          if (!lost) {
            receiver.onFence(channel, lease, exchange::reply);
          }
        });
  }

  @Override
  public void taken(
      DestinationChannel channel, long after, long upTo, int limit, Consumer<Result.OfTaken> then) {
    Exchange<Result.OfTaken> exchange = new Exchange<>(channel, Result.OfTaken.class, then);
    exchange.write(receiver -> receiver.onTaken(channel, after, upTo, limit, exchange::reply));
  }

  @Override
  public void closed(
      DestinationChannel channel,
      List<Range> ranges,
      long acceptedAbove,
      Consumer<Result.OfFence> then) {
    List<Range> sent = List.copyOf(ranges);
    history.record(new Event.ClosedReported(channel, sent));
    Exchange<Result.OfFence> exchange = new Exchange<>(channel, Result.OfFence.class, then);
    exchange.write(receiver -> receiver.onClosed(channel, sent, acceptedAbove, exchange::reply));
  }

  /** A third party's call, until it may use its connection. */
  private final class Held {
    private final Provider provider;
    private final Deadline deadline;
    private final Exchange<Result.OfSend> exchange;
    private final Runnable write;
    private @Nullable Connection connection;
    private boolean isOver;

    Held(Provider provider, Deadline deadline, Exchange<Result.OfSend> exchange, Runnable write) {
      this.provider = provider;
      this.deadline = deadline;
      this.exchange = exchange;
      this.write = write;
    }

    void start() {
      connection = prng.chance(0.1) ? null : connections.get(provider);
      ask();
      if (!isOver) {
        world.reached(Rare.CALL_AWAITED_A_ROUND);
        world.after(HELD_NANOS, () -> loop.execute(this::giveUp));
      }
    }

    private void ask() {
      if (isOver) {
        return;
      } else if (connection == null || connection.stoodNanos != process.stoodNanos()) {
        connection = new Connection(process.nanos(), process.stoodNanos());
        connections.put(provider, connection);
      }
      if (deadline.mayUse(connection.openedNanos, () -> loop.execute(this::ask))) {
        isOver = true;
        write.run();
      }
    }

    private void giveUp() {
      if (!isOver) {
        isOver = true;
        exchange.fail(0, "no round came for its connection", /* maybeTaken= */ false);
      }
    }
  }

  /** One call on its way. The caller hears the first of its reply and its timeout. */
  private final class Exchange<R extends Result> {
    private final Provider provider;
    private final long timeoutNanos;
    private final Class<R> type;
    private final Consumer<R> then;
    private boolean ended;

    Exchange(DestinationChannel channel, Class<R> type, Consumer<R> then) {
      this.provider = Provider.named(channel.destination().name());
      this.timeoutNanos = channel.destination().timeout().toNanos();
      this.type = type;
      this.then = then;
    }

    void write(Consumer<FencedService> arrive) {
      if (leaves()) {
        world.after(travelNanos(), () -> arrive.accept(services.receiver(provider)));
      }
    }

    /** Connects and starts the timeout. Returns whether the request will arrive. */
    boolean leaves() {
      if (suffers(CallFault.REFUSED_CONNECTION)) {
        fail(prng.millis(0.1, 5), "connection refused", /* maybeTaken= */ false);
        return false;
      }
      fail(timeoutNanos, "timeout", /* maybeTaken= */ true);
      return !suffers(CallFault.LOST_REQUEST);
    }

    /**
     * A call with an idempotency key takes under a tenth of the key's lifetime, which is the limit
     * of the promise.
     */
    long travelNanos() {
      double longestMillis =
          provider == Provider.CARDS ? FakeServices.KEY_LIFETIME.toMillis() / 11.0 : 3_000;
      if (type == Result.OfSend.class && suffers(CallFault.LATE_EFFECT)) {
        return prng.nextLong((long) (longestMillis * World.MILLI));
      }
      return suffers(CallFault.LATE_REQUEST)
          ? prng.millis(20, longestMillis)
          : prng.millis(0.1, 10);
    }

    void reply(R result) {
      if (!suffers(CallFault.LOST_REPLY)) {
        end(prng.millis(0.1, 30), result);
      }
    }

    void fail(long delayNanos, String why, boolean maybeTaken) {
      end(delayNanos, type.cast(new Result.Failed(why, maybeTaken, 0)));
    }

    boolean suffers(CallFault callFault) {
      return services.suffers(provider, node, callFault);
    }

    private void end(long delayNanos, R result) {
      world.after(
          delayNanos,
          () -> {
            if (!ended) {
              ended = true;
              world.trace(() -> "node " + node + " hears from " + provider + " " + result);
              loop.execute(() -> then.accept(result));
            }
          });
    }
  }

  @Override
  public SpoolFile newSpoolFile() {
    return new FakeSpoolFile(world);
  }
}
