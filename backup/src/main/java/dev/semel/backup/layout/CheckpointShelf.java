package dev.semel.backup.layout;

import dev.semel.backup.layout.ArchivedCheckpoint.Part;
import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.Vault;
import dev.semel.storage.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One group's checkpoints. A new one shares parts only with the one just before it, and takes the
 * next number. So a part of an earlier number that no kept checkpoint lists is never needed again.
 *
 * <p>A restored history's first checkpoint may borrow parts of an earlier history. A later one only
 * shares such parts, so once the first that is kept borrows none, none does.
 */
public final class CheckpointShelf {
  /** The folder that holds each history's. */
  static final String HISTORIES = "histories";

  private static final int PART_BYTES = 4 << 20;

  private final Vault vault;
  private final int group;
  private final String partsFolder;
  private final Series.Start firstKept;
  private final Series<ArchivedCheckpoint> series;

  CheckpointShelf(
      Vault vault,
      String historyFolder,
      int group,
      boolean skipsBadObjects,
      Series.Start firstKept) {
    this.firstKept = firstKept;
    this.vault = vault;
    this.group = group;
    partsFolder = partsIn(historyFolder);
    series =
        new Series<>(
            vault,
            historyFolder + "/groups/" + group + "/checkpoints",
            ArchivedCheckpoint::readFrom,
            skipsBadObjects ? this::before : null);
  }

  private ArchivedCheckpoint before(long number) throws IOException {
    ArchivedCheckpoint before = series.soundBefore(number);
    if (before == null) {
      throw BadArchive.object(
          series.nameOf(number), "is missing or damaged, and has no predecessor");
    }
    return before;
  }

  public Series<ArchivedCheckpoint> series() {
    return series;
  }

  /**
   * Stores a snapshot, apart from the parts that the last checkpoint or an interrupted upload has.
   *
   * @param snapshot opened with an empty inventory. The caller closes it.
   * @return the group's latest checkpoint, which is another if that is no older or was stored first
   */
  public ArchivedCheckpoint upload(StateStore.Snapshot snapshot, long wallMillis, long waitsFromOp)
      throws IOException {
    return upload(snapshot, wallMillis, waitsFromOp, List.of());
  }

  /**
   * The same for a checkpoint that calls wait for, which may borrow.
   *
   * @param loans see {@link Loans}. If there are none, the checkpoint has only parts of its own
   *     history, and takes the place of one at the same op that borrows.
   */
  public ArchivedCheckpoint upload(
      StateStore.Snapshot snapshot, long wallMillis, long waitsFromOp, List<Part> loans)
      throws IOException {
    ArchivedCheckpoint previous = series.latest();
    long op = snapshot.checkpoint().op();
    if (previous != null
        && (previous.op() > op
            || (previous.op() == op && !(previous.borrows() && loans.isEmpty())))) {
      return previous;
    }
    // If every checkpoint was lost, readers still begin where pruning left off.
    long number = previous == null ? firstKept.number() : previous.number() + 1;
    Map<String, Part> shared = new HashMap<>();
    for (Part part : presentOf(previous == null ? loans : previous.parts())) {
      if (!part.isBorrowed() || !loans.isEmpty()) {
        shared.put(part.digest(), part);
      }
    }
    Set<String> begun = Set.copyOf(vault.list(partsFolder + "/" + number));
    List<Part> parts = new ArrayList<>();
    for (StateStore.Chunk chunk = snapshot.nextChunk(PART_BYTES);
        chunk != null;
        chunk = snapshot.nextChunk(PART_BYTES)) {
      byte[] identity = chunk.identity();
      String digest = vault.digest(identity == null ? chunk.bytes().get() : identity);
      Part part = shared.get(digest);
      if (part == null) {
        byte[] bytes = chunk.bytes().get();
        part = new Part(number, digest, bytes.length, "");
        if (!begun.contains(digest)) {
          vault.put(nameOf(part), bytes); // Another node's copy of a sealed file serves as well.
        }
      }
      parts.add(part);
    }
    ArchivedCheckpoint made =
        new ArchivedCheckpoint(number, snapshot.checkpoint(), wallMillis, waitsFromOp, parts);
    return publish(made, previous);
  }

  /** Storage that is put back during an upload loses parts. */
  private ArchivedCheckpoint publish(ArchivedCheckpoint made, @Nullable ArchivedCheckpoint previous)
      throws IOException {
    long number = made.number();
    ArchivedCheckpoint latest = series.latest();
    if (latest != null && latest.number() >= number) {
      return latest;
    } else if (!Objects.equals(latest, previous) || !isWhole(made)) {
      throw new IOException("it lost objects during the upload of " + series.nameOf(number));
    }
    return series.put(number, made.encode()) ? made : series.get(number);
  }

  /** Whether the store has all of a checkpoint's parts. */
  public boolean isWhole(ArchivedCheckpoint checkpoint) throws IOException {
    return presentOf(checkpoint.parts()).size() == checkpoint.parts().size();
  }

  private List<Part> presentOf(List<Part> parts) throws IOException {
    Set<String> names = new HashSet<>();
    for (String folder : parts.stream().map(this::folderOf).distinct().toList()) {
      names.addAll(namesIn(folder));
    }
    List<Part> present = new ArrayList<>();
    for (Part part : parts) {
      if (names.contains(nameOf(part)) || vault.has(nameOf(part))) {
        present.add(part);
      }
    }
    return present;
  }

  private List<String> namesIn(String folder) throws IOException {
    return vault.list(folder).stream().map(digest -> folder + "/" + digest).toList();
  }

  /** Gives a checkpoint's chunks in order, as {@link StateStore.Install#add} takes them. */
  public void read(ArchivedCheckpoint checkpoint, Consumer<byte[]> chunks) throws IOException {
    for (Part part : checkpoint.parts()) {
      chunks.accept(read(part));
    }
  }

  public byte[] read(Part part) throws IOException {
    return vault.get(nameOf(part));
  }

  /**
   * Deletes the checkpoints before the one with this number and these parts, and all that only they
   * needed.
   */
  void deleteBefore(long first, List<Part> parts) throws IOException {
    series.deleteBefore(first);
    Set<String> needed = parts.stream().map(this::nameOf).collect(Collectors.toSet());
    for (long owner : Series.numbersIn(vault, partsFolder)) {
      if (owner <= first) {
        vault.deleteAll(
            partsFolder + "/" + owner,
            namesIn(partsFolder + "/" + owner).stream()
                .filter(name -> !needed.contains(name))
                .toList());
      }
    }
  }

  public String nameOf(Part part) {
    return folderOf(part) + "/" + part.digest();
  }

  private String folderOf(Part part) {
    return (part.isBorrowed() ? partsIn(folderOf(part.lender())) : partsFolder)
        + "/"
        + part.owner();
  }

  private String partsIn(String historyFolder) {
    return historyFolder + "/groups/" + group + "/parts";
  }

  static String folderOf(String history) {
    return HISTORIES + "/" + history;
  }
}
