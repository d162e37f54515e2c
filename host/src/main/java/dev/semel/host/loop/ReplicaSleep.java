package dev.semel.host.loop;

import dev.semel.engine.GroupEngine;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.KnownCluster;
import dev.semel.vsr.Replica;
import dev.semel.vsr.commit.Primary;

/**
 * Decides how long a replica can do without ticks. A primary sleeps once its engine is idle and its
 * backups know it, and they sleep while it does. Whatever it then is asked for, or any change in
 * its {@link Surroundings}, brings a tick at once.
 */
final class ReplicaSleep {
  private final Replica replica;
  private final KnownCluster cluster;
  private long primaryNanos;
  private int membersUp;

  ReplicaSleep(Replica replica, KnownCluster cluster) {
    this.replica = replica;
    this.cluster = cluster;
  }

  /** A primary sleeps only straight after a {@link #review}, which has seen the latest news. */
  void onTick() {
    primaryNanos = 0;
  }

  /** {@code settled} says that the group's members and its archive are as they should be. */
  void review(GroupEngine engine, Primary primary, boolean settled) {
    int up = cluster.health().upAmong(replica.members()).size();
    if (up > membersUp) {
      engine.stir(); // A member that was cut off vouches again only once it has seen a commit.
    }
    membersUp = up;
    long nanos = settled ? engine.sleepNanos() : 0;
    primaryNanos = nanos >= GroupStatus.PERIOD_NANOS && primary.trySleep() ? nanos : 0;
  }

  /** A primary sleeps only on the loop that sends the pulses. */
  void beforeMove() {
    Primary primary = replica.primaryRole();
    if (primary != null) {
      primary.wake();
    }
  }

  long nanos() {
    return replica.followsSleepingPrimary() ? Long.MAX_VALUE : primaryNanos;
  }
}
