package dev.semel.outbox.effect;

import dev.semel.format.effect.Terms;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.PrimaryPorts;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Those of one destination's calls in flight that must not be written any more. Senders read it
 * from any thread. It refers to nothing else, so a call that outlives its view keeps no engine in
 * memory.
 */
public final class StoppedCalls implements CallStop {
  private final Set<Long> sequences = ConcurrentHashMap.newKeySet();
  private volatile boolean all;
  private boolean hasViewEnded;

  @Override
  public boolean stops(long sequence) {
    return all || (!sequences.isEmpty() && sequences.contains(sequence));
  }

  public void add(long sequence) {
    sequences.add(sequence);
  }

  public void onCallEnded(long sequence) {
    if (!sequences.isEmpty()) {
      sequences.remove(sequence);
    }
  }

  public CallStop orOverdue(PrimaryPorts ports, Terms terms) {
    return sequence -> stops(sequence) || ports.isOverdue(terms);
  }

  /** A successor that has heard from this node takes it that no further call will begin here. */
  public void onViewEnded() {
    hasViewEnded = true;
    all = true;
  }

  void setAll(boolean held) {
    all = held || hasViewEnded;
  }
}
