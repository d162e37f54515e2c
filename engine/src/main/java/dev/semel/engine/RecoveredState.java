package dev.semel.engine;

import dev.semel.engine.entry.Applier;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a new primary starts from: the stored rows, and the result of applying the log above them.
 * Entries are applied in the background. They can be added long before the view starts, so that
 * little is left to do while clients wait. Every call is made on the replica's loop.
 */
public final class RecoveredState {
  final Rows rows;
  private final PrimaryPorts ports;
  private List<Entry> unapplied = new ArrayList<>();
  private @Nullable Applier applier;
  private boolean applying;
  private @Nullable Consumer<Applier> onReady;
  private volatile boolean abandoned;

  public RecoveredState(Rows rows, PrimaryPorts ports) {
    this.rows = rows;
    this.ports = ports;
  }

  /**
   * Applies more of the log.
   *
   * @param committed those after the last that it was given; at first, those after a checkpoint
   *     that the rows already reflect
   */
  public RecoveredState add(List<Entry> committed) {
    unapplied.addAll(committed);
    proceed();
    return this;
  }

  /** Whether the bulk of the work, which is the first entries that it was given, is done. */
  public boolean isNearlyApplied() {
    return applier != null || !applying;
  }

  /** Stops the work, because no primary will start from this state. The rows may now be dropped. */
  public void abandon() {
    abandoned = true;
  }

  /** Passes the applier to the callback once it covers every entry, but never inside this call. */
  void passTo(Consumer<Applier> onReady) {
    this.onReady = onReady;
    proceed();
  }

  private void proceed() {
    if (applying || abandoned) {
      return;
    }
    if (!unapplied.isEmpty() || onReady != null) {
      List<Entry> entries = unapplied;
      Applier before = applier;
      unapplied = new ArrayList<>();
      applying = true;
      ports.background(() -> extend(before, entries), this::onApplied);
    }
  }

  private Applier extend(@Nullable Applier before, List<Entry> entries) {
    Applier extended = before == null ? new Applier(rows, entries.size()) : before;
    // This is checked after the rows were read. If they were dropped before the read, the entries
    // would not follow on from them.
    return abandoned ? extended : extended.add(entries);
  }

  private void onApplied(Applier extended) {
    applying = false;
    if (onReady != null && unapplied.isEmpty() && !abandoned) {
      applier = null; // The primary frees its parts as it finishes with them.
      onReady.accept(extended);
    } else {
      applier = extended;
      proceed();
    }
  }
}
