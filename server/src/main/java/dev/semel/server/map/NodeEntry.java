package dev.semel.server.map;

import com.fasterxml.jackson.annotation.JsonValue;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * One node, as the cluster file and the cluster map describe it.
 *
 * @param http where clients and operators reach it
 * @param peer where other nodes reach it
 * @param zone what it may fail together with, or empty. Any region comes first, with a slash.
 */
public record NodeEntry(int id, Address http, Address peer, String zone, State state) {
  /** The highest node number. The lowest is 1. */
  public static final int MAX_ID = 65_535;

  /** What the operator wants of a node. */
  public enum State {
    ACTIVE,
    /** Keeps its replicas, and leads no group that another member can lead. */
    DRAINING,
    /** Is placed in no group, and stays in the map until its replicas have moved. */
    LEAVING;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public NodeEntry {
    Objects.requireNonNull(http, "a node has no http address");
    Objects.requireNonNull(peer, "a node has no peer address");
    Objects.requireNonNull(zone, "a node has no zone, not even an empty one");
    Objects.requireNonNull(state, "a node has no state");
  }

  /** Refuses nodes that share a number or an address. */
  public static void checkDistinct(List<NodeEntry> nodes) {
    Set<Integer> ids = new HashSet<>();
    Map<Address, Integer> users = new HashMap<>();
    for (NodeEntry node : nodes) {
      if (!ids.add(node.id())) {
        throw new IllegalArgumentException("two nodes have the id " + node.id());
      }
      for (Address address : List.of(node.http(), node.peer())) {
        Integer other = users.put(address, node.id());
        if (other != null) {
          throw new IllegalArgumentException(
              "node " + node.id() + " uses " + address + ", which node " + other + " uses already");
        }
      }
    }
  }

  /** Two spellings of a zone or a region would count as two, and could then hold a majority. */
  public static String normalize(String place) {
    return Normalizer.normalize(place, Normalizer.Form.NFKC).strip().toLowerCase(Locale.ROOT);
  }

  /** Empty if its zone names none. */
  public String region() {
    return zone.substring(0, Math.max(0, zone.indexOf('/')));
  }

  /** Whether this names its region, or its zone with or without the region. */
  public boolean liesIn(String place) {
    return !place.isEmpty()
        && (place.equals(zone) || place.equals(region()) || zone.equals(region() + "/" + place));
  }

  public boolean hasAddressesOf(NodeEntry other) {
    return http.equals(other.http) && peer.equals(other.peer);
  }

  public NodeEntry in(State next) {
    return new NodeEntry(id, http, peer, zone, next);
  }
}
