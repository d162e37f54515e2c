package dev.semel.host.archive;

import dev.semel.backup.layout.Mark;
import dev.semel.host.wire.ArchiveNews.Reached;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * How far one archive is known to restore each group, which is never further than it does. The
 * control loop writes it, and any thread may read it.
 */
final class KnownArchive {
  record Segment(int stream, long number) {}

  final long id;

  /** See {@link dev.semel.backup.layout.Origins#all}. */
  volatile List<Long> origins = List.of();

  /**
   * It changes when a copy replaces the archive, or a node notes a loss. What was known of the
   * archive need not hold then.
   */
  final long fingerprint;

  private final AtomicReferenceArray<Reached> reached;

  /**
   * By group, twice the number of the latest checkpoint that was read, and 1 if it borrows none.
   */
  private final AtomicLongArray latestParts;

  /** The last segment of this node's that it has relied on. */
  volatile Segment lastSegment = new Segment(0, 0);

  /** The segment after which this node last began to write. It may delete only that write. */
  volatile Segment writtenAfter = new Segment(0, -1);

  /**
   * By stream, the last segment that is known to have been stored. Only the control loop uses it.
   */
  final Map<Integer, Long> streamEnds = new TreeMap<>();

  /** The same for each group's checkpoints. */
  final Map<Integer, Long> lastCheckpoints = new TreeMap<>();

  /** Whether the node has since found another archive, or a note. Only the control loop uses it. */
  boolean isReplaced;

  KnownArchive(long id, long fingerprint, int groups) {
    this.id = id;
    this.fingerprint = fingerprint;
    latestParts = new AtomicLongArray(groups);
    reached =
        new AtomicReferenceArray<>(
            IntStream.range(0, groups)
                .mapToObj(group -> new Reached(group, -1, 0, 0, 0))
                .toArray(Reached[]::new));
  }

  /** The op is -1 while no checkpoint of the group is known. */
  Reached of(int group) {
    return reached.get(group);
  }

  void learn(Reached news) {
    if (news.stream() != Reached.CHECKPOINT) {
      streamEnds.merge(news.stream(), news.object(), Math::max);
    } else {
      lastCheckpoints.merge(news.group(), news.object(), Math::max);
    }
    if (news.group() < reached.length() && news.op() > of(news.group()).op()) {
      reached.set(news.group(), news);
    }
  }

  /** From any thread. */
  void learnParts(int group, long checkpoint, boolean borrows) {
    latestParts.accumulateAndGet(group, 2 * checkpoint + (borrows ? 0 : 1), Math::max);
  }

  /** Whether the group is known to have a checkpoint that borrows nothing. No later one does. */
  boolean ownsParts(int group) {
    return latestParts.get(group) % 2 == 1;
  }

  /** A mark has 0 where no checkpoint was known. */
  void learn(Mark mark, int stream, long segment) {
    if (mark.archivedOp() > 0) {
      learn(new Reached(mark.group(), mark.archivedOp(), mark.archivedHash(), stream, segment));
    }
  }

  /** The op of each group. */
  List<Long> ops() {
    return all().stream().map(Reached::op).toList();
  }

  List<Reached> all() {
    return IntStream.range(0, reached.length()).mapToObj(this::of).toList();
  }
}
