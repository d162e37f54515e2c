package dev.semel.primary.state;

/**
 * What one kind of work of one group holds of the node's {@link MemoryBudget}. The work reserves
 * its bytes before it takes them, and waits or is refused if they do not fit. Thread-safe.
 */
public final class MemoryAccount {
  private final MemoryBudget budget;
  private long heldBytes;
  private boolean closed;

  public MemoryAccount(MemoryBudget budget) {
    this.budget = budget;
  }

  /**
   * Reserves these bytes if they fit in the budget. An account that holds nothing always gets them,
   * so that no kind of work is stopped for good by the others.
   */
  public synchronized boolean tryReserve(long bytes) {
    if (closed || heldBytes == 0) {
      add(bytes);
    } else if (budget.tryUse(bytes)) {
      heldBytes += bytes;
    } else {
      return false;
    }
    return true;
  }

  /** Counts bytes that are in memory already, whether or not they fit. */
  public synchronized void add(long bytes) {
    if (!closed) {
      heldBytes += bytes;
      budget.use(bytes);
    }
  }

  public void release(long bytes) {
    add(-bytes);
  }

  /** Counts exactly this much from now on, whether or not it fits. */
  public synchronized void set(long bytes) {
    add(bytes - heldBytes);
  }

  public synchronized long heldBytes() {
    return heldBytes;
  }

  /** Gives everything back. Work that ends later may still call it, and is not counted. */
  public synchronized void close() {
    set(0);
    closed = true;
  }
}
