package dev.semel.receiver.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.receiver.Answer;
import dev.semel.receiver.Call;
import dev.semel.receiver.EffectId;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.Ranges;
import dev.semel.receiver.Receiver;
import dev.semel.receiver.Source;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileJournalTest {
  private static final Source SOURCE = new Source(1, 2, 3);
  private static final Outcome DONE = Outcome.of(200, "done");
  private static final String STORE = "store";

  @TempDir Path folder;

  @Test
  void aFolderThatIsOpenToAllBecomesPrivate() throws Exception {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));

    FileJournal.open(folder).close();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
        .isEqualTo("rwx------");
  }

  @Test
  void aTornLastBatchIsCutOffWhereverItTore() throws Exception {
    acceptInNewLife(1);
    long intact = Files.size(firstFile());
    byte[] syncedEnd = Files.readAllBytes(syncedEndFile());
    acceptInNewLife(2);
    byte[] whole = Files.readAllBytes(firstFile());

    for (int length = (int) intact; length < whole.length; length++) {
      Files.write(firstFile(), Arrays.copyOf(whole, length));
      Files.write(syncedEndFile(), syncedEnd);
      acceptInNewLife(3);
      assertThat(openInNewLife()).containsExactly(1, 3);
    }
  }

  /** After a failed sync Linux still serves the batch from memory, but will never write it. */
  @Test
  void aBatchWhoseSyncFailedSurvivesARestartAndThenAPowerCut() throws Exception {
    acceptInNewLife(1);
    int synced = (int) Files.size(firstFile());
    acceptInNewLife(2);
    byte[] inMemory = Files.readAllBytes(firstFile());
    Segment read = Segment.scan(firstFile(), batch -> {});
    byte[] onDisk = inMemory.clone();
    Arrays.fill(onDisk, synced, onDisk.length, (byte) 0);
    Files.write(firstFile(), onDisk);

    // The restart reads memory, and from then on reports effect 2 as taken.
    try (FileChannel disk = FileChannel.open(firstFile(), WRITE)) {
      read.resume(disk);
    }

    assertThat(openInNewLife()).containsExactly(1, 2);
  }

  @Test
  void damageBeforeTheLastBatchIsRefusedWhereverItIs() throws Exception {
    acceptInNewLife(1);
    long synced = Files.size(firstFile());
    acceptInNewLife(2);
    byte[] whole = Files.readAllBytes(firstFile());

    for (int at = 0; at < synced; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(firstFile(), damaged);
      assertThatThrownBy(() -> FileJournal.open(folder)).hasMessageContaining("is damaged at byte");
    }
  }

  @Test
  void aSyncedEndThatReadsAsZerosOrIsCutOffIsRefused() throws Exception {
    for (long sequence = 1; sequence <= 3; sequence++) {
      acceptInNewLife(sequence);
    }
    byte[] whole = Files.readAllBytes(firstFile());

    for (int at = 0; at < whole.length; at++) {
      byte[] cut = Arrays.copyOf(whole, at);
      for (byte[] damaged : List.of(cut, Arrays.copyOf(cut, whole.length))) {
        Files.write(firstFile(), damaged);
        assertThatThrownBy(this::openInNewLife).hasMessageContaining("is damaged at byte");
        assertThat(firstFile()).hasBinaryContent(damaged);
      }
    }
  }

  @Test
  void aJournalThatHasLostItsLastFileIsRefused() throws Exception {
    acceptInNewLife(1);
    Path last = Files.createFile(folder.resolve("2.journal"));
    acceptInNewLife(2);
    Files.delete(last);

    assertThatThrownBy(this::openInNewLife).hasMessageContaining("2.journal is missing");
  }

  @Test
  void aJournalLargerThanTheHeapOpens() throws Exception {
    Outcome large = Outcome.of(200, "x".repeat(60_000));
    try (FileJournal journal = FileJournal.open(folder)) {
      Receiver receiver = Receiver.open(journal, STORE);
      for (int sequence = 1; sequence <= 800; sequence++) {
        receiver.transact(effect(sequence), () -> large, answer -> {});
        if (sequence % 10 == 0) {
          await(receiver, new Call.Closed(SOURCE, 1, STORE, Ranges.of(1, sequence)));
        }
      }
    }

    assertThat(outputOf(Open.class, "-Xmx24m")).endsWith(STORE);
  }

  private String outputOf(Class<?> main, String heap) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process service =
        new ProcessBuilder(java, heap, "-cp", classPath, main.getName(), "" + folder)
            .redirectErrorStream(true)
            .start();
    return new String(service.getInputStream().readAllBytes(), UTF_8);
  }

  @Test
  void aSourceThatTakesHalfOfTheHeapIsCompacted() throws Exception {
    assertThat(outputOf(Fill.class, "-Xmx96m")).endsWith("compacted");
    assertThat(openInNewLife()).hasSize(Fill.EFFECTS);
  }

  /** Takes 48 MB of outcomes, and calls on until a compaction has ended. */
  static final class Fill {
    static final int EFFECTS = 800;

    private Fill() {}

    public static void main(String[] arguments) throws Exception {
      Path folder = Path.of(arguments[0]);
      FileJournal.Settings settings = new FileJournal.Settings(Duration.ZERO, 45_000_000);
      try (FileJournal journal =
          FileJournal.start(JournalFiles.open(folder), Participant.NONE, settings)) {
        Receiver receiver = Receiver.open(journal, STORE);
        for (int sequence = 1; sequence <= EFFECTS; sequence++) {
          receiver.transact(effect(sequence), () -> Outcome.of(200, "x".repeat(60_000)), it -> {});
          await(receiver, new Call.Fence(SOURCE, 1));
        }
        for (int call = 0; call < 1000 && Files.exists(folder.resolve("1.journal")); call++) {
          await(receiver, new Call.Fence(SOURCE, 1));
        }
      }
      System.out.print(Files.exists(folder.resolve("1.journal")) ? "not yet" : "compacted");
    }
  }

  /** Opens the journal in a folder, and prints its store's identity. */
  static final class Open {
    private Open() {}

    public static void main(String[] arguments) throws IOException {
      System.out.print(Receiver.open(FileJournal.open(Path.of(arguments[0]))).identity());
    }
  }

  @Test
  void aNewerFormatIsRefusedAndLeftAlone() throws Exception {
    acceptInNewLife(1);
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(firstFile())).putInt(4, 2);
    CRC32C checksum = new CRC32C();
    checksum.update(content.array(), 0, 32);
    Files.write(firstFile(), content.putInt(32, (int) checksum.getValue()).array());

    assertThatThrownBy(() -> FileJournal.open(folder)).hasMessageContaining("has format 2");
    assertThat(firstFile()).hasBinaryContent(content.array());
  }

  @Test
  void compactionBoundsTheFilesAndLosesNothing() throws Exception {
    FileJournal.Settings small = new FileJournal.Settings(Duration.ZERO, 1000);
    try (FileJournal journal =
        FileJournal.start(JournalFiles.open(folder), Participant.NONE, small)) {
      Receiver receiver = Receiver.open(journal, STORE);
      for (int sequence = 1; sequence <= 5000; sequence++) {
        receiver.transact(effect(sequence), () -> DONE, answer -> {});
        if (sequence % 20 == 0) {
          await(receiver, new Call.Closed(SOURCE, 1, STORE, Ranges.of(2, sequence - 1)));
        }
      }
    }
    assertThat(firstFile()).doesNotExist();
    assertThat(journalFiles().stream().mapToLong(file -> file.toFile().length()).sum())
        .isLessThan(10_000);
    assertThat(openInNewLife()).containsExactly(1, 5000);
  }

  @Test
  void aJournalThatHasLostItsFirstFileIsRefused() throws Exception {
    acceptInNewLife(1);
    Files.createFile(folder.resolve("2.journal"));
    acceptInNewLife(2);
    Files.delete(firstFile());

    assertThatThrownBy(this::openInNewLife).hasMessageContaining("lost its older part");
  }

  @Test
  void soIsOneThatHasOnlyTheEmptyFileOfACompaction() throws Exception {
    acceptInNewLife(1);
    Files.createFile(folder.resolve("2.journal"));
    Files.delete(firstFile());

    assertThatThrownBy(this::openInNewLife).hasMessageContaining("lost its older part");
  }

  /** A copy of a running journal lacks the files that a later compaction deleted meanwhile. */
  @Test
  void soIsOneThatHasLostTheStartOfALargeCompaction() throws Exception {
    Outcome large = Outcome.of(200, "x".repeat(60_000));
    FileJournal.Settings late = new FileJournal.Settings(Duration.ZERO, 260L << 20);
    try (FileJournal journal =
        FileJournal.start(JournalFiles.open(folder), Participant.NONE, late)) {
      Receiver receiver = Receiver.open(journal, STORE);
      for (int sequence = 1; Files.exists(firstFile()); sequence++) {
        CompletableFuture<Answer> reply = new CompletableFuture<>();
        receiver.transact(effect(sequence), () -> large, reply::complete);
        reply.get(1, TimeUnit.MINUTES);
      }
    }
    Files.delete(Collections.min(journalFiles()));

    assertThatThrownBy(this::openInNewLife).hasMessageMatching(".*(older part|is missing).*");
  }

  @Test
  void aSecondOpenIsRefused() throws Exception {
    FileJournal first = FileJournal.open(folder);
    assertThatThrownBy(() -> FileJournal.open(folder)).hasMessageContaining("already open");
    first.close();
  }

  @Test
  void theParticipantsPositionCommitsWithTheBatch() throws Exception {
    byte[] syncedEnd = {};
    for (long position : new long[] {38, 76}) {
      Participant participant =
          cut -> {
            cut.run();
            return position;
          };
      try (FileJournal journal = start(participant)) {
        syncedEnd = Files.readAllBytes(syncedEndFile());
        await(Receiver.open(journal, STORE), effect(position));
      }
    }
    Files.write(syncedEndFile(), syncedEnd);
    try (FileChannel file = FileChannel.open(firstFile(), WRITE)) {
      file.truncate(file.size() - 1);
    }
    try (JournalFiles files = JournalFiles.open(folder)) {
      assertThat(files.participantPosition()).isEqualTo(38);
    }
    assertThat(openInNewLife()).containsExactly(38);
  }

  @Test
  void afterAFailedWriteNothingIsAccepted() throws Exception {
    FileJournal journal =
        start(
            cut -> {
              throw new IOException("no space");
            });
    Receiver receiver = Receiver.open(journal, STORE);
    List<Answer> replies = new ArrayList<>();
    receiver.transact(effect(1), () -> DONE, replies::add);

    assertThatThrownBy(journal::close).hasRootCauseMessage("no space");
    assertThat(replies).isEmpty();
    assertThat(await(receiver, effect(1))).isEqualTo(Answer.Refusal.UNAVAILABLE);
  }

  @Test
  void norAfterTheReceiverHasFailedTheJournal() throws Exception {
    FileJournal journal = FileJournal.open(folder);
    Receiver receiver = Receiver.open(journal, STORE);
    List<String> ran = new ArrayList<>();
    journal.fail(new OutOfMemoryError("no heap"));
    journal.whenDurable(() -> ran.add("a reply"));

    assertThat(await(receiver, effect(1))).isEqualTo(Answer.Refusal.UNAVAILABLE);
    assertThatThrownBy(journal::close).hasRootCauseMessage("no heap");
    assertThat(ran).isEmpty();
  }

  private FileJournal start(Participant participant) throws IOException {
    return FileJournal.start(JournalFiles.open(folder), participant, FileJournal.Settings.DEFAULT);
  }

  private void acceptInNewLife(long sequence) throws Exception {
    try (FileJournal journal = FileJournal.open(folder)) {
      assertThat(await(Receiver.open(journal, STORE), effect(sequence)))
          .isEqualTo(new Answer.Accepted(DONE));
    }
  }

  private long[] openInNewLife() throws IOException {
    try (FileJournal journal = FileJournal.open(folder)) {
      Receiver receiver = Receiver.open(journal);
      assertThat(receiver.identity()).isEqualTo(STORE);
      return receiver.openSequences(SOURCE);
    }
  }

  private static Answer await(Receiver receiver, Call call) throws Exception {
    CompletableFuture<Answer> reply = new CompletableFuture<>();
    receiver.transact(call, () -> DONE, reply::complete);
    return reply.get(1, TimeUnit.MINUTES);
  }

  private static Call effect(long sequence) {
    return new Call.Effect(new EffectId(SOURCE, sequence), 1, STORE, 0);
  }

  private Path firstFile() {
    return folder.resolve("1.journal");
  }

  private Path syncedEndFile() {
    return folder.resolve("synced");
  }

  private List<Path> journalFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".journal")).toList();
    }
  }
}
