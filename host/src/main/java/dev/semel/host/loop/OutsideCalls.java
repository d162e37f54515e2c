package dev.semel.host.loop;

import dev.semel.engine.port.DestinationChannel;
import dev.semel.engine.port.EffectCall;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.ReceiverTime;
import dev.semel.engine.port.Result;
import dev.semel.engine.port.Sender;
import dev.semel.host.port.Loop;
import dev.semel.host.runtime.HostContext;
import dev.semel.host.status.GroupStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outside calls of one loop's groups. Results reach the engine as tasks of the host, never from
 * inside a socket's handler, so a failure there ends the host like any other.
 *
 * <p>A loop makes its own calls, unless it has far more than the other loops. Then it passes them
 * to those loops in batches. A hot group cannot be split over loops, but its calls, which are half
 * of its work, can.
 */
final class OutsideCalls implements Sender {
  private static final int BATCH = 128;
  private static final int TIMES_THE_OTHERS = 3;

  private final int index;
  private final CallingLoop own;
  private final List<CallingLoop> others = new ArrayList<>();
  private final AtomicIntegerArray recentCallsByLoop;
  private final int busyCalls;

  private int calls;
  private boolean lending;
  private List<Call> outgoing = new ArrayList<>();
  private int turn;

  OutsideCalls(HostContext context, int index) {
    this.index = index;
    recentCallsByLoop = context.recentCallsByLoop;
    busyCalls = (int) (context.settings.busyCallsPerSecond() * GroupStatus.PERIOD_NANOS / 1e9);
    List<Loop> loops = context.ports.loops();
    for (int i = 0; i < loops.size(); i++) {
      others.add(
          new CallingLoop(
              context.lifecycle.bindLoop(loops.get(i)), context.ports.senders().get(i)));
    }
    own = others.remove(index);
  }

  /**
   * Decides whether other loops make the next calls. It is called every {@link
   * GroupStatus#PERIOD_NANOS}.
   */
  void review() {
    recentCallsByLoop.set(index, calls);
    long elsewhere = -calls;
    for (int i = 0; i < recentCallsByLoop.length(); i++) {
      elsewhere += recentCallsByLoop.get(i);
    }
    lending = calls > busyCalls && (long) calls * others.size() > TIMES_THE_OTHERS * elsewhere;
    calls = 0;
  }

  @Override
  public void send(DestinationChannel channel, EffectCall effect, Consumer<Result.OfSend> then) {
    calls++;
    if (!lending) {
      new Call(own, channel, effect, then).make();
      return;
    }
    outgoing.add(new Call(others.get(turn), channel, effect, then));
    if (outgoing.size() == 1) {
      own.loop.execute(this::lend);
    } else if (outgoing.size() == BATCH) {
      lend();
    }
  }

  @Override
  public void fence(
      DestinationChannel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> then) {
    own.sender.fence(channel, lease, asTask(then));
  }

  @Override
  public void taken(
      DestinationChannel channel, long after, long upTo, int limit, Consumer<Result.OfTaken> then) {
    // Use another loop, because a page takes long to parse and this loop is busy taking over a
    // group.
    CallingLoop caller = others.isEmpty() ? own : others.get(channel.number() % others.size());
    caller.loop.execute(() -> caller.sender.taken(channel, after, upTo, limit, asTask(then)));
  }

  @Override
  public void closed(
      DestinationChannel channel,
      List<Range> ranges,
      long acceptedAbove,
      Consumer<Result.OfFence> then) {
    own.sender.closed(channel, ranges, acceptedAbove, asTask(then));
  }

  private <R> Consumer<R> asTask(Consumer<R> then) {
    return result -> own.loop.execute(() -> then.accept(result));
  }

  private void lend() {
    if (!outgoing.isEmpty()) {
      List<Call> batch = outgoing;
      outgoing = new ArrayList<>();
      others.get(turn).loop.execute(() -> batch.forEach(Call::make));
      turn = (turn + 1) % others.size();
    }
  }

  /** A loop that makes calls for this one. Only that loop touches {@code ended}. */
  private final class CallingLoop {
    final Loop loop;
    final Sender sender;
    private List<Call> ended = new ArrayList<>();

    CallingLoop(Loop loop, Sender sender) {
      this.loop = loop;
      this.sender = sender;
    }

    void onEnded(Call call) {
      ended.add(call);
      if (ended.size() == 1) {
        loop.execute(this::giveBack);
      }
    }

    private void giveBack() {
      List<Call> batch = ended;
      ended = new ArrayList<>();
      if (equals(own)) {
        batch.forEach(Call::report);
      } else {
        own.loop.execute(() -> batch.forEach(Call::report));
      }
    }
  }

  private static final class Call implements Consumer<Result.OfSend> {
    private final CallingLoop caller;
    private final DestinationChannel channel;
    private final EffectCall effect;
    private final Consumer<Result.OfSend> then;
    private Result.@Nullable OfSend result;

    Call(
        CallingLoop caller,
        DestinationChannel channel,
        EffectCall effect,
        Consumer<Result.OfSend> then) {
      this.caller = caller;
      this.channel = channel;
      this.effect = effect;
      this.then = then;
    }

    void make() {
      caller.sender.send(channel, effect, this);
    }

    @Override
    public void accept(Result.OfSend ended) {
      result = ended;
      caller.onEnded(this);
    }

    void report() {
      then.accept(Objects.requireNonNull(result));
    }
  }
}
