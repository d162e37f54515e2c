package dev.semel.primary.port;

import dev.semel.format.effect.Terms;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The outside world as one primary sees it. Called only on the primary's loop. */
public interface PrimaryPorts {
  /** A monotonic clock, the same for every loop of the node. */
  long nanos();

  /**
   * A coarse clock that leaves out the pauses of the primary's loop. It stands still if unknown.
   */
  default long runningNanos() {
    return 0;
  }

  long wallMillis();

  /** From any thread. It is cheap enough to ask for each call. */
  default AgreedTime agreedTime() {
    return new AgreedTime(wallMillis(), wallMillis());
  }

  /** See {@link AgreedTime#presentMillis}. */
  default long presentMillis() {
    return agreedTime().presentMillis(wallMillis());
  }

  /** From any thread: whether it may be too late to start a call. */
  default boolean isOverdue(Terms terms) {
    return terms.hasDeadline() && agreedTime().mayHavePassed(terms.notAfterMillis());
  }

  /** Those of the view that the primary leads now. They never speak for a later one. */
  default Confirmations confirmations() {
    return (_, _) -> true;
  }

  /**
   * Whether a node belongs to the cluster, and is not being heard, or has left this group without
   * ending the view that it led.
   */
  default boolean mayBePaused(int otherNode) {
    return false;
  }

  /** Gives a test, for any thread, of whether the group has since left the loop that it is on. */
  default BooleanSupplier hasLeftThisLoop() {
    return () -> false;
  }

  /** The number of the node that the primary is on. */
  int node();

  /** The time that the primary's loop has spent working. It jumps if the group changes loops. */
  long busyNanos();

  RandomGenerator random();

  /** Runs {@code task} where it may wait for a disk, and later {@code then} on the loop. */
  <T> void background(Supplier<T> task, Consumer<T> then);

  /** The same, once the lane has a thread free. */
  default <T> void background(ReadLane lane, Supplier<T> task, Consumer<T> then) {
    background(task, then);
  }

  /** From any thread: runs a task later, on the loop. */
  default void execute(Runnable task) {
    background(() -> task, Runnable::run);
  }

  /** Whether the node is short of memory or disk, so that new commands must be refused. */
  boolean shortOfRoom();

  /** The room that this node and a majority of the group have. It is renewed ten times a second. */
  DiskRoom diskRoom();

  /** What all of the node's groups have logged since {@link #diskRoom} was renewed. */
  long loggedBytes();

  Sender sender();

  /** Whether it is this primary's turn to send effects. The groups of a loop take turns. */
  default boolean mayCall() {
    return true;
  }

  /** Asks for such a turn, in which the engine is told of progress again. */
  default void requestCalls() {}

  /**
   * Asks the group that a claim is for, wherever that group is. {@code then} runs once, later, on
   * the loop. Within a few seconds it gets a failure, if nothing else has come.
   */
  void claim(GroupRequest.Claim claim, Consumer<GroupReply> then);

  /**
   * Sends a batch of messages to a group's primary, which may be this one. It arrives in a later
   * task, or is lost, repeated or overtaken. Ports that know no other group lose every batch.
   *
   * @param unanswered whether that group has long been silent, so that another way should be tried
   */
  default void post(int group, byte[] batch, boolean unanswered) {}

  default ArchiveProgress archive() {
    return ArchiveProgress.NONE;
  }

  /** Something that an operator should read in the node's log: an alarm, or a handler's failure. */
  void warn(String message, @Nullable Throwable cause);
}
