package dev.semel.node.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.host.disk.Mark;
import dev.semel.host.disk.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StampTest {
  private static final Mark BACKED_UP = new Mark(7, 1, 100);
  private static final Mark LATER = new Mark(7, 1, 200);

  @TempDir Path folder;
  private Path log;

  @BeforeEach
  void backUpAndRunOn() throws Exception {
    log = Files.createDirectory(folder.resolve("log"));
    Stamp.renew(log, BACKED_UP);
    shell("cp -a log backup && tar cf backup.tar log");
    Stamp.renew(log, LATER);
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

    assertThat(Stamp.read(log).copied()).isTrue();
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
    assertThat(Stamp.read(log)).isEqualTo(new Origin(false, LATER));

    Stamp.renew(log, LATER);
    assertThat(Stamp.read(log)).isEqualTo(new Origin(false, LATER));
  }

  @Test
  void anOlderLogUnderTheLatestStampShows() throws IOException {
    Identity identity = new Identity(1, 7, 1, List.of());

    assertThat(Stamp.read(log).showsCopyOf(identity.reboot(2, 199))).isTrue();
    assertThat(Stamp.read(log).showsCopyOf(identity.reboot(2, 200))).isFalse();
  }

  @Test
  void aFolderOfTheFirstReleaseIsTrusted() throws Exception {
    shell("rm log/stamp");

    assertThat(Stamp.read(log)).isEqualTo(Origin.UNKNOWN);
  }

  private void shell(String command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder("sh", "-c", command).directory(folder.toFile()).start();
    assertThat(process.waitFor()).as(command).isZero();
  }
}
