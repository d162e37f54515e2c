package dev.semel.backup.layout;

import dev.semel.backup.layout.HistoryManifest.Span;
import dev.semel.backup.store.BadArchive;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Deletes what no restore to a recent time needs. Several nodes may do so at once. */
public final class Retention {
  /** A reader that has just listed the latest manifest must still find it. */
  private static final int SPARE_MANIFESTS = 8;

  /**
   * What a pruning keeps.
   *
   * @param firsts by group, the first checkpoint
   */
  private record Plan(
      HistoryManifest manifest,
      Map<Integer, ArchivedCheckpoint> firsts,
      Predicate<StreamSegment> needed) {}

  private Retention() {}

  /**
   * Stores a manifest, and deletes what it leaves out. Each group keeps its last checkpoint from
   * before the cut-off and all that follows, and so always its latest, whatever the clocks say.
   *
   * @return whether the history reaches back to the cut-off and borrows nothing, so that its
   *     ancestors may expire
   */
  public static boolean prune(
      ArchivedHistory history,
      HistoryManifest.Description description,
      long wallMillis,
      long cutOffMillis)
      throws IOException {
    HistoryManifest whole = history.nextManifest(description, wallMillis);
    long lastManifest = whole.number() - 1;
    try {
      Plan plan = plan(history, whole, cutOffMillis);
      if (history.isSealed() || !publish(history, plan.manifest(), whole)) {
        return false;
      }
      lastManifest++;
      delete(history, plan);
      return plan.firsts().values().stream()
              .filter(it -> it.wallMillis() <= cutOffMillis && !it.borrows())
              .count()
          == description.groups();
    } catch (BadArchive fault) {
      if (history.manifests().last() <= lastManifest) {
        throw fault;
      }
      return false; // Another node has pruned meanwhile, and may have deleted what this one read.
    }
  }

  /**
   * A full store has no room for the manifest that would let it be pruned. The spare manifests are
   * its ballast, and each that is stored puts one back.
   */
  private static boolean publish(
      ArchivedHistory history, HistoryManifest pruned, HistoryManifest whole) throws IOException {
    for (int deleted = 0; ; deleted++) {
      try {
        return history.publish(pruned);
      } catch (IOException failure) {
        if (failure instanceof BadArchive
            || pruned.equals(whole)
            || deleted == SPARE_MANIFESTS
            || !history.deleteSpareManifest()) {
          throw failure;
        }
      }
    }
  }

  private static Plan plan(ArchivedHistory history, HistoryManifest whole, long cutOffMillis)
      throws IOException {
    long[] firstOps = new long[whole.description().groups()];
    Map<Integer, ArchivedCheckpoint> firsts = new TreeMap<>();
    List<Span> checkpoints = new ArrayList<>(whole.checkpoints());
    for (int group = 0; group < firstOps.length; group++) {
      Span kept = checkpoints.get(group);
      if (kept.last() > 0) {
        Series<ArchivedCheckpoint> series = history.checkpoints(group).series();
        ArchivedCheckpoint first =
            series.get(
                series.search(kept.first() + 1, kept.last(), it -> it.wallMillis() > cutOffMillis)
                    - 1);
        firsts.put(group, first);
        firstOps[group] = first.op();
        checkpoints.set(group, new Span(first.number(), kept.last()));
      }
    }
    Predicate<StreamSegment> needed =
        segment ->
            segment.marks().stream().anyMatch(mark -> mark.lastOp() > firstOps[mark.group()]);
    Map<Integer, Span> streams = new TreeMap<>();
    for (int node : whole.streams().keySet()) {
      Span kept = whole.stream(node);
      // The last two stay, since they may be the stream's final marks and its seal.
      streams.put(
          node,
          new Span(
              history.stream(node).searchPastStrays(kept.first(), kept.last() - 2, needed),
              kept.last()));
    }
    return new Plan(
        new HistoryManifest(
            whole.number(), whole.wallMillis(), whole.description(), streams, checkpoints),
        firsts,
        needed);
  }

  private static void delete(ArchivedHistory history, Plan plan) throws IOException {
    for (Map.Entry<Integer, Span> stream : plan.manifest().streams().entrySet()) {
      Series<StreamSegment> series = history.stream(stream.getKey());
      Span kept = stream.getValue();
      series.deleteBefore(kept.first());
      if (kept.first() + 1 == kept.last()) {
        history.fillStream(stream.getKey(), fillersAfter(series, kept, plan.needed()));
      }
    }
    for (Map.Entry<Integer, ArchivedCheckpoint> first : plan.firsts().entrySet()) {
      history
          .checkpoints(first.getKey())
          .deleteBefore(first.getValue().number(), first.getValue().parts());
    }
    history.manifests().deleteBefore(plan.manifest().number() - SPARE_MANIFESTS);
  }

  /**
   * The empty segments after which the next pruning can delete a stream's last, expired entries.
   * There are no more than that needs, because the first must stay: an idle writer learns of them
   * by finding its next number taken.
   */
  private static List<Long> fillersAfter(
      Series<StreamSegment> stream, Span pair, Predicate<StreamSegment> needed) throws IOException {
    StreamSegment last = stream.get(pair.last());
    StreamSegment before = stream.get(pair.first());
    if (needed.test(last) || needed.test(before)) {
      return List.of();
    } else if (!last.runs().isEmpty()) {
      return List.of(pair.last() + 1, pair.last() + 2);
    }
    return before.runs().isEmpty() ? List.of() : List.of(pair.last() + 1);
  }
}
