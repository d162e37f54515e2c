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
 * What a new primary starts from: the stored rows, and the fold of the log above them. It folds in
 * the background, and can be given committed entries long before the term starts, so that little is
 * left to do while customers wait. Every call is made on the replica's loop.
 */
public final class RecoveredState {
  final Rows rows;
  private final PrimaryPorts ports;
  private List<Entry> unfolded = new ArrayList<>();
  private @Nullable Applier applier;
  private boolean folding;
  private @Nullable Consumer<Applier> heir;
  private volatile boolean abandoned;

  public RecoveredState(Rows rows, PrimaryPorts ports) {
    this.rows = rows;
    this.ports = ports;
  }

  /**
   * Folds more of the log.
   *
   * @param committed those after the last that it was given; at first, those after a checkpoint
   *     that the rows already reflect
   */
  public RecoveredState add(List<Entry> committed) {
    unfolded.addAll(committed);
    proceed();
    return this;
  }

  /** Whether the bulk of the work, which is the first entries that it was given, is done. */
  public boolean isNearlyFolded() {
    return applier != null || !folding;
  }

  /** Nobody will lead from this, and the rows may now be dropped. */
  public void abandon() {
    abandoned = true;
  }

  /** Passes the fold on once it covers every entry. That is never inside this call. */
  void passTo(Consumer<Applier> heir) {
    this.heir = heir;
    proceed();
  }

  private void proceed() {
    if (folding || abandoned) {
      return;
    }
    if (!unfolded.isEmpty() || heir != null) {
      List<Entry> entries = unfolded;
      Applier before = applier;
      unfolded = new ArrayList<>();
      folding = true;
      ports.background(() -> extend(before, entries), this::onFolded);
    }
  }

  private Applier extend(@Nullable Applier before, List<Entry> entries) {
    Applier extended = before == null ? new Applier(rows, entries.size()) : before;
    // Asked after the rows were read: the entries would not follow on from rows that are dropped.
    return abandoned ? extended : extended.add(entries);
  }

  private void onFolded(Applier extended) {
    folding = false;
    if (heir != null && unfolded.isEmpty() && !abandoned) {
      applier = null; // The primary lets go of it part by part.
      heir.accept(extended);
    } else {
      applier = extended;
      proceed();
    }
  }
}
