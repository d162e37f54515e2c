package dev.semel.backup.read;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.HistoryManifest.Span;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.Series;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StreamEnd;
import dev.semel.backup.layout.StreamNumbers;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.store.BadArchive;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One history, as far as its streams reached when this reader was made. Thread-safe. */
public final class HistoryReader {
  private final ArchivedHistory history;
  private final HistoryManifest manifest;
  private final SortedMap<Integer, StreamEnd> ends;

  /** Takes runs of entries. Each group's come in order, with no gap and no overlap. */
  public interface Sink {
    void accept(StreamSegment.Run run) throws IOException;
  }

  /** Throws {@link BadArchive} if the history has no manifest, or has lost the end of a stream. */
  public HistoryReader(ArchivedHistory history) throws IOException {
    this.history = history;
    HistoryManifest latest = history.manifests().latest();
    if (latest == null) {
      throw new BadArchive(
          "the history has no manifest: its first upload, import or copy has not finished");
    }
    manifest = latest;
    ends = history.streamEnds();
    for (int node : manifest.streams().keySet()) {
      StreamEnd end = ends.get(node);
      long listed = manifest.stream(node).last();
      if (listed > (end == null ? 0 : end.number() + (end.sealed() ? 1 : 0))
          && !history.skipsBadObjects()
          && !StreamNumbers.isAbandoned(node, ends.keySet())) {
        throw BadArchive.object(history.stream(node).nameOf(listed), "is missing");
      }
    }
  }

  public HistoryManifest manifest() {
    return manifest;
  }

  public SortedMap<Integer, StreamEnd> streamEnds() {
    return ends;
  }

  /** The numbers of a group's checkpoints that are kept. There is at least one. */
  private Span keptCheckpoints(int group) throws IOException {
    Span listed = manifest.checkpoints().get(group);
    long last = Math.max(listed.last(), history.checkpoints(group).series().last());
    if (last == 0) {
      throw new BadArchive(
          "the archive has no checkpoint of group "
              + group
              + ": its first upload has not finished");
    }
    return new Span(listed.first(), last);
  }

  /** A group's checkpoints, oldest first. There is at least one. */
  public List<ArchivedCheckpoint> checkpoints(int group) throws IOException {
    Span kept = keptCheckpoints(group);
    List<ArchivedCheckpoint> all = new ArrayList<>();
    for (long number = kept.first(); number <= kept.last(); number++) {
      all.add(history.checkpoints(group).series().get(number));
    }
    return all;
  }

  /** The entries before this checkpoint may have expired. */
  public ArchivedCheckpoint firstCheckpoint(int group) throws IOException {
    return history.checkpoints(group).series().get(keptCheckpoints(group).first());
  }

  /** The group's last checkpoint that was made by this time, or else its first. */
  public ArchivedCheckpoint checkpointAt(int group, long wallMillis) throws IOException {
    Span kept = keptCheckpoints(group);
    Series<ArchivedCheckpoint> series = history.checkpoints(group).series();
    long later = series.search(kept.first(), kept.last(), it -> it.wallMillis() > wallMillis);
    return series.get(Math.max(kept.first(), later - 1));
  }

  public GroupEnd end(int group) throws IOException {
    ArchivedCheckpoint latest =
        history.checkpoints(group).series().get(keptCheckpoints(group).last());
    long op = latest.op();
    long commit = latest.op();
    long waitsFromOp = latest.waitsFromOp();
    for (StreamEnd end : ends.values()) {
      for (Mark mark : end.marks()) {
        if (mark.group() == group) {
          op = Math.max(op, mark.archivedOp());
          if (mark.commit() > commit || (mark.commit() == commit && mark.waitsFromOp() == 0)) {
            commit = mark.commit();
            waitsFromOp = mark.waitsFromOp();
          }
        }
      }
    }
    return new GroupEnd(latest, op, Math.min(op, commit), waitsFromOp != 0 && waitsFromOp <= op);
  }

  /** The last committed entry that the streams' marks call archived. It makes no request. */
  public LogPoint markedEnd(int group) {
    long op =
        marksOf(group).mapToLong(it -> Math.min(it.archivedOp(), it.commit())).max().orElse(0);
    return new LogPoint(op, onlyOf(markedHashes(group, op)));
  }

  /** The log's hash at a group's end, or 0 unless all that name one agree. */
  public long hashAt(int group, GroupEnd end) {
    LongStream marked = markedHashes(group, end.op());
    return onlyOf(
        end.latest().op() == end.op()
            ? LongStream.concat(marked, LongStream.of(end.latest().checkpoint().hash()))
            : marked);
  }

  private Stream<Mark> marksOf(int group) {
    return ends.values().stream()
        .flatMap(end -> end.marks().stream())
        .filter(mark -> mark.group() == group);
  }

  private LongStream markedHashes(int group, long op) {
    return marksOf(group).filter(it -> it.archivedOp() == op).mapToLong(Mark::archivedHash);
  }

  private static long onlyOf(LongStream hashes) {
    long[] different = hashes.distinct().toArray();
    return different.length == 1 ? different[0] : 0;
  }

  /**
   * Throws {@link BadArchive} if a noted loss has left a hole between a group's latest checkpoint
   * and its end. The streams' marks do not show one, so it reads the entries of the groups
   * concerned.
   */
  public void checkNotedLosses(List<GroupEnd> groups) throws IOException {
    long[] after = groups.stream().mapToLong(it -> it.latest().op()).toArray();
    long[] through = after.clone();
    for (Shortfall noted : history.shortfalls(List.of())) {
      for (int group = 0; group < after.length; group++) {
        if (noted.isLoss() && noted.standsAt(group, after[group])) {
          through[group] = groups.get(group).op();
        }
      }
    }
    if (!Arrays.equals(after, through)) {
      replay(after, through, _ -> {});
    }
  }

  /**
   * Gives each group's entries with {@code afterOps[group] < op <= throughOps[group]}, in one pass
   * over the streams. It throws {@link BadArchive} if any of them is not there.
   */
  public void replay(long[] afterOps, long[] throughOps, Sink sink) throws IOException {
    replay(afterOps, new long[afterOps.length], throughOps, sink);
  }

  /** The same, for entries that must follow those with these hashes. */
  public void replay(long[] afterOps, long[] afterHashes, long[] throughOps, Sink sink)
      throws IOException {
    long[] reached = replayAvailable(afterOps, afterHashes, throughOps, Runnable::run, sink);
    for (int group = 0; group < reached.length; group++) {
      if (reached[group] < throughOps[group]) {
        throw new BadArchive(
            "the archive lacks entry "
                + (reached[group] + 1)
                + " of group "
                + group
                + ": an object is missing, or the archive was out of reach at that time");
      }
    }
  }

  /** Like {@link #replay}, but a group stops at a gap. Returns the op that each has reached. */
  public long[] replayAvailable(long[] afterOps, long[] throughOps, Sink sink) throws IOException {
    return replayAvailable(afterOps, new long[afterOps.length], throughOps, Runnable::run, sink);
  }

  /**
   * The same, with readers that fetch segments ahead.
   *
   * @param afterHashes of the entries at {@code afterOps}, or 0. Another branch's are not taken.
   */
  public long[] replayAvailable(
      long[] afterOps, long[] afterHashes, long[] throughOps, Executor readers, Sink sink)
      throws IOException {
    StreamMerge merge = new StreamMerge(history, afterOps, afterHashes, throughOps, readers);
    for (Map.Entry<Integer, StreamEnd> end : ends.entrySet()) {
      merge.add(end.getKey(), manifest.stream(end.getKey()).first(), end.getValue().number());
    }
    for (StreamSegment.Run run = merge.next(); run != null; run = merge.next()) {
      sink.accept(run);
    }
    return merge.reachedOps();
  }
}
