package dev.semel.app;

import dev.semel.api.ReservedNames;
import dev.semel.api.Transaction;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.KeptNames;
import java.util.List;
import java.util.function.Supplier;

/** Which records a chain keeps where libraries take part, on a primary and in the test kit. */
public final class ChainNames {
  /** With a timer's command, names no record, and says that this command has fired on the way. */
  private static final String FIRED = "~fired/";

  private ChainNames() {}

  /**
   * Has a timer's run keep what its timer has kept, if it leaves anything waiting. Call it when the
   * command has returned. A command that fires again hands on nothing from before, since a flow
   * that repeats itself would otherwise keep its records for good. See
   * journal/decisions/storage/records-through-timers.md.
   */
  public static void handOn(
      Transaction run, Decision<?> decision, String command, Supplier<List<String>> keptByTimer) {
    if (decision.purges() || !leadsOn(decision, command)) {
      return;
    }
    List<String> names = keptByTimer.get();
    if (!names.contains(FIRED + command)) {
      names.stream().filter(it -> !ReservedNames.isBookkeeping(it)).forEach(run::keep);
    }
    run.keep(FIRED + command);
  }

  private static boolean leadsOn(Decision<?> decision, String command) {
    return decision.effects().stream().anyMatch(it -> it.intent().hasHandler())
        || decision.timers().stream()
            .anyMatch(it -> it.schedules() && !it.command().equals(command));
  }

  /**
   * Whether nothing says which records the runs before this effect have used. A stored effect has
   * none, or those of the run that released it.
   */
  public static boolean areUnknown(EffectRow effect) {
    return ReservedNames.releasesStored(effect.intent().handler()) || KeptNames.areUnknown(effect);
  }

  /** Those that the chain has used up to this effect. */
  public static KeptNames usedBefore(EffectRow effect) {
    return ReservedNames.releasesStored(effect.intent().handler())
        ? KeptNames.WHOLE_KEY
        : KeptNames.of(effect);
  }

  /** Those that an open effect keeps, for its own chain and for any that waits behind it. */
  public static KeptNames keptBy(EffectRow effect) {
    return mayHoldUpOthers(effect) ? KeptNames.WHOLE_KEY : KeptNames.of(effect);
  }

  /** Whether a stored effect of its key may wait for this one. */
  public static boolean mayHoldUpOthers(EffectRow effect) {
    return ReservedNames.mayHoldUpOthers(effect.intent().handler());
  }

  /**
   * As {@link KeptNames#with}. The libraries' records never expire, and are named only so that they
   * are read ahead. So they give up their room to the application's.
   */
  public static KeptNames add(KeptNames before, AppKey appKey, List<byte[]> rowKeys) {
    KeptNames all = before.with(appKey, rowKeys);
    return !all.isWholeKey() || before.isWholeKey()
        ? all
        : KeptNames.NONE
            .with(appKey, withoutBookkeeping(before.rowKeys(appKey)))
            .with(appKey, withoutBookkeeping(rowKeys));
  }

  private static List<byte[]> withoutBookkeeping(List<byte[]> rowKeys) {
    return rowKeys.stream().filter(it -> !ReservedNames.isBookkeeping(AppKey.nameOf(it))).toList();
  }
}
