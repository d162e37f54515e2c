package dev.semel.primary.port;

import dev.semel.format.effect.EffectId;

/**
 * Identifies one view's calls to one destination. The engine passes the same object with every
 * call, until it learns the receiver's store identity, so a sender may cache what it derives from
 * it.
 *
 * @param number the destination's number in this group
 * @param store the receiver's store identity as the log has it; empty before the first fence reply,
 *     and for a destination that is not fenced
 */
public record DestinationChannel(
    Destination destination, long cluster, int group, int number, long view, String store) {
  /** Where this group's calls go. It ends with a slash if its URL does. */
  public String address() {
    return destination.addresses().get(group % destination.addresses().size());
  }

  public DestinationChannel with(long nextView, String nextStore) {
    return new DestinationChannel(destination, cluster, group, number, nextView, nextStore);
  }

  public EffectId effectId(long sequence) {
    return new EffectId(cluster, group, number, sequence);
  }
}
