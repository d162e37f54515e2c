package dev.semel.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.archive.Drain;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Judges from the old nodes' answers whether the archive has all that they have acknowledged. It
 * works with nodes of every release. See
 * journal/decisions/restore/a-take-over-proves-what-it-keeps.md.
 */
final class DrainProof {
  /** Rounds that span more than this may hide a lapse, of which earlier releases say nothing. */
  private static final long LONGEST_SPAN_NANOS = SECONDS.toNanos(10);

  /** The nodes that have answered the last round, and since when each refuses commands. */
  private Map<Integer, Long> held = Map.of();

  private BitSet unconfirmed = new BitSet();
  private long lastBeganNanos;
  private boolean hasHeardANode;
  private boolean isProved;

  /**
   * Takes one round's answers, by node. A round proves the drain if it confirms every group, and
   * the same nodes have answered the round before. The proof stands while just those go on
   * answering with no break, since they then acknowledge nothing more.
   */
  void onRound(Map<Integer, Drain.Progress> answers, long beganNanos, long endedNanos) {
    Map<Integer, Long> since = new TreeMap<>();
    answers.forEach((node, answer) -> since.put(node, answer.sinceNanos()));
    boolean isUnbroken =
        !held.isEmpty() && held.equals(since) && endedNanos - lastBeganNanos <= LONGEST_SPAN_NANOS;
    held = since;
    lastBeganNanos = beganNanos;
    if (!answers.isEmpty()) {
      hasHeardANode = true;
      unconfirmed = new BitSet();
      answers.values().forEach(it -> unconfirmed.set(0, it.groups()));
      answers.values().forEach(it -> it.drained().forEach(unconfirmed::clear));
    }
    boolean isDrained =
        unconfirmed.isEmpty() && answers.values().stream().noneMatch(Drain.Progress::uploading);
    isProved = isUnbroken && (isProved || isDrained);
  }

  boolean isProved() {
    return isProved;
  }

  /** Whether any old node has shown that it runs. */
  boolean hasHeardANode() {
    return hasHeardANode;
  }

  /** The subject of a sentence: what has given no proof. */
  String unproved() {
    return unconfirmed.isEmpty() ? "the old nodes" : "the old groups " + unconfirmed;
  }
}
