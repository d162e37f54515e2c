package dev.semel.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.layout.HistoryManifest.Description;
import dev.semel.backup.layout.Loans;
import dev.semel.backup.layout.Retention;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.MemoryStore;
import dev.semel.backup.store.Vault;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checkpoints of one group, whose sealed files are words, in three histories of one line. */
class BorrowingTest {
  private static final String FIRST = "0000000000a1";
  private static final String SECOND = "0000000000a2";
  private static final String THIRD = "0000000000a3";
  private static final Description ONE_GROUP = new Description("", 1, Map.of(), Map.of(), Map.of());

  private final MemoryStore objects = new MemoryStore();
  private final Archive archive = new Archive(new Vault(objects, new ArchiveKey("k".repeat(32))));
  private final List<String> uploaded = new ArrayList<>();
  private long op;

  @BeforeEach
  void archiveTheFirstHistory() throws IOException {
    upload(FIRST, List.of(), "old", "kept");
    uploaded.clear();
  }

  @Test
  void aCheckpointThatBorrowsIsReplacedAtTheSameOp() throws IOException {
    upload(SECOND, List.of(FIRST), "old", "kept");
    objects.objects().keySet().removeIf(name -> name.contains(FIRST) && name.contains("/parts/"));
    op--;
    upload(SECOND, List.of(), "old", "kept");

    assertThat(latestOf(SECOND)).containsExactly("old", "kept");
  }

  @Test
  void checkpointsThatCallsWaitForUploadOnlyWhatNoAncestorHas() throws IOException {
    upload(SECOND, List.of(FIRST), "old", "kept", "new");
    upload(SECOND, List.of(FIRST), "old", "kept", "new", "bridge");
    upload(THIRD, List.of(FIRST, SECOND), "old", "new", "bridge", "third");

    assertThat(uploaded).containsExactly("new", "bridge", "third");
    assertThat(latestOf(THIRD)).containsExactly("old", "new", "bridge", "third");
  }

  @Test
  void aPartThatTheAncestorHasLostIsUploaded() throws IOException {
    objects.objects().keySet().removeIf(name -> name.contains("/parts/"));
    upload(SECOND, List.of(FIRST), "old", "kept");

    assertThat(latestOf(SECOND)).containsExactly("old", "kept");
  }

  @Test
  @ExpectedToFail("Known issue: borrowed-part-decays-before-it-is-replaced")
  void soIsOneThatHasDecayedSinceItWasRead() throws IOException {
    objects.objects().entrySet().stream()
        .filter(it -> it.getKey().contains("/parts/"))
        .forEach(it -> it.getValue()[20] ^= 1);
    upload(SECOND, List.of(FIRST), "old", "kept");

    assertThat(latestOf(SECOND)).containsExactly("old", "kept");
  }

  @Test
  void aLenderExpiresOnlyOnceNoKeptCheckpointBorrowsAndTakesItsBytesAlong() throws IOException {
    upload(SECOND, List.of(FIRST), "old", "kept");
    assertThat(Retention.prune(archive.history(SECOND), ONE_GROUP, 9, 9)).isFalse();

    upload(SECOND, List.of(), "kept"); // A purge has replaced the other file.
    assertThat(Retention.prune(archive.history(SECOND), ONE_GROUP, 9, op - 1)).isFalse();
    assertThat(Retention.prune(archive.history(SECOND), ONE_GROUP, 9, op)).isTrue();
    archive.history(FIRST).expire();

    assertThat(latestOf(SECOND)).containsExactly("kept");
    assertThat(objects.objects().keySet()).filteredOn(it -> it.contains("/parts/")).hasSize(1);
  }

  private List<String> latestOf(String history) throws IOException {
    CheckpointShelf shelf = archive.history(history).checkpoints(0);
    ArchivedCheckpoint latest = shelf.series().get(shelf.series().last());
    List<String> files = new ArrayList<>();
    shelf.read(latest, chunk -> files.add(new String(chunk, UTF_8)));
    assertThat(shelf.isWhole(latest)).isTrue();
    return files;
  }

  /** The checkpoint's time is its op. */
  private void upload(String history, List<String> ancestors, String... files) throws IOException {
    Checkpoint checkpoint = new Checkpoint(++op, 1, new Members(0, List.of(new Member(1, 1))));
    Iterator<String> left = List.of(files).iterator();
    StateStore.Snapshot snapshot =
        new StateStore.Snapshot() {
          @Override
          public Checkpoint checkpoint() {
            return checkpoint;
          }

          @Override
          public byte[] next(int maxBytes) {
            throw new UnsupportedOperationException();
          }

          @Override
          public StateStore.@Nullable Chunk nextChunk(int maxBytes) {
            if (!left.hasNext()) {
              return null;
            }
            String file = left.next();
            return new StateStore.Chunk(
                file.getBytes(UTF_8),
                () -> {
                  uploaded.add(file);
                  return file.getBytes(UTF_8);
                });
          }

          @Override
          public void close() {}
        };
    Loans loans = new Loans(archive.vault(), "loans/" + op + "-" + ancestors.size());
    if (!ancestors.isEmpty()) {
      ArchivedHistory lender = archive.history(ancestors.getLast());
      loans.offer(0, lender, lender.checkpoints(0).series().latest().parts());
    }
    archive.history(history).checkpoints(0).upload(snapshot, op, 1, loans.of(0));
  }
}
