package dev.semel.outbox.limit;

import dev.semel.primary.port.Destination;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A declared destination, and what one node's groups share for it. Thread-safe. */
public final class DestinationLimits {
  private final Destination destination;

  /** By address, because a service that is down must not slow the groups that use another. */
  private final SortedMap<Integer, CallGate> gates = new TreeMap<>();

  public DestinationLimits(Destination destination) {
    this.destination = destination;
  }

  public Destination destination() {
    return destination;
  }

  /** The state of the address that a group calls. */
  public AddressState address(int group, long nowNanos) {
    return gate(group, nowNanos).address;
  }

  synchronized CallGate gate(int group, long nowNanos) {
    return gates.computeIfAbsent(
        group % destination.addresses().size(),
        index -> new CallGate(destination, index, nowNanos));
  }

  /** Asks for another probe of each address that has one of these names. */
  public synchronized void wantProbes(List<String> names) {
    gates.entrySet().stream()
        .filter(gate -> names.contains(destination.addressName(gate.getKey())))
        .forEach(gate -> gate.getValue().address.wantProbe());
  }

  /**
   * Names the addresses whose last probes failed. Each has a name of its own, so that one which is
   * down for all nodes does not hide another that only this node cannot reach.
   */
  public synchronized List<String> unreachableAddresses() {
    return gates.entrySet().stream()
        .filter(gate -> gate.getValue().address.hasFailedProbe())
        .map(Map.Entry::getKey)
        .map(destination::addressName)
        .toList();
  }
}
