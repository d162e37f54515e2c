package dev.semel.lab.faults;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.format.Range;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.SpoolFile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One loop's calls to outside services: unrouted, lost, late or costly. */
final class FaultySender implements Sender {
  private static final long LOST_TIMEOUT_MILLIS = 1000;
  private static final long LONGEST_JAM_MILLIS = 2000;
  private static final long JAM_POLL_MILLIS = 50;
  private static final long LEAST_SLEEP_NANOS = MILLISECONDS.toNanos(1);

  private record Fence(int group, int destination, long view) {}

  private final Sender real;
  private final ScheduledExecutorService loop;
  private final FaultInjector injector;
  private final Set<Fence> lost = new HashSet<>();
  private long owedNanos;

  FaultySender(Sender real, ScheduledExecutorService loop, FaultInjector injector) {
    this.real = real;
    this.loop = loop;
    this.injector = injector;
  }

  @Override
  public void send(DestinationChannel channel, EffectCall effect, CallListener listener) {
    Faults faults = injector.faults();
    payFor(faults.callCostMicros);
    if (isUnhindered(faults)) {
      real.send(channel, effect, listener);
      return;
    }
    Consumer<Result.Failed> failed = result -> listener.accept(effect.sequence(), result);
    Runnable call = () -> route(channel, failed, () -> real.send(channel, effect, listener));
    if (!isJammed(channel)) {
      call.run();
    } else if (effect.sequence() % 2 == 0) {
      injector.count(FaultCounts.HELD_CALLS, 1);
      afterTheJam(channel, call);
    } else {
      loop.schedule(call, ThreadLocalRandom.current().nextLong(LONGEST_JAM_MILLIS), MILLISECONDS);
    }
  }

  @Override
  public void sendRun(
      DestinationChannel channel, EffectCall first, CallRun run, CallListener listener) {
    Faults faults = injector.faults();
    if (faults.callCostMicros == 0 && isUnhindered(faults)) {
      real.sendRun(channel, first, run, listener);
    } else {
      Sender.super.sendRun(channel, first, run, listener);
    }
  }

  private static boolean isUnhindered(Faults faults) {
    return faults.jammedTo.isEmpty() && faults.cutOffFrom.isEmpty() && faults.callDelayMillis == 0;
  }

  @Override
  public void fence(
      DestinationChannel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> then) {
    if (injector.faults().losesFences
        && lost.add(new Fence(channel.group(), channel.number(), channel.view()))) {
      injector.count(FaultCounts.LOST_FENCES, 1);
      Result.Failed timedOut = new Result.Failed("no reply in time", true, 0);
      loop.schedule(() -> then.accept(timedOut), LOST_TIMEOUT_MILLIS, MILLISECONDS);
    } else {
      route(channel, then, () -> real.fence(channel, lease, then));
    }
  }

  @Override
  public void taken(
      DestinationChannel channel, long after, long upTo, int limit, Consumer<Result.OfTaken> then) {
    route(channel, then, () -> real.taken(channel, after, upTo, limit, then));
  }

  @Override
  public void closed(
      DestinationChannel channel,
      List<Range> ranges,
      long acceptedAbove,
      Consumer<Result.OfFence> then) {
    route(channel, then, () -> real.closed(channel, ranges, acceptedAbove, then));
  }

  private boolean isJammed(DestinationChannel channel) {
    return injector.faults().jammedTo.contains(channel.destination().name());
  }

  private void afterTheJam(DestinationChannel channel, Runnable call) {
    if (isJammed(channel)) {
      loop.schedule(() -> afterTheJam(channel, call), JAM_POLL_MILLIS, MILLISECONDS);
    } else {
      call.run();
    }
  }

  private void route(
      DestinationChannel channel, Consumer<? super Result.Failed> then, Runnable call) {
    Faults faults = injector.faults();
    if (faults.cutOffFrom.contains(channel.destination().name())) {
      injector.count(FaultCounts.UNROUTED_CALLS, 1);
      loop.execute(() -> then.accept(new Result.Failed("no route to the service", false, 0)));
    } else if (faults.callDelayMillis > 0) {
      loop.schedule(call, faults.callDelayMillis, MILLISECONDS);
    } else {
      call.run();
    }
  }

  /** Sleeps instead of spinning, so that the machine's real cores stay free for the load. */
  private void payFor(long micros) {
    owedNanos += MICROSECONDS.toNanos(micros);
    if (owedNanos >= LEAST_SLEEP_NANOS) {
      long beganNanos = System.nanoTime();
      LockSupport.parkNanos(owedNanos);
      owedNanos -= System.nanoTime() - beganNanos;
    }
  }

  @Override
  public SpoolFile newSpoolFile() {
    return real.newSpoolFile();
  }

  @Override
  public UnaryOperator<byte[]> secretMask() {
    return real.secretMask();
  }
}
