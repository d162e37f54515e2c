package dev.semel.host.loop;

import dev.semel.vsr.message.Message.PrepareOk;
import java.util.Arrays;

/**
 * Picks out the acknowledgement that probably commits something, so that a sleeping loop is woken
 * once for a batch, and not by each backup. A wrong guess costs a wake-up or a turn's delay, and
 * nothing else. The replication loop asks it.
 */
final class VoteWatch {
  /** The group's own loop sets this. */
  volatile int majority;

  private long view;
  private int[] nodes = {};
  private long[] progress = {};

  /** Whether this is the vote that makes a majority, together with the primary's own. */
  boolean decides(int node, PrepareOk ok) {
    if (ok.view() != view) {
      view = ok.view();
      nodes = new int[0];
    }
    // Both numbers only rise, and each batch raises one of them.
    long reached = ok.op() + ok.round();
    int slot = slotOf(node);
    long before = progress[slot];
    int asFar = 1;
    int further = 1;
    for (int other = 0; other < nodes.length; other++) {
      asFar += other != slot && progress[other] >= reached ? 1 : 0;
      further += other != slot && progress[other] > before ? 1 : 0;
    }
    progress[slot] = reached;
    // Each batch that this backup adds gains a vote, and the oldest has the most.
    return reached > before && asFar <= majority - 1 && further >= majority - 1;
  }

  private int slotOf(int node) {
    for (int slot = 0; slot < nodes.length; slot++) {
      if (nodes[slot] == node) {
        return slot;
      }
    }
    int slot = nodes.length;
    nodes = Arrays.copyOf(nodes, slot + 1);
    progress = Arrays.copyOf(progress, slot + 1);
    nodes[slot] = node;
    progress[slot] = 0;
    return slot;
  }
}
