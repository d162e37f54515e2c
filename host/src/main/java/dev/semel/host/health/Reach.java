package dev.semel.host.health;

import static dev.semel.host.wire.NodeHealth.UNDECLARED;

import dev.semel.host.wire.NodeHealth;
import dev.semel.primary.port.Destination;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares the addresses that this node cannot reach with those of its peers. Their cluster files
 * differ during a rolling restart, and a node does not probe what it does not declare.
 *
 * @param failedProbes the addresses whose probes fail on this node
 */
record Reach(List<String> failedProbes, List<NodeHealth> peers) {
  /**
   * Whether, of the addresses that both declare, a peer reaches all that this node does and more.
   */
  boolean isLessThanAPeers() {
    return peers.stream().anyMatch(this::isLessThan);
  }

  /**
   * Returns {@link NodeHealth#unreachable}. Only a peer's own failures are repeated, so two nodes
   * cannot keep a name alive between them.
   */
  List<String> report(List<Destination> declared) {
    Stream<String> undeclared =
        peers.stream()
            .flatMap(peer -> peer.failedProbes().stream())
            .distinct()
            .filter(address -> declared.stream().noneMatch(it -> has(it, address)))
            .sorted()
            .map(address -> address + UNDECLARED);
    return Stream.concat(failedProbes.stream(), undeclared).toList();
  }

  private boolean isLessThan(NodeHealth peer) {
    List<String> theirs = peer.failedProbes();
    List<String> own =
        failedProbes.stream().filter(it -> !peer.unreachable().contains(it + UNDECLARED)).toList();
    return theirs.size() < own.size() && own.containsAll(theirs);
  }

  private static boolean has(Destination destination, String address) {
    return destination.name().equals(address)
        || IntStream.range(0, destination.addresses().size())
            .anyMatch(index -> destination.addressName(index).equals(address));
  }
}
