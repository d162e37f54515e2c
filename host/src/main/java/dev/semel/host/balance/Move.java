package dev.semel.host.balance;

import dev.semel.vsr.log.Member;

/**
 * A hand-over of one of this node's groups.
 *
 * @param offered the group's requests a second
 */
public record Move(int group, Member to, long offered, String reason) {
  static final String SPREADING = "to spread the load";

  boolean isOptional() {
    return reason.equals(SPREADING);
  }
}
