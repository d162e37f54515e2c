package dev.semel.format.effect;

import dev.semel.format.Fields;
import dev.semel.format.entry.RestoreDoubts;

/** The optional fields of an {@link EffectRow}. */
public enum EffectField implements Fields.Field {
  /** A {@link Lineage}. */
  LINEAGE(1),
  // Tags 2, 40 and 41 are retired. Levels 5 to 11 stored them, and they are ignored.

  /** The {@link KeptNames}, if it has an outcome handler. */
  KEPT(4),
  /** 1 plus its repeats at the time when it was cancelled, or its deadline passed. */
  CANCELLED(5),
  /**
   * How many {@link RestoreDoubts} there were when an operator had this effect or an ancestor sent.
   */
  DOUBTS_CLEARED(8),
  /** The hops of the message whose command began this chain, if one did. */
  HOPS(16),
  /** 1 if a timer's command began this chain. */
  TIMED(17),
  /** The W3C traceparent of the sampled command that led to it. */
  TRACE(26),
  /** As {@link #TWIN_MILLIS}, for a history that was lost when every member restarted. */
  RESTART_MILLIS(18),
  /**
   * If its chain began after a restore, and a lost history may have begun that chain too, the
   * earliest wall time at which it can have.
   */
  TWIN_MILLIS(9),
  /** The ID of its key's purge, if that still had a row when this was emitted. */
  AFTER_PURGE(37),
  /** 1 once its key has been purged, so that nothing of it is kept when it closes. */
  ORPHAN(48),
  /** 1 if it lacks {@link #KEPT} because its chain has used too many names, and not for its age. */
  MANY_NAMES(49),
  /** Its {@link OnceName}, for as long as it holds that name's permanent row. */
  ONCE_NAME(70),
  /** The idempotency key that was derived from that name, if its destination takes one. */
  ONCE_KEY(71),
  /** Its {@link JoinPlace}. */
  JOIN(72),
  /** 1 if an effect of a sequence or a saga has led to it, so that other commands may have too. */
  SHARED(73),
  /** See {@link ChosenByTiming}. Only a run that may have a twin sets it. */
  BY_TIMING(74),
  /** How many {@link RestoreDoubts} there were, if its chain {@link RestoreDoubts#isNew}. */
  AFTER_RESTORES(75),
  ;

  private final int tag;

  EffectField(int tag) {
    this.tag = tag;
  }

  @Override
  public int tag() {
    return tag;
  }
}
