package dev.semel.vsr.log;

/**
 * One replica of a group, identified by its node and its disk. A node that comes back with another
 * disk is another member.
 *
 * @param node the node's number in the cluster map
 * @param disk the random identity of its data folder
 */
public record Member(int node, long disk) {
  /** A record's own is many times slower until it is compiled, as it seldom is at a fail-over. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Member member && node == member.node && disk == member.disk;
  }

  @Override
  public int hashCode() {
    return 31 * node + Long.hashCode(disk);
  }

  @Override
  public String toString() {
    return node + "/" + Long.toHexString(disk);
  }
}
