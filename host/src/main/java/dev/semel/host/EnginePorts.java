package dev.semel.host;

import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Sender;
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
    return group.shard.context.nanoTime();
  }

  @Override
  public long wallMillis() {
    return group.shard.context.ports.wallMillis().getAsLong();
  }

  @Override
  public RandomGenerator random() {
    return group.shard.random;
  }

  @Override
  public <T> void background(Supplier<T> task, Consumer<T> then) {
    group.shard.context.primariesReads.execute(
        () -> {
          T result = task.get();
          group.shard.loop.execute(() -> then.accept(result));
        });
  }

  @Override
  public void requestFlush() {
    replica.requestEngineFlush();
  }

  @Override
  public boolean shortOfRoom() {
    return replica.isShortOfRoom();
  }

  @Override
  public Sender sender() {
    return group.shard.calls;
  }

  @Override
  public void warn(String message, @Nullable Throwable cause) {
    LOG.warn("group {}: {}", group.number, message, cause);
  }
}
