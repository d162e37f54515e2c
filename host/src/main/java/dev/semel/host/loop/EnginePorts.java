package dev.semel.host.loop;

import dev.semel.host.relay.GroupRelay;
import dev.semel.host.relay.OpenClaims;
import dev.semel.host.runtime.StoreReaders;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.wire.Parcel;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Confirmations;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.ReadLane;
import dev.semel.primary.port.Sender;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Members;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a group's engine sees of its node. */
record EnginePorts(
    int node,
    LongSupplier nanoClock,
    LongSupplier wallClock,
    Supplier<AgreedTime> agreedClock,
    Supplier<Confirmations> viewConfirmations,
    KnownCluster cluster,
    Supplier<Members> members,
    StoreReaders readers,
    GroupExecutor executor,
    Sender sender,
    OpenClaims claims,
    GroupRelay relay,
    GroupRoom room,
    Supplier<ArchiveProgress> archiveProgress)
    implements PrimaryPorts {
  private static final Logger LOG = LoggerFactory.getLogger(EnginePorts.class);

  @Override
  public long nanos() {
    return nanoClock.getAsLong();
  }

  @Override
  public long runningNanos() {
    return executor.nanos();
  }

  @Override
  public long wallMillis() {
    return wallClock.getAsLong();
  }

  @Override
  public AgreedTime agreedTime() {
    return agreedClock.get();
  }

  @Override
  public Confirmations confirmations() {
    return viewConfirmations.get();
  }

  @Override
  public boolean mayBePaused(int otherNode) {
    return cluster.seek(otherNode, executor.group, members.get());
  }

  @Override
  public BooleanSupplier hasLeftThisLoop() {
    return executor.hasLeftThisLoop();
  }

  @Override
  public long busyNanos() {
    return executor.loop().busyNanos();
  }

  @Override
  public boolean mayCall() {
    return executor.mayCall();
  }

  @Override
  public void requestCalls() {
    executor.requestCalls();
  }

  @Override
  public RandomGenerator random() {
    return executor.random;
  }

  @Override
  public <T> void background(Supplier<T> task, Consumer<T> then) {
    runOn(readers.tasks(), task, then);
  }

  @Override
  public <T> void background(ReadLane lane, Supplier<T> task, Consumer<T> then) {
    runOn(readers.of(lane), task, then);
  }

  private <T> void runOn(Executor threads, Supplier<T> task, Consumer<T> then) {
    threads.execute(
        () -> {
          T result = task.get();
          executor.execute(() -> then.accept(result));
        });
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public boolean shortOfRoom() {
    return room.isShort();
  }

  @Override
  public DiskRoom diskRoom() {
    return room.disk();
  }

  @Override
  public ArchiveProgress archive() {
    return archiveProgress.get();
  }

  @Override
  public long loggedBytes() {
    return room.loggedBytes();
  }

  @Override
  public void warn(String message, @Nullable Throwable cause) {
    LOG.warn("group {}: {}", executor.group, message, cause);
  }

  @Override
  public void claim(GroupRequest.Claim claim, Consumer<GroupReply> then) {
    claims.claim(claim, then);
  }

  @Override
  public void post(int group, byte[] batch, boolean unanswered) {
    relay.send(group, new Parcel.Mail(batch), unanswered);
  }
}
