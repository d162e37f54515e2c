package dev.semel.host.loop;

import dev.semel.host.status.ClusterHealth;
import dev.semel.primary.port.DiskRoom;
import dev.semel.vsr.log.Members;
import java.util.function.LongSupplier;

/** What a primary last saw of its members' memory and disks, and what its node has logged since. */
final class GroupRoom {
  private final LongSupplier logPosition;
  private boolean isShort;
  private DiskRoom disk = DiskRoom.AMPLE;
  private long renewedPosition;

  GroupRoom(LongSupplier logPosition) {
    this.logPosition = logPosition;
  }

  void renew(ClusterHealth health, Members members) {
    isShort = health.lacksRoomFor(members);
    disk = health.diskRoomFor(members);
    renewedPosition = logPosition.getAsLong();
  }

  /** Rows that compress well could take the whole reserve between two renewals. */
  boolean isShort() {
    return isShort || !DiskRoom.allows(disk.forOutcomes(), loggedBytes());
  }

  DiskRoom disk() {
    return disk;
  }

  long loggedBytes() {
    return logPosition.getAsLong() - renewedPosition;
  }
}
