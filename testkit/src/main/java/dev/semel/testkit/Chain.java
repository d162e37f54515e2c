package dev.semel.testkit;

import dev.semel.app.ChainNames;
import dev.semel.app.RunOrigin;
import dev.semel.format.AppKey;
import dev.semel.format.effect.KeptNames;
import java.util.HashSet;
import java.util.Set;

/**
 * What a run inherits from the earlier runs of its chain.
 *
 * @param names the records that they have used; none if it keeps its whole key
 * @param areNamesUnknown whether it began with a stored effect, so that its timers too keep the
 *     whole key
 * @param hops the length of the line of messages that began it
 */
record Chain(Set<Store.Name> names, boolean keepsWholeKey, boolean areNamesUnknown, int hops) {
  static Chain begin(int hops) {
    return new Chain(Set.of(), false, false, hops);
  }

  static Chain ofStored(RunOrigin origin) {
    return new Chain(Set.of(), true, true, origin.inherited().hops());
  }

  Set<Store.Name> namesWith(Set<Store.Name> used) {
    Set<Store.Name> all = new HashSet<>(names);
    all.addAll(used);
    return all;
  }

  /** This chain after a run that has used these records. */
  Chain after(AppKey appKey, Set<Store.Name> used) {
    Set<Store.Name> all = namesWith(used);
    KeptNames kept =
        ChainNames.add(
            KeptNames.NONE, appKey, all.stream().map(it -> appKey.record(it.record())).toList());
    return keepsWholeKey || kept.isWholeKey()
        ? new Chain(Set.of(), true, areNamesUnknown, hops)
        : new Chain(all, false, false, hops);
  }
}
