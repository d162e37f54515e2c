package dev.semel.server;

import dev.semel.api.Application;
import dev.semel.backup.store.ObjectStore;
import dev.semel.host.port.Network;
import dev.semel.primary.port.Sender;
import dev.semel.storage.Disk;
import dev.semel.storage.StateStore;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;

/**
 * A node's access to its disk, the network, outside services and the clock. Each method is given
 * the real thing, and returns what the node will use. A node that serves clients uses {@link
 * #REAL}. A rehearsal, or a test's own main class, wraps them to inject faults.
 */
public interface Ports {
  Ports REAL = new Ports() {};

  /** The shared log's files. Called again for a new disk identity. */
  default Disk disk(Disk real) {
    return real;
  }

  /** The state store. Called again for a new disk identity. */
  default StateStore store(StateStore real) {
    return real;
  }

  /** Where the archive is kept. */
  default ObjectStore archive(ObjectStore real) {
    return real;
  }

  /** What this node sends to other nodes' hosts. */
  default Network network(Network real) {
    return real;
  }

  /** Calls to outside services. Called once for each event loop. */
  default Sender sender(Sender real, ScheduledExecutorService loop) {
    return real;
  }

  /** Whether probes of a destination count as answered. */
  default boolean reaches(String destination, boolean really) {
    return really;
  }

  /** The applications on the class path. */
  default List<Application> applications(List<Application> real) {
    return real;
  }

  /** Ends a node whose state can no longer be trusted. */
  default void halt(Throwable cause) {
    Halt.because(cause);
  }

  default long wallMillis() {
    return System.currentTimeMillis();
  }
}
