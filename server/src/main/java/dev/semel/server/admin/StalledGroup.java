package dev.semel.server.admin;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why a group that has a majority up chooses no primary, and what an operator can do about it. */
public enum StalledGroup {
  RESTARTED(
      """
      A group whose running members have all restarted or were cut off cannot tell whether their
      disks have gone back in time. Start every node that it waits for; one whose data is gone for
      good, on an empty folder. Otherwise it goes on by itself after the cluster file's
      `restart-wait`, which is 60s unless set. To end a longer wait without those nodes, shorten
      that setting and restart the running ones."""),
  COPIES(
      """
      A copied data folder may lack acknowledged commands, so a group needs a majority of its members
      on their own files. Start those that are down. If there are too few, stop every node, make an
      archive with `semel backup import DIR...` from all the folders, and run `semel restore`."""),
  LOST_COMMIT(
      """
      A group has stopped because it went on from an old disk, and two of its nodes now hold
      different acknowledged commands. They cannot be merged. Stop every node and run
      `semel backup import DIR...` on all the folders, which lists the histories to choose from. Then
      run `semel restore`.""");

  private final String advice;

  StalledGroup(String advice) {
    this.advice = advice;
  }

  public String advice() {
    return advice;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
