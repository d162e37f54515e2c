package dev.semel.host.archive;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Span;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.StreamEnd;
import dev.semel.backup.store.BadArchive;
import dev.semel.base.Backoff;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads where the archive's streams and checkpoints end, for groups that begin a view here. Their
 * calls wait for that, so they share a round, and its requests run side by side. A round serves
 * only those that asked before it began. It lives on the control loop.
 */
final class ArchiveReader {
  /** Fewer than a bucket's client has connections, so that uploads go on. */
  private static final int READS_AT_ONCE = 32;

  private static final Backoff RETRY =
      Backoff.exponential(Duration.ofMillis(20), Duration.ofSeconds(1));

  /** A group's latest checkpoint, if it has one, and its mark in each stream. */
  record Ends(@Nullable ArchivedCheckpoint checkpoint, List<Mark> marks) {}

  private record Request(KnownArchive known, Consumer<Ends> then) {}

  private final Archive archive;
  private final ArchivedHistory history;
  private final ArchiveTasks tasks;
  private final Map<Integer, Request> waiting = new TreeMap<>();
  private boolean isBusy;
  private int failures;
  private volatile @Nullable String error;

  /** A damaged object is passed over, since no restore can use it and no call need wait for it. */
  ArchiveReader(Archive archive, ArchivedHistory history, ArchiveTasks tasks) {
    this.archive = archive;
    this.history = history.skippingBadObjects();
    this.tasks = tasks;
  }

  /** From any thread: why the last round failed, if it did. */
  @Nullable String error() {
    return error;
  }

  /**
   * It replaces the group's earlier request, and is tried until it succeeds or the archive changes.
   */
  void read(int group, KnownArchive known, Consumer<Ends> then) {
    waiting.put(group, new Request(known, then));
    beginRound();
  }

  private void beginRound() {
    waiting.values().removeIf(it -> it.known.isReplaced);
    if (waiting.isEmpty() && !isBusy) {
      error = null;
    } else if (!isBusy) {
      isBusy = true;
      Round round = new Round(new TreeMap<>(waiting));
      waiting.clear();
      round.begin();
    }
  }

  private void rest() {
    isBusy = false;
    beginRound();
  }

  private Optional<ArchivedCheckpoint> latestCheckpoint(int group) throws IOException {
    try {
      return Optional.ofNullable(history.checkpoints(group).series().latest());
    } catch (BadArchive allDamaged) {
      return Optional.empty();
    }
  }

  private final class Round {
    final Map<Integer, Request> requests;
    final Set<Integer> streams = new HashSet<>();
    final Map<Integer, StreamEnd> ends = new TreeMap<>();
    final Map<Integer, Span> kept = new TreeMap<>();
    final Map<Integer, ArchivedCheckpoint> checkpoints = new TreeMap<>();
    final ArrayDeque<Runnable> queued = new ArrayDeque<>();
    int running;
    @Nullable Exception failure;

    Round(Map<Integer, Request> requests) {
      this.requests = requests;
    }

    void begin() {
      KnownArchive known = requests.values().iterator().next().known;
      // A folder that is not mounted reads as an archive that holds nothing.
      add(
          () -> archive.origins().covers(known.origins),
          isSame -> failure = isSame ? failure : new IOException("a copy has replaced it"));
      add(history::unprunedStreams, all -> all.forEach(this::addStream));
      add(history::keptStreams, kept::putAll);
      known.streamEnds.keySet().forEach(this::addStream);
      for (int group : requests.keySet()) {
        add(
            () -> latestCheckpoint(group),
            last -> last.ifPresent(it -> checkpoints.put(group, it)));
      }
      goOn();
    }

    void addStream(int stream) {
      if (streams.add(stream)) {
        add(() -> history.endUnlessPruned(stream), end -> ends.put(stream, end));
      }
    }

    /** A listing that lags may have shown only segments that are no longer kept. */
    void readPrunedStreamsAgain() {
      kept.forEach(
          (stream, span) -> {
            StreamEnd found = ends.get(stream);
            if (found == null || found.number() < span.first()) {
              add(() -> StreamEnd.of(history.stream(stream)), end -> ends.put(stream, end));
            }
          });
      kept.clear();
    }

    <T> void add(ArchiveTasks.Work<T> work, Consumer<T> then) {
      queued.add(
          () ->
              tasks.run(
                  work,
                  result -> {
                    then.accept(result);
                    onDone();
                  },
                  thrown -> {
                    failure = thrown;
                    onDone();
                  }));
    }

    void onDone() {
      if (--running == 0 && queued.isEmpty()) {
        readPrunedStreamsAgain();
      }
      goOn();
    }

    void goOn() {
      while (failure == null && running < READS_AT_ONCE && !queued.isEmpty()) {
        running++;
        queued.remove().run();
      }
      if (running == 0) {
        finish();
      }
    }

    void finish() {
      if (failure != null) {
        error = ArchiveTasks.reason(failure);
        requests.forEach(waiting::putIfAbsent);
        tasks.loop().schedule(RETRY.nanos(++failures), ArchiveReader.this::rest);
        return;
      }
      error = null;
      failures = 0;
      requests.forEach(
          (group, request) ->
              request.then.accept(
                  new Ends(
                      checkpoints.get(group),
                      ends.values().stream()
                          .flatMap(end -> end.marks().stream())
                          .filter(it -> it.group() == group)
                          .toList())));
      rest();
    }
  }
}
