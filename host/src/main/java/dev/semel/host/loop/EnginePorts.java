package dev.semel.host.loop;

import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Sender;
import dev.semel.engine.port.Urgency;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a group's engine sees of its node. */
record EnginePorts(Group group, HostedReplica replica) implements PrimaryPorts {
  private static final Logger LOG = LoggerFactory.getLogger(EnginePorts.class);

  @Override
  public long nanos() {
    return group.groupLoop.context.nanoTime();
  }

  @Override
  public long wallMillis() {
    return group.groupLoop.context.ports.wallMillis().getAsLong();
  }

  @Override
  public RandomGenerator random() {
    return group.groupLoop.random;
  }

  @Override
  public <T> void background(Supplier<T> task, Consumer<T> then) {
    group.groupLoop.context.primariesReads.execute(
        () -> {
          T result = task.get();
          group.groupLoop.loop.execute(() -> then.accept(result));
        });
  }

  @Override
  public void requestFlush(Urgency urgency) {
    replica.onEngineWork(urgency);
  }

  @Override
  public boolean shortOfRoom() {
    return replica.isShortOfRoom();
  }

  @Override
  public Sender sender() {
    return group.groupLoop.calls;
  }

  @Override
  public void warn(String message, @Nullable Throwable cause) {
    LOG.warn("group {}: {}", group.number, message, cause);
  }
}
