package dev.semel.host.port;

import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;

/** What a host's owner must act on. Called from any of the host's threads. */
public interface HostListener {
  /**
   * The disk has proved old or damaged, and the host has stopped acting. Close it, move its files
   * aside and open a blank one.
   */
  void onBadDisk(String why);

  /** A write failed or an invariant broke, and the host has stopped acting. Halt the node. */
  void onFatal(Throwable cause);

  /** A peer follows a newer assignment. Repeated with each heartbeat until this host does. */
  void onNewerAssignment(int node, long version);

  /** A replica has learnt that an entry is committed. For observers; a node need do nothing. */
  default void onCommit(int group, Entry entry) {}

  /** A replica has stopped, because a commit was lost. For observers, like {@link #onCommit}. */
  default void onDiverged(int group, Divergence proof) {}
}
