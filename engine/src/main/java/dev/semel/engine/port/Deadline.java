package dev.semel.engine.port;

/** The time after which a call must not be written to its socket. Any thread may ask. */
@FunctionalInterface
public interface Deadline {
  boolean hasPassed();
}
