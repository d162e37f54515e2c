package dev.semel.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.backup.folders.LogChoice;
import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.StreamSegment.Run;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.base.ByteReader;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.port.StoredReplica;
import dev.semel.vsr.state.ReplicaLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the logs and stores that a plan has chosen to an archive, as one incomplete history. The
 * manifest comes last, so an interrupted import restores nothing, and a repeat finishes it.
 */
public final class FolderImport {
  private static final int SEGMENT_BYTES = 8 << 20;
  private static final long MB = 1_000_000;

  private final ImportPlan plan;
  private final Archive archive;
  private final ArchivedHistory history;
  private final Consumer<String> progress;
  private final long wallMillis = System.currentTimeMillis();
  private int groupsDone;

  public FolderImport(ImportPlan plan, Archive archive, Consumer<String> progress) {
    this.plan = plan;
    this.archive = archive;
    this.progress = progress;
    history = archive.history(plan.cluster());
  }

  /**
   * Opening a store changes its files, so each that is needed is copied first, one at a time.
   *
   * @param url where the archive is
   * @param scratch the folder in which to make those copies
   */
  public void run(List<DataFolder> folders, String url, Path scratch) throws IOException {
    archive.create(new SecureRandom());
    String digest = archive.vault().digest((plan.fingerprint() + url).getBytes(UTF_8));
    if (!history.beginImport(digest)) {
      throw new IllegalArgumentException(
          "%s already has a history of cluster %s, from other folders or from the cluster itself; set backup.url to an empty place"
              .formatted(url, plan.cluster()));
    }
    if (history.manifests().last() > 0) {
      return;
    }

    StreamWriter stream = new StreamWriter(history, StreamWriter.IMPORT);
    Path copy = scratch.resolve("semel-import-" + digest);
    for (DataFolder folder : folders) {
      try {
        importFrom(folder, copy, stream);
      } catch (DamagedDisk | CorruptStore | ByteReader.Malformed e) {
        throw ImportPlan.damaged(folder, e);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } finally {
        deleteIfPresent(copy);
      }
    }
    Map<String, String> jars = new TreeMap<>();
    for (DataFolder folder : folders) {
      jars.putAll(folder.jars().putInto(history));
    }
    // A data folder does not say which cluster file its node ran with.
    history.publish(
        new Description(url, plan.groups().size(), Map.of(), jars, Map.of()), wallMillis);
  }

  private void importFrom(DataFolder folder, Path copy, StreamWriter stream)
      throws DamagedDisk, IOException {
    int[] groups =
        IntStream.range(0, plan.groups().size())
            .filter(it -> plan.groups().get(it).chosen().folder().equals(folder.toString()))
            .toArray();
    if (groups.length == 0) {
      return;
    }
    copyStore(folder, copy);
    try (StoreFolder opened = StoreFolder.open(copy, BlockStore.Settings.DEFAULT, false)) {
      Map<Integer, StoredReplica> replicas = Inspection.replay(folder).replicas();
      for (int group : groups) {
        Checkpoint archived;
        try (StateStore.Snapshot snapshot =
            requireNonNull(opened.store().openSnapshot(group, StateStore.noInventory(), false))) {
          archived = history.checkpoints(group).upload(snapshot, wallMillis, 0).checkpoint();
        }
        ReplicaLog log = ReplicaLog.forReading(requireNonNull(replicas.get(group)), List.of());
        appendEntries(group, log, archived, stream);
        progress.accept("Archived %d of %d groups".formatted(++groupsDone, plan.groups().size()));
      }
    }
  }

  private void appendEntries(int group, ReplicaLog log, Checkpoint after, StreamWriter stream)
      throws IOException {
    if (!log.holds(after.op(), after.view(), after.hash())) {
      return; // The node stopped just after it had installed a snapshot, which replaces this log.
    }
    LogChoice choice = plan.groups().get(group);
    for (long op = after.op(); op < log.lastOp(); ) {
      List<Entry> entries = log.batch(op, log.lastOp(), SEGMENT_BYTES);
      op += entries.size();
      long commit = Math.min(op, Math.max(after.op(), choice.committedOp()));
      Mark mark = new Mark(group, op, commit, op, log.hashAt(op), /* waitsFromOp= */ 0);
      stream.append(wallMillis, List.of(new Run(group, entries)), List.of(mark));
    }
  }

  private void copyStore(DataFolder folder, Path copy) throws IOException {
    deleteIfPresent(copy);
    Files.createDirectory(
        copy, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    List<Path> paths;
    try (Stream<Path> tree = Files.walk(folder.store(), FileVisitOption.FOLLOW_LINKS)) {
      paths = tree.skip(1).toList();
    }
    long bytes = paths.stream().mapToLong(path -> path.toFile().length()).sum();
    if (copy.toFile().getUsableSpace() < bytes) {
      throw new IOException(
          "a copy of the store in %s needs %d MB at %s; name a larger disk with --scratch"
              .formatted(folder, Math.ceilDiv(bytes, MB), copy));
    }
    progress.accept(
        "Copying the store in %s, %d MB, to %s".formatted(folder, Math.ceilDiv(bytes, MB), copy));
    for (Path path : paths) {
      // A backup's files may be read-only, and a copy keeps their mode.
      Files.copy(path, copy.resolve(folder.store().relativize(path))).toFile().setWritable(true);
    }
  }

  private static void deleteIfPresent(Path copy) throws IOException {
    if (Files.exists(copy)) {
      Folders.delete(copy);
    }
  }
}
