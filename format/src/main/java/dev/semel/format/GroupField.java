package dev.semel.format;

import dev.semel.format.entry.FullRestart;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.entry.KeyBasis;
import dev.semel.format.entry.RestoreDoubts;

/** The optional fields of the {@link GroupMetadata}, which every checkpoint rewrites. */
public enum GroupField implements Fields.Field {
  /** The last {@link FullRestart}. */
  FULL_RESTART(5),
  /** The {@link Deployment} whose jars the group runs. */
  DEPLOYMENT(3),
  /** The {@link JarSettings} of that deployment, from feature level 12 on. */
  DEPLOYED_SETTINGS(90),

  /** The group time in seconds before which no new lifetime starts. */
  LIFETIMES_START(20),

  /** The latest bucket until which a timer has pinned a record. */
  LATEST_PIN(21),
  /** Bounds on the wall time less the group time, at the moments when timers were set. */
  PIN_OFFSETS(37),
  /** The group time in seconds by which a purge last asked the stores to erase. */
  LAST_ERASURE(38),
  /** 1 once the refusals that purges of level 7 left whole have been looked for. */
  OLD_PURGES_CHECKED(55),
  /** See {@link Attachment}. */
  ATTACHMENT(12),
  /** The {@link RestoreDoubts}. */
  RESTORE_DOUBTS(8),
  /** 1 once the group has sent or received a message. Until then a new primary looks for none. */
  USES_MESSAGES(16),
  /**
   * The last sequence of a message at the latest restore after which another history may have gone
   * on.
   */
  DOUBTED_MESSAGES(17),
  /** Why no timer fires, if they are paused. */
  TIMER_PAUSE(14),
  /**
   * A wall time by which every history that a restore left behind had stopped. It is {@link
   * Long#MAX_VALUE} until that is known.
   */
  TWINS_END(15),
  /** The length in seconds of the periods that commands' roots are drawn from, if it is known. */
  ROOT_PERIOD(64),
  /** The {@link KeyBasis} of the {@link #RESTORE_DOUBTS}. */
  KEY_BASIS(65),
  /** 1 in a drill, whose log may have had no destination to carry the hold. */
  DRILL(22),
  /** The op of a {@link #FULL_RESTART}, and a wall time by which its lost history had stopped. */
  RESTART_END(18),
  /** The dated epochs of a group that uses messages. */
  EPOCHS(47),
  /**
   * If the group was restored before it reached {@link FeatureLevel#CALL_SHAPES}, the group time in
   * seconds until which it still draws timers' roots from their names.
   */
  NAMED_ROOTS_END(26),

  /** The group time in seconds until which members keep a part of their logs for its feed. */
  FEED_END(28),
  ;

  private final int tag;

  GroupField(int tag) {
    this.tag = tag;
  }

  @Override
  public int tag() {
    return tag;
  }
}
