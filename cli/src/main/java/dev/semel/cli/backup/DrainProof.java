package dev.semel.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.archive.Drain;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;

/**
 * Judges from the old nodes' answers whether the archive has all that they have acknowledged. It
 * needs only what nodes of every release answer. See
 * journal/decisions/restore/a-take-over-proves-what-it-keeps.md.
 */
final class DrainProof {
  /** Rounds that span more than this may hide a node's restart, or the end of its lease. */
  private static final long LONGEST_SPAN_NANOS = SECONDS.toNanos(10);

  /** The nodes that have answered the last round, and so refuse commands. */
  private Set<Integer> held = Set.of();

  private BitSet unconfirmed = new BitSet();
  private long lastBeganNanos;
  private boolean hasHeardANode;
  private boolean isProved;

  /**
   * Takes one round's answers, by node. A round proves the drain if it confirms every group, and
   * the same nodes have answered the round before. The proof stands while just those go on
   * answering, since they then acknowledge nothing more.
   */
  void onRound(Map<Integer, Drain.Progress> answers, long beganNanos, long endedNanos) {
    boolean isUnbroken =
        !held.isEmpty()
            && held.equals(answers.keySet())
            && endedNanos - lastBeganNanos <= LONGEST_SPAN_NANOS;
    held = Set.copyOf(answers.keySet());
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
