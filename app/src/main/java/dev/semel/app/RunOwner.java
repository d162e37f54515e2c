package dev.semel.app;

import dev.semel.api.Transaction;
import dev.semel.base.ByteWriter;
import dev.semel.format.effect.Shape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link WriteSet} lies over: a primary's rows, or the test kit's. It is asked only on the
 * handler's thread, and never after the run has ended or been left behind.
 *
 * @param <R> how the owner finds a record again, when it applies the writes
 */
public interface RunOwner<R> {
  /** Called once for each name that the handler uses. */
  R find(String name);

  /** Appends the value from before this run, or returns false if there is none. */
  boolean read(R row, ByteWriter out);

  /** At least what {@link WriteSet#names} would have given before this run, in any order. */
  List<String> storedNames(String prefix, @Nullable String after, int limit);

  boolean hasDestination(String name);

  /** Called once for each timer's name that the handler uses. */
  R findTimer(String name);

  /** Whether this key's application has such a command. */
  boolean hasCommand(String name);

  /** As {@link Handlers#inputOf}, of any application. It is null if the owner lacks that one. */
  @Nullable Class<?> inputOf(String app, String command);

  long wallMillis();

  /** As {@link #wallMillis}, but it always answers. */
  default long roughMillis() {
    return wallMillis();
  }

  /** As {@link Handlers#isJar}, of any application. One that is yet to be deployed is a jar's. */
  default boolean isJar(String app) {
    return !app.equals(Handlers.OUTBOX);
  }

  /** Applies the owner's own rules to a call's method and headers. */
  default void admitShape(String destination, Shape shape) {}

  /** What fails the run because its group cannot yet store this feature of level 12. */
  default @Nullable RuntimeException whyNotYet(String feature) {
    return null;
  }

  /** False while a node may lead its group that would leave a name's mark behind. */
  default boolean storesMarks() {
    return true;
  }

  /** The run has found that a name, which {@link #isTaken} has denied, waits in a sequence. */
  default void onFoundQueued(String onceName) {}

  /** Whether an earlier run has emitted this name. */
  boolean isTaken(String onceName);

  default RunOrigin origin() {
    throw new UnsupportedOperationException("this run has no origin");
  }

  /** See {@link Worker.Caller}. */
  default Object runAt(Worker worker, Worker.Task task, Transaction transaction) {
    throw new UnsupportedOperationException("only a node can run a worker's handlers");
  }
}
