package dev.semel.engine.command;

import dev.semel.app.stack.HandlerStack;
import dev.semel.base.ByteWriter;
import dev.semel.format.AppKey;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowListings;
import dev.semel.primary.state.RowRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reads the rows of one run after another, and decides between waiting for the disk and
 * starting afresh.
 */
final class RunRows {
  /**
   * Thrown to unwind a handler whose run cannot go on. The handler might catch it, so its run
   * checks the rows itself and does not rely on seeing it.
   */
  static final class Abandoned extends Error {
    static final long serialVersionUID = 1;

    Abandoned() {
      super("the run is abandoned, and will start afresh", null, false, false);
    }
  }

  private final PendingState pending;
  private Restarts restarts = new Restarts();

  /** Only a run that follows a fetch needs it, and so reads the clock. */
  private long beganNanos;

  /** How long earlier runs of this tick had waited for the disk. No tick comes during a run. */
  private long waitedBeforeNanos;

  /** Those of its timers, and those that stand for its lists of names. */
  private List<RowRef> otherRows = List.of();

  /** The size of the stored values of the records that it has used. */
  private long loadedBytes;

  private int rowsReadInPlace;
  private boolean wasAbandoned;
  private boolean mayLackAny;
  private @Nullable RuntimeException storeFailure;

  RunRows(PendingState pending) {
    this.pending = pending;
  }

  void begin(Restarts ofRun) {
    restarts = ofRun;
    beganNanos = ofRun.hasFetched() ? pending.nanosLessWaits() : 0;
    waitedBeforeNanos = pending.waitedNanos();
    otherRows = List.of();
    loadedBytes = 0;
    rowsReadInPlace = 0;
    wasAbandoned = false;
    mayLackAny = false;
    storeFailure = null;
  }

  Restarts restarts() {
    return restarts;
  }

  /** False if every row that it has found was in memory. */
  boolean mayLackAny() {
    return mayLackAny;
  }

  boolean areTooLarge() {
    return loadedBytes > pending.mostRunBytes();
  }

  void rethrowStoreFailure() {
    if (storeFailure != null) {
      throw storeFailure;
    }
  }

  void addOthersTo(List<RowRef> rows) {
    for (int i = 0; i < otherRows.size(); i++) {
      rows.add(otherRows.get(i));
    }
  }

  /** One of these that must be fetched before the run can count; or null. It changes the list. */
  @Nullable RowRef firstMissing(List<RowRef> rows) {
    rows.removeIf(RowRef::isLoaded);
    // In a run that was not abandoned, these were written or deleted without being read.
    int count = rowsReadInPlace + rows.size();
    rows.removeIf(
        ref -> ref.isLoaded() || (!wasAbandoned && readsInPlace(count) && pending.tryLoadNow(ref)));
    return rows.isEmpty() ? null : rows.getFirst();
  }

  /** As {@link #find}, for a row that is no record. */
  RowRef findOther(byte[] key) {
    otherRows = otherRows.isEmpty() ? new ArrayList<>(2) : otherRows;
    otherRows.add(find(key));
    return otherRows.getLast();
  }

  /** Appends the value, or returns false if there is none. */
  boolean read(RowRef ref, ByteWriter out) {
    if (ref.isLoaded()) {
      return pending.read(ref, out);
    }
    byte[] value = read(ref);
    if (value != null) {
      out.raw(value, 0, value.length);
    }
    return value != null;
  }

  byte @Nullable [] read(RowRef ref) {
    if (ref.isLoaded()) {
      return pending.read(ref);
    }
    HandlerStack.requireRoom();
    if (HandlerStack.isInInitialiser()) {
      return fromStore(() -> pending.readFromStore(ref));
    } else if (readsInPlace(rowsReadInPlace + 1) && fromStore(() -> pending.tryLoadNow(ref))) {
      rowsReadInPlace++;
      loadedBytes += ref.valueBytes();
      return pending.read(ref);
    }
    wasAbandoned = true;
    throw new Abandoned();
  }

  List<String> names(AppKey appKey, String prefix, @Nullable String after, int limit) {
    RowListings.Listed listed =
        fromStore(() -> pending.listings().records(appKey, prefix, after, limit));
    otherRows = otherRows.isEmpty() ? new ArrayList<>(2) : otherRows;
    otherRows.addAll(listed.sources());
    mayLackAny = true;
    if (!listed.isComplete()) {
      wasAbandoned = true;
      throw new Abandoned();
    }
    return listed.keys().stream().map(AppKey::nameOf).toList();
  }

  RowRef find(byte[] key) {
    RowRef ref = pending.refOf(key);
    if (!fromStore(() -> pending.findInIndex(ref))) {
      HandlerStack.requireRoom();
      mayLackAny |= !fromStore(() -> pending.load(ref)).isLoaded();
    }
    loadedBytes += ref.valueBytes();
    return ref;
  }

  private boolean readsInPlace(int rows) {
    if (restarts.shouldReadInPlace(rows)
        && (restarts.isLastResort() || pending.hasTimeToWaitForDisk())) {
      return true;
    }
    long waitedNanos = pending.waitedNanos() - waitedBeforeNanos;
    return restarts.isCheaperToWait(pending.nanosLessWaits() - beganNanos, waitedNanos);
  }

  /** A damaged store must fail the node, not the handler. So must a look-up that was cut short. */
  private <T extends @Nullable Object> T fromStore(Supplier<T> lookUp) {
    try {
      return lookUp.get();
    } catch (RuntimeException failure) {
      storeFailure = failure;
    } catch (Error failure) {
      storeFailure = new IllegalStateException("a row's look-up failed", failure);
    }
    throw new Abandoned();
  }
}
