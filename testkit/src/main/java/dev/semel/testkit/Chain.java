package dev.semel.testkit;

import dev.semel.format.AppKey;
import dev.semel.format.effect.KeptNames;
import java.util.HashSet;
import java.util.Set;

/**
 * What a run inherits from the earlier runs of its chain.
 *
 * @param names the records that they have used; none if it keeps its whole key
 * @param hops the length of the line of messages that began it
 */
record Chain(Set<Store.Name> names, boolean keepsWholeKey, int hops) {
  static Chain begin(int hops) {
    return new Chain(Set.of(), false, hops);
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
        KeptNames.NONE.with(appKey, all.stream().map(it -> appKey.record(it.record())).toList());
    return keepsWholeKey || kept.isWholeKey()
        ? new Chain(Set.of(), true, hops)
        : new Chain(all, false, hops);
  }
}
