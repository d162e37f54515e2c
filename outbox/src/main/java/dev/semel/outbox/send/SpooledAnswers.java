package dev.semel.outbox.send;

import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result.WithBody;
import dev.semel.primary.port.SpoolFile;
import java.util.ArrayDeque;

/**
 * Answers that found no memory when they came. Their bodies wait on the disk, and their calls count
 * as in flight until they are read back.
 */
final class SpooledAnswers {
  private static final byte[] NO_BODY = {};

  private record Spooled(long sequence, WithBody head, SpoolFile body) {}

  private final PrimaryPorts ports;
  private final ArrayDeque<Spooled> oldestFirst = new ArrayDeque<>();

  SpooledAnswers(PrimaryPorts ports) {
    this.ports = ports;
  }

  int size() {
    return oldestFirst.size();
  }

  boolean isEmpty() {
    return oldestFirst.isEmpty();
  }

  /** Returns false if the disk cannot take the answer. */
  boolean add(long sequence, WithBody response) {
    SpoolFile body = ports.sender().newSpoolFile();
    return body.append(response.body())
        && oldestFirst.add(new Spooled(sequence, response.withBody(NO_BODY), body));
  }

  void passOldestTo(CallListener listener) {
    Spooled oldest = oldestFirst.remove();
    byte[] body = oldest.body.take();
    listener.accept(oldest.sequence, body == null ? SpoolFile.LOST : oldest.head.withBody(body));
  }

  void discardAll() {
    oldestFirst.forEach(each -> each.body.discard());
    oldestFirst.clear();
  }
}
