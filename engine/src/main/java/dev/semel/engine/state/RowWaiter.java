package dev.semel.engine.state;

/** Work that needs a row from the disk. */
public interface RowWaiter {
  /** The row is loaded: start afresh. */
  void run();

  /** The primary has stopped, or has lost its majority. Returns whether the work is given up. */
  default boolean abandon() {
    return false;
  }
}
