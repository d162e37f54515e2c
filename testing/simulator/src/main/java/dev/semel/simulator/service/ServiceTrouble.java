package dev.semel.simulator.service;

import dev.semel.simulator.history.Provider;

/** A fault that affects calls from a node to a provider with some chance. */
public record ServiceTrouble(Provider provider, int node, CallFault callFault, double chance) {
  /** Stands for every node. */
  public static final int ANY_NODE = -1;

  boolean affects(int caller) {
    return node == caller || node == ANY_NODE;
  }
}
