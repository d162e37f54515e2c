package dev.semel.host.loop;

import dev.semel.format.Range;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.SpoolFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One group's outside calls, made by the loop that holds the group, or by its helper. Results reach
 * the engine as tasks of the group, so they follow it to another loop, and a failure in one ends
 * the host.
 */
final class GroupCalls implements Sender {
  /** Passes results to the engine's listener within the group's tasks. */
  private final class Relay implements CallListener {
    /** Null once its view has ended. Only the group's tasks use it. */
    private @Nullable CallListener listener;

    Relay(CallListener listener) {
      this.listener = listener;
    }

    @Override
    public void accept(long sequence, Result.OfSend result) {
      executor.dispatch(() -> pass(sequence, result));
    }

    private void pass(long sequence, Result.OfSend result) {
      if (listener != null) {
        listener.accept(sequence, result);
      }
    }
  }

  private final GroupExecutor executor;

  /** The calls that are about to go to the group's {@linkplain GroupExecutor#helper helper}. */
  private List<Consumer<Sender>> lent = new ArrayList<>();

  /** By destination number: the relay to the latest listener. */
  private @Nullable Relay[] relays = {};

  GroupCalls(GroupExecutor executor) {
    this.executor = executor;
  }

  @Override
  public void send(DestinationChannel channel, EffectCall call, CallListener listener) {
    Relay relay = relayTo(listener, channel.number());
    passToSender(call, sender -> sender.send(channel, call, relay));
  }

  @Override
  public void sendRun(
      DestinationChannel channel, EffectCall first, CallRun run, CallListener listener) {
    Relay relay = relayTo(listener, channel.number());
    passToSender(first, sender -> sender.sendRun(channel, first, run, relay));
  }

  private Relay relayTo(CallListener listener, int number) {
    if (number >= relays.length) {
      relays = Arrays.copyOf(relays, number + 1);
    }
    Relay relay = relays[number];
    if (relay == null || !listener.equals(relay.listener)) {
      relay = new Relay(listener);
      relays[number] = relay;
    }
    return relay;
  }

  private void passToSender(EffectCall call, Consumer<Sender> send) {
    GroupLoop helper = executor.helper;
    // A third party's call has a deadline, which only its primary's loop may ask for.
    if (helper == null || !(call instanceof EffectCall.Fenced)) {
      send.accept(executor.sender());
      return;
    }
    if (lent.isEmpty()) {
      executor.execute(() -> passOn(helper));
    }
    lent.add(send);
  }

  /**
   * Lets go of an engine whose view has ended, and drops the results that are still to come. Calls
   * in flight hold the relays, which would otherwise keep all of that engine's open effects in
   * memory, outside the node's budget.
   */
  void dropListeners() {
    for (Relay relay : relays) {
      if (relay != null) {
        relay.listener = null;
      }
    }
  }

  /** Gives the helper all the calls of this turn in one task. */
  private void passOn(GroupLoop helper) {
    List<Consumer<Sender>> calls = lent;
    lent = new ArrayList<>(calls.size());
    helper.execute(() -> calls.forEach(it -> it.accept(helper.sender)));
  }

  @Override
  public void fence(
      DestinationChannel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> then) {
    executor.sender().fence(channel, lease, asTask(then));
  }

  @Override
  public void taken(
      DestinationChannel channel, long after, long upTo, int limit, Consumer<Result.OfTaken> then) {
    executor.sender().taken(channel, after, upTo, limit, asTask(then));
  }

  @Override
  public void closed(
      DestinationChannel channel,
      List<Range> ranges,
      long acceptedAbove,
      Consumer<Result.OfFence> then) {
    executor.sender().closed(channel, ranges, acceptedAbove, asTask(then));
  }

  private <R> Consumer<R> asTask(Consumer<R> then) {
    return result -> executor.execute(() -> then.accept(result));
  }

  @Override
  public SpoolFile newSpoolFile() {
    return executor.sender().newSpoolFile();
  }

  @Override
  public UnaryOperator<byte[]> secretMask() {
    return executor.sender().secretMask();
  }
}
