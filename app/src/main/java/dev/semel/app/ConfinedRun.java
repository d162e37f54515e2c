package dev.semel.app;

import dev.semel.app.json.MalformedInput;
import dev.semel.app.json.Unicode;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one run of a handler to its own thread, its own lifetime and its limit of bytes.
 *
 * <p>Only the thread that runs the handler may use the records. It reaches the owner's state only
 * between {@link #enterOwner} and {@link #leaveOwner}, where none of the application's code runs.
 * So that state is whole wherever a handler can stick, and a run that is left behind never reaches
 * it.
 */
public abstract class ConfinedRun {
  // Where the run is.
  private static final int IN_HANDLER = 0;
  private static final int IN_OWNER = 1;
  private static final int LEFT_BEHIND = 2;

  private static final AtomicIntegerFieldUpdater<ConfinedRun> PLACE =
      AtomicIntegerFieldUpdater.newUpdater(ConfinedRun.class, "place");

  /**
   * Each name, value and effect takes up to 32 bytes of framing in the log, which is not counted. A
   * run with more of them than this has only the usual limit, so that it still fits an entry.
   */
  private static final int MOST_ITEMS_OF_ACCEPTED_WORK = 32 << 10;

  private volatile int place;

  private long decidedBytes;
  private int items;
  private int mostBytes = HandlerLimits.DECISION_BYTES;
  private boolean ended;
  private volatile boolean stopped;
  private BooleanSupplier isOnOwnThread = () -> true;

  /** A broken rule that fails the run, even if the handler catches it. */
  private volatile @Nullable RuntimeException violation;

  ConfinedRun() {}

  /**
   * Makes any use of the records fail the run, unless it passes this test. The engine knows no
   * threads, so whoever runs an application's handler calls this first.
   */
  public final void confine(BooleanSupplier isOnHandlersThread) {
    isOnOwnThread = isOnHandlersThread;
  }

  /** Whether the handler is waiting for the owner's store. Any thread may ask, and never waits. */
  public final boolean isInTheStore() {
    return place == IN_OWNER;
  }

  /** From any thread: voids whatever the run decides, because it has gone on for too long. */
  public final void markStopped() {
    stopped = true;
  }

  public final boolean isStopped() {
    return stopped;
  }

  /**
   * From any thread, while the handler runs: cuts the run off from the owner for good, unless it is
   * in the owner's code just now.
   */
  public final boolean tryLeaveBehind() {
    return PLACE.compareAndSet(this, IN_HANDLER, LEFT_BEHIND);
  }

  public final boolean isLeftBehind() {
    return place == LEFT_BEHIND;
  }

  final void enterOwner() {
    if (!PLACE.compareAndSet(this, IN_HANDLER, IN_OWNER)) {
      throw new IllegalStateException("a handler that was left behind cannot use its records");
    }
  }

  final void leaveOwner() {
    PLACE.lazySet(this, IN_HANDLER);
  }

  final <T extends @Nullable Object> T askOwner(Supplier<T> question) {
    checkRunning();
    enterOwner();
    try {
      return question.get();
    } finally {
      leaveOwner();
    }
  }

  /** Refuses text that UTF-8 cannot hold. It would be stored with a '?', as some other text is. */
  static long utf8Length(String what, String text) {
    int length = Unicode.utf8Length(text);
    if (length == Unicode.MALFORMED) {
      // Such text nearly always comes from a client, so a command gets 400 and the reason.
      throw new MalformedInput(what + " has half of a surrogate pair");
    }
    return length;
  }

  /**
   * For a built-in handler or a library's, which goes on with what a client was promised. Nobody
   * could mend its failure.
   */
  public final void finishesAcceptedWork() {
    mostBytes = HandlerLimits.ACCEPTED_DECISION_BYTES;
  }

  /** Lets the run spend this much more, on something that is not its handler's own. */
  final void allow(long bytes) {
    decidedBytes -= bytes;
  }

  final void spend(long bytes) {
    decidedBytes += bytes;
    if (++items > MOST_ITEMS_OF_ACCEPTED_WORK) {
      mostBytes = HandlerLimits.DECISION_BYTES;
    }
    checkWithinLimit(decidedBytes);
  }

  final void checkWithinLimit(long bytes) {
    if (bytes > mostBytes) {
      throw new OverLimit("a handler may write, emit and reply at most " + mostBytes + " bytes");
    }
  }

  final void checkRunning() {
    if (ended) {
      throw new IllegalStateException("a handler's records cannot be used after it has returned");
    } else if (!isOnOwnThread.getAsBoolean()) {
      throw violated(
          new IllegalStateException(
              "a handler's records can be used only on its own thread, not in a parallel stream"
                  + " or another task"));
    }
  }

  /** Returns what to throw. The handler gets a wrapper, so it can add nothing to what is logged. */
  final RuntimeException violated(RuntimeException rule) {
    if (violation == null) {
      violation = rule;
    }
    return new IllegalStateException(rule.getMessage());
  }

  /** Refuses every later use of the records, on whichever thread the handler may still run. */
  final void endAndCheck() {
    ended = true;
    if (violation != null) {
      throw violation;
    }
  }
}
