package dev.semel.host.loop;

import dev.semel.engine.port.DestinationChannel;
import dev.semel.engine.port.EffectCall;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.ReceiverTime;
import dev.semel.engine.port.Result;
import dev.semel.engine.port.Sender;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One group's outside calls, made by the loop that holds the group. Results reach the engine as
 * tasks of the group, so they follow it to another loop, and a failure in one ends the host.
 */
record GroupCalls(GroupExecutor executor) implements Sender {
  @Override
  public void send(DestinationChannel channel, EffectCall call, Consumer<Result.OfSend> then) {
    executor.sender().send(channel, call, asTask(then));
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
}
