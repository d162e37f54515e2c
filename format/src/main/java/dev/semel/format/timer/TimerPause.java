package dev.semel.format.timer;

import dev.semel.base.ByteReader;
import dev.semel.format.Fields;
import dev.semel.format.GroupField;

/** Whether a group's timers may fire. The order is part of the format. */
public enum TimerPause {
  NONE,
  OPERATOR,
  /** The commands that a restore has lost may have unscheduled some of them. */
  RESTORE;

  private static final TimerPause[] ALL = values();

  public static TimerPause of(Fields<GroupField> fields) {
    byte[] stored = fields.bytes(GroupField.TIMER_PAUSE);
    return stored.length == 0 ? NONE : new ByteReader(stored).oneOf(ALL);
  }

  /** The value of {@link GroupField#TIMER_PAUSE}. */
  @SuppressWarnings("EnumOrdinal")
  public byte[] encode() {
    return this == NONE ? new byte[0] : new byte[] {(byte) ordinal()};
  }
}
