package dev.semel.server.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.disk.DiskOrigin;
import dev.semel.host.disk.DurablePosition;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderFingerprintTest {
  private static final DurablePosition BACKED_UP = new DurablePosition(7, 1, 100);
  private static final DurablePosition LATER = new DurablePosition(7, 1, 200);

  @TempDir Path folder;
  private Path log;

  @BeforeEach
  void backUpAndRunOn() throws Exception {
    log = Files.createDirectory(folder.resolve("log"));
    FolderFingerprint.renew(log, BACKED_UP);
    shell("cp -a log backup && tar cf backup.tar log");
    FolderFingerprint.renew(log, LATER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm -r log && cp -a backup log",
        "rm -r log && mv backup log",
        "cp -a backup/. log",
        "cat backup/stamp > log/stamp",
        "tar xf backup.tar",
        "cp -a log fresh && rm -r log && mv fresh log",
        "truncate -s 10 log/stamp",
        ": > log/stamp"
      })
  void aCopyShows(String command) throws Exception {
    shell(command);

    assertThat(FolderFingerprint.read(log).copied()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mkdir new && mv log new/ && ln -s new/log log",
        "chmod -R g+w log && chown -R $(id -u) log && touch log/stamp",
        "cp -al log linked",
        "echo 'left by a crash' > log/stamp.next"
      })
  void theSameFilesAreNoCopy(String command) throws Exception {
    shell(command);
    assertThat(FolderFingerprint.read(log)).isEqualTo(new DiskOrigin(false, LATER));

    FolderFingerprint.renew(log, LATER);
    assertThat(FolderFingerprint.read(log)).isEqualTo(new DiskOrigin(false, LATER));
  }

  @Test
  void anOlderLogUnderTheLatestStampShows() throws IOException {
    Identity identity = new Identity(1, 7, 1, List.of());

    assertThat(FolderFingerprint.read(log).showsCopyOf(identity.reboot(2, 199))).isTrue();
    assertThat(FolderFingerprint.read(log).showsCopyOf(identity.reboot(2, 200))).isFalse();
  }

  /** A folder opens as a file does, and then every read of it fails. */
  @Test
  void aStampThatCannotBeReadCountsAsACopy() throws Exception {
    shell("rm log/stamp && mkdir log/stamp");

    assertThat(FolderFingerprint.read(log).copied()).isTrue();
  }

  @Test
  void aLogWithoutItsStampIsACopyAndStaysOne() throws Exception {
    shell("rm log/stamp && touch log/0.segment");
    StoreFolder.open(folder.resolve("store"), BlockStore.Settings.DEFAULT).close();
    FolderFingerprint.begin(log);

    assertThat(FolderFingerprint.read(log).copied()).isTrue();
  }

  @Test
  void aBlankFolderIsStampedBeforeItHasALog() throws Exception {
    shell("rm -r log");
    FolderFingerprint.begin(log);
    shell("touch log/0.segment");

    assertThat(FolderFingerprint.read(log)).isEqualTo(DiskOrigin.UNKNOWN);
  }

  private void shell(String command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder("sh", "-c", command).directory(folder.toFile()).start();
    assertThat(process.waitFor()).as(command).isZero();
  }
}
