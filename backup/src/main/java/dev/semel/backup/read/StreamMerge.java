package dev.semel.backup.read;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Span;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.layout.StreamSegment.Run;
import dev.semel.backup.store.BadArchive;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the runs of several streams into each group's order. It reads segments by their nodes' wall
 * clocks, which is nearly that order. A run that comes early is read again in its turn, so wrong
 * clocks cost time and little memory.
 */
final class StreamMerge {
  private record Head(int node, long number, ReadAhead rest, StreamSegment segment) {}

  private record Early(long firstOp, int node, long number, int index) {}

  private final ArchivedHistory history;
  private final Executor readers;
  private final long[] reachedOps;
  private final long[] throughOps;

  /** The hash of each group's last entry that was taken, or 0. */
  private final long[] hashes;

  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(Comparator.comparingLong(head -> head.segment().wallMillis()));
  private final List<PriorityQueue<Early>> early = new ArrayList<>();
  private final ArrayDeque<Run> ready = new ArrayDeque<>();

  StreamMerge(
      ArchivedHistory history,
      long[] afterOps,
      long[] afterHashes,
      long[] throughOps,
      Executor readers) {
    this.readers = readers;
    this.history = history;
    this.throughOps = throughOps;
    reachedOps = afterOps.clone();
    hashes = afterHashes.clone();
    for (int group = 0; group < afterOps.length; group++) {
      early.add(new PriorityQueue<>(Comparator.comparingLong(Early::firstOp)));
    }
  }

  /** Adds a stream's segments, from the first that has an entry which is wanted. */
  void add(int node, long first, long last) throws IOException {
    long start = firstWanted(node, first, last);
    advance(node, start, new ReadAhead(history.stream(node), start, last, readers));
  }

  private long firstWanted(int node, long first, long last) throws IOException {
    try {
      return history.stream(node).searchPastStrays(first, last, this::isWanted);
    } catch (BadArchive fault) {
      // Pruning may have gone on. As in any search, an unwanted segment rules out all before it.
      long kept = history.keptStreams().getOrDefault(node, Span.EMPTY).first();
      if (kept <= first || isWanted(history.stream(node).get(kept))) {
        throw fault;
      }
      return firstWanted(node, kept, last);
    }
  }

  /** Whether the stream has a wanted entry up to the end of this segment. */
  private boolean isWanted(StreamSegment segment) {
    return segment.marks().stream()
        .anyMatch(mark -> isOpen(mark.group()) && mark.lastOp() > reachedOps[mark.group()]);
  }

  long[] reachedOps() {
    return reachedOps;
  }

  /** Null once no group can go further. */
  @Nullable Run next() throws IOException {
    while (ready.isEmpty()
        && !heads.isEmpty()
        && IntStream.range(0, reachedOps.length).anyMatch(this::isOpen)) {
      Head head = heads.remove();
      List<Run> runs = head.segment().runs();
      for (int index = 0; index < runs.size(); index++) {
        Run run = runs.get(index);
        long firstOp = run.entries().getFirst().op();
        if (firstOp <= reachedOps[run.group()] + 1) {
          take(run);
        } else if (firstOp <= throughOps[run.group()]) {
          early.get(run.group()).add(new Early(firstOp, head.node(), head.number(), index));
        }
      }
      advance(head.node(), head.number() + 1, head.rest());
    }
    Run next = ready.poll();
    if (next != null) {
      takeOneEarly(next.group());
    }
    return next;
  }

  private boolean isOpen(int group) {
    return reachedOps[group] < throughOps[group];
  }

  private void advance(int node, long number, ReadAhead stream) throws IOException {
    StreamSegment segment = stream.next();
    if (segment != null) {
      heads.add(new Head(node, number, stream, segment));
    }
  }

  private void takeOneEarly(int group) throws IOException {
    PriorityQueue<Early> waiting = early.get(group);
    long before = reachedOps[group];
    while (reachedOps[group] == before
        && !waiting.isEmpty()
        && waiting.element().firstOp() <= before + 1) {
      Early run = waiting.remove();
      take(history.stream(run.node()).get(run.number()).runs().get(run.index()));
    }
  }

  private void take(Run run) {
    int group = run.group();
    List<Entry> fresh =
        run.entries().stream()
            .filter(entry -> entry.op() > reachedOps[group] && entry.op() <= throughOps[group])
            .toList();
    // A cluster whose disks were put back goes on with other entries, which is a gap like any
    // other.
    if (!fresh.isEmpty() && fresh.getFirst().follows(hashes[group])) {
      hashes[group] = fresh.getLast().hash();
      reachedOps[group] = fresh.getLast().op();
      ready.add(new Run(group, fresh));
    }
  }
}
