package dev.semel.vsr.log;

/**
 * One replica of a group, identified by its node and its disk. A node that comes back with another
 * disk is another member.
 *
 * @param node the node's number in the cluster map
 * @param disk the random identity of its data folder
 */
public record Member(int node, long disk) {
  @Override
  public String toString() {
    return node + "/" + Long.toHexString(disk);
  }
}
