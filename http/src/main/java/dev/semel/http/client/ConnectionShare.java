package dev.semel.http.client;

import dev.semel.http.Transport;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The connections that pools may open beyond the first of each. A pool may hold no more than is
 * still free, so slow servers leave some to the others. Thread-safe.
 */
final class ConnectionShare {
  /** A quarter of the file descriptors, since the rest of the process needs its own. */
  static final ConnectionShare OF_PROCESS = new ConnectionShare(Transport.maxOpenFiles() / 4);

  private final AtomicInteger free;

  ConnectionShare(int connections) {
    free = new AtomicInteger(connections);
  }

  /** Takes one more for a pool that holds this many, if it may. */
  boolean take(int held) {
    return held < free.getAndUpdate(it -> held < it ? it - 1 : it);
  }

  /** Whether a pool holds more than it could take now, since others have taken theirs. */
  boolean isExceededBy(int held) {
    return held - 1 > free.get();
  }

  void giveBack(int count) {
    free.addAndGet(count);
  }
}
