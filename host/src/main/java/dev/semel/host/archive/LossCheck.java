package dev.semel.host.archive;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HeldOps;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StreamNumbers;
import dev.semel.host.wire.ArchiveNews.Reached;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether the archive still has the objects that a node relies on. Every call blocks. */
record LossCheck(Archive archive, ArchivedHistory history) {
  private static final Logger LOG = LoggerFactory.getLogger(LossCheck.class);

  /** See {@link KnownArchive#fingerprint}. */
  long fingerprint() throws IOException {
    return archive.fingerprint() + history.notes().hashCode();
  }

  boolean isUnchanged(KnownArchive known) throws IOException {
    return fingerprint() == known.fingerprint && !hasLost(known, List.of());
  }

  /**
   * Throws if a segment could not be confirmed because of another node's note. To store it and take
   * it back would need a further note, which would do the same to the other nodes, without end.
   */
  void checkBeforeWriting(KnownArchive known, List<Reached> starts) throws IOException {
    if (isOutdated(known, foreign(known, starts))) {
      throw new IOException("it has changed since this node read it");
    }
    known.writtenAfter = known.lastSegment;
  }

  /**
   * Throws unless the segment that was just stored has its predecessors, and is in no copy. A check
   * before the write would miss storage that is put back between the two.
   *
   * @param starts where its groups' entries go on from
   */
  void confirm(KnownArchive known, List<Reached> starts) throws IOException {
    List<Reached> foreign = foreign(known, starts);
    if (hasLost(known, foreign)
        || isOutdated(known, foreign)
        || !archive.origins().covers(known.origins)) {
      throw new IOException("it no longer holds what this node had seen in it");
    }
  }

  /**
   * If the archive has gone back, removes the segment that this node has just written and could not
   * confirm, and notes how far the archive had been. The note makes every node forget what it knew,
   * and upload again.
   */
  void noteAnyLoss(KnownArchive known, RandomGenerator random) throws IOException {
    int stream = known.lastSegment.stream();
    long unconfirmed = known.lastSegment.number() + 1;
    if ((hasLost(known, known.all())
            || (fingerprint() != known.fingerprint && history.stream(stream).has(unconfirmed))
            || StreamNumbers.isAbandoned(stream, history.streams()))
        && !history.isSealed()) {
      LOG.warn(
          "the archive has lost objects or was replaced, and is incomplete until it has caught up");
      if (known.lastSegment.equals(known.writtenAfter)) {
        history.takeBack(stream, unconfirmed);
      }
      history.note(HexFormat.of().toHexDigits(random.nextLong()), Shortfall.ofLoss(known.ops()));
    }
  }

  /**
   * Takes back each stream's last segment if it is damaged, since no node could open beside it. It
   * may have held any group's end, so the note stands until each group has gone further.
   */
  void takeBackDamagedEnds(int groups) throws IOException {
    // Abandoning a stream reads its successor's first segment, so a successor is mended first.
    for (int stream : history.streams().reversed()) {
      long last = history.stream(stream).last();
      if (history.isDamaged(stream, last) && !history.isSealed() && !history.isImported()) {
        LOG.warn(
            "the archive's object {} is damaged, so new checkpoints will replace it",
            history.stream(stream).nameOf(last));
        List<Long> held = HeldOps.read(history.skippingBadObjects(), groups).highest();
        history.note(
            "damaged-" + stream + "-" + last,
            Shortfall.ofLoss(held.stream().map(op -> op + 1).toList()));
        history.takeBack(stream, last);
      }
    }
  }

  private static List<Reached> foreign(KnownArchive known, List<Reached> starts) {
    return starts.stream()
        .filter(it -> it.op() >= 0 && it.stream() != known.lastSegment.stream())
        .toList();
  }

  /** A node that has noted a loss uses the lost numbers again, so their names prove nothing. */
  private boolean isOutdated(KnownArchive known, List<Reached> foreign) throws IOException {
    return !foreign.isEmpty() && fingerprint() != known.fingerprint;
  }

  private boolean hasLost(KnownArchive known, List<Reached> relied) throws IOException {
    KnownArchive.Segment own = known.lastSegment;
    Map<Integer, Long> segments = new TreeMap<>(Map.of(own.stream(), own.number()));
    for (Reached each : relied) {
      if (each.stream() != Reached.CHECKPOINT) {
        segments.merge(each.stream(), each.object(), Math::max);
      } else if (each.op() >= 0 && history.hasLostCheckpoint(each.group(), each.object())) {
        return true;
      }
    }
    for (Map.Entry<Integer, Long> last : segments.entrySet()) {
      if (history.hasLostSegment(last.getKey(), last.getValue())) {
        return true;
      }
    }
    return false;
  }
}
