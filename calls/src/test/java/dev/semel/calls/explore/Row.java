package dev.semel.calls.explore;

import dev.semel.calls.CallEvent.Restarted;
import dev.semel.calls.CallEvent.Restored;
import dev.semel.format.effect.EffectProgress;
import org.jspecify.annotations.Nullable;

/**
 * All that the log says of the call.
 *
 * @param restart the earliest restart of every member that has not been released
 * @param restore a restore that a later primary must still tell the rules of
 */
record Row(
    EffectProgress progress,
    boolean isRepeat,
    Flag cancelled,
    Flag idInDoubt,
    @Nullable Restarted restart,
    @Nullable Restored restore) {
  static final Row EMITTED = new Row(EffectProgress.PLAIN, false, Flag.NO, Flag.NO, null, null);

  enum Flag {
    NO,
    YES,
    /** It was set before an operator's repeat. */
    OVERRULED,
    /** Of an ID in doubt: a dropped call with its once name has had its key. */
    SHARED_KEY;

    Flag repeated() {
      return this == NO ? NO : OVERRULED;
    }
  }

  Row with(EffectProgress next) {
    return new Row(next, isRepeat, cancelled, idInDoubt, restart, restore);
  }

  Row withRestart(@Nullable Restarted next) {
    return new Row(progress, isRepeat, cancelled, idInDoubt, next, restore);
  }

  Row withRestore(@Nullable Restored next, Flag nextIdInDoubt) {
    return new Row(progress, isRepeat, cancelled, nextIdInDoubt, restart, next);
  }

  Row cancel() {
    return new Row(progress, isRepeat, Flag.YES, idInDoubt, restart, restore);
  }

  Row repeat() {
    return new Row(progress, true, cancelled.repeated(), idInDoubt.repeated(), restart, restore);
  }
}
