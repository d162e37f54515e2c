package dev.semel.host.port;

/**
 * A node's own durable record that a restore has taken over from its cluster. The archive, which
 * has the seal, may be out of reach at the next start.
 */
public interface SealNote {
  boolean exists();

  /** Blocks until the note is durable. */
  void write();
}
