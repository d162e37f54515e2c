package dev.semel.server.peer;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each kind of trouble once a minute, since a failing peer is redialled many times a second.
 */
final class Complaints {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
  private static final long QUIET_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MOST_A_MINUTE = 200;

  private final Set<String> said = new HashSet<>();
  private long sinceNanos = System.nanoTime();

  void about(String subject, Throwable cause) {
    Throwable root = cause;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    about(subject, root.getMessage() == null ? root.toString() : root.getMessage());
  }

  synchronized void about(String subject, String trouble) {
    if (System.nanoTime() - sinceNanos > QUIET_NANOS) {
      said.clear();
      sinceNanos = System.nanoTime();
    }
    String line = subject + ": " + trouble;
    if (said.size() < MOST_A_MINUTE && said.add(line)) {
      LOG.warn("{}", line);
    }
  }
}
