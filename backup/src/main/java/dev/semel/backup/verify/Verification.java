package dev.semel.backup.verify;

import static java.util.Objects.requireNonNull;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One reading of a history. It writes nothing, and the cluster may run and prune meanwhile. */
public final class Verification {
  private static final int READS_AT_ONCE = 8;

  private interface Read {
    void run() throws IOException;
  }

  /** An object that has gone missing is no fault if the latest manifest no longer keeps it. */
  private record Check(Read read, Predicate<HistoryManifest> isKept) {}

  private final ArchivedHistory history;
  private final Consumer<String> faults;
  private final AtomicLong done = new AtomicLong();
  private final Gaps gaps = new Gaps();
  private volatile long total;

  /** Each fault is a sentence that names the object. */
  public Verification(ArchivedHistory history, Consumer<String> faults) {
    this.history = history;
    this.faults = faults;
  }

  /** From any thread: how many checks have been made. */
  public long done() {
    return done.get();
  }

  /** From any thread: how many checks there are, or 0 until that is known. */
  public long total() {
    return total;
  }

  /** After a whole run: the periods that a restore cannot go to, or cross. */
  public List<String> gaps() {
    return gaps.describe();
  }

  /**
   * Throws only if the store fails.
   *
   * @param onlyLatest to read only what a restore to the history's end needs
   */
  public void run(boolean onlyLatest) throws IOException {
    run(onlyLatest, false);
  }

  /**
   * The same for a history that a restore may have begun. Once that is sealed, a group whose first
   * upload never finished is restored from where it came from, which is no fault.
   */
  public void run(boolean onlyLatest, boolean wasRestored) throws IOException {
    try {
      faultOf(new Check(() -> history.shortfalls(List.of()), _ -> true)).ifPresent(faults);
      boolean mayBeUnfinished = wasRestored && history.isSealed();
      if (mayBeUnfinished && history.isBlank()) {
        return;
      }
      List<Long> lastBefore = lastCheckpoints();
      HistoryReader reader = new HistoryReader(history);
      HistoryManifest manifest = reader.manifest();
      List<Check> checks = new ArrayList<>();
      manifest
          .description()
          .jars()
          .values()
          .forEach(digest -> checks.add(new Check(() -> history.jar(digest), _ -> true)));
      long[] afterOps = new long[manifest.description().groups()];
      long[] afterHashes = new long[afterOps.length];
      long[] throughOps = new long[afterOps.length];
      Vault.GroupWork<List<Check>> checksOfGroup =
          group -> {
            List<Check> found = new ArrayList<>();
            Read ends =
                () -> {
                  if (mayBeUnfinished && !history.hasHadCheckpoint(group)) {
                    return;
                  }
                  GroupEnd end = reader.end(group);
                  afterOps[group] = end.latest().op();
                  afterHashes[group] = end.latest().checkpoint().hash();
                  throughOps[group] = end.op();
                  long last = end.latest().number();
                  long first = onlyLatest ? last : manifest.checkpoints().get(group).first();
                  found.addAll(
                      parts(group, first, last, lastBefore.isEmpty() ? 0 : lastBefore.get(group)));
                };
            faultOf(new Check(ends, _ -> true)).ifPresent(this::report);
            return found;
          };
      history.forEachGroup(afterOps.length, checksOfGroup).forEach(checks::addAll);
      checks.addFirst(
          new Check(() -> replay(reader, afterOps, afterHashes, throughOps), _ -> true));
      Stream<Check> all = checks.stream();
      long count = checks.size();
      for (int node : onlyLatest ? Set.<Integer>of() : reader.streamEnds().keySet()) {
        long first = manifest.stream(node).first();
        long last = requireNonNull(reader.streamEnds().get(node)).number();
        count += last - first + 1;
        all =
            Stream.concat(
                all,
                LongStream.rangeClosed(first, last)
                    .mapToObj(
                        number ->
                            new Check(
                                () -> gaps.add(history.stream(node).get(number)),
                                now -> now.stream(node).first() <= number)));
      }
      total = count;
      all.gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::faultOf))
          .forEach(
              fault -> {
                done.incrementAndGet();
                fault.ifPresent(faults);
              });
      closeExpiredGaps(manifest);
    } catch (BadArchive fault) {
      faults.accept(String.valueOf(fault.getMessage()));
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** After an outage, one pruning may reach as far as the checkpoints that this begins with. */
  private void replay(HistoryReader reader, long[] afterOps, long[] afterHashes, long[] throughOps)
      throws IOException {
    try {
      reader.replay(afterOps, afterHashes, throughOps, _ -> {});
    } catch (BadArchive fault) {
      HistoryReader now = new HistoryReader(history);
      if (now.manifest().number() == reader.manifest().number()) {
        throw fault;
      }
      for (int group = 0; group < afterOps.length; group++) {
        ArchivedCheckpoint first = now.firstCheckpoint(group);
        if (first.op() > afterOps[group]) {
          afterOps[group] = first.op();
          afterHashes[group] = first.checkpoint().hash();
        }
      }
      now.replay(afterOps, afterHashes, throughOps, _ -> {});
    }
  }

  /** Entries that were pruned before they could be read are no gap. */
  private void closeExpiredGaps(HistoryManifest begun) throws IOException {
    HistoryManifest now = history.manifests().latest();
    if (now == null) {
      return;
    }
    var _ =
        history.forEachGroup(
            begun.checkpoints().size(),
            group -> {
              long first = now.checkpoints().get(group).first();
              Read read =
                  () -> {
                    if (first > begun.checkpoints().get(group).first()) {
                      ArchivedCheckpoint kept = history.checkpoints(group).series().get(first);
                      gaps.add(group, 0, kept.op(), kept.wallMillis());
                    }
                  };
              return faultOf(new Check(read, _ -> false)); // Only the checks before report faults.
            });
  }

  /** By group, the number of the latest checkpoint. It is empty if there is no manifest yet. */
  private List<Long> lastCheckpoints() throws IOException {
    HistoryManifest manifest = history.manifests().latest();
    return history.forEachGroup(
        manifest == null ? 0 : manifest.description().groups(),
        group -> history.checkpoints(group).series().last());
  }

  /**
   * A part that several checkpoints share is read once, for the latest of them.
   *
   * @param lastBefore the last that was stored before the streams' ends were read. The entries that
   *     lead to a later one may lie beyond those ends, so it shows no gap.
   */
  private Collection<Check> parts(int group, long first, long last, long lastBefore) {
    CheckpointShelf shelf = history.checkpoints(group);
    Map<ArchivedCheckpoint.Part, Check> checks = new LinkedHashMap<>();
    for (long each = first; each <= last; each++) {
      long number = each;
      Predicate<HistoryManifest> isKept = now -> now.checkpoints().get(group).first() <= number;
      Read list =
          () -> {
            ArchivedCheckpoint kept = shelf.series().get(number);
            if (checks.isEmpty() || number <= lastBefore) {
              gaps.add(group, checks.isEmpty() ? 0 : kept.op(), kept.op(), kept.wallMillis());
            }
            kept.parts()
                .forEach(part -> checks.put(part, new Check(() -> shelf.read(part), isKept)));
          };
      faultOf(new Check(list, isKept)).ifPresent(this::report);
    }
    return checks.values();
  }

  /** Groups are read side by side. */
  private synchronized void report(String fault) {
    faults.accept(fault);
  }

  private Optional<String> faultOf(Check check) {
    try {
      try {
        check.read().run();
        return Optional.empty();
      } catch (BadArchive fault) {
        HistoryManifest now = history.manifests().latest();
        return Optional.ofNullable(fault.getMessage())
            .filter(_ -> now == null || check.isKept().test(now));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
