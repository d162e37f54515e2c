package dev.semel.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.data.DataFolder;
import dev.semel.storage.blocks.BlockStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenDiskTest {
  @TempDir Path folder;

  @Test
  void aCopiedFolderIsSyncedBeforeItIsUsed() throws Exception {
    Path original = folder.resolve("original");
    open(original, 1);
    Files.writeString(original.resolve("cluster-map"), "a map");
    Path volume = Files.createDirectory(folder.resolve("new")).toRealPath();
    Path copy = volume.resolve("copy");
    assertThat(new ProcessBuilder("cp", "-a", "" + original, "" + copy).start().waitFor()).isZero();
    List<String> copied;
    try (Stream<Path> tree = Files.walk(volume)) {
      copied = tree.filter(it -> !it.endsWith("lock")).map(Path::toString).toList();
    }

    Path syncs = folder.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      open(copy, 1);
      recording.dump(syncs);
    }
    assertThat(RecordingFile.readAllEvents(syncs))
        .map(event -> event.getString("path"))
        .containsAll(copied);
  }

  @Test
  void anotherClustersFilesAreRefusedThoughTheyCameWithoutTheirMap() throws Exception {
    open(folder, 0xa);
    open(folder, 0xa);
    assertThatThrownBy(() -> open(folder, 0xb))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("belong to cluster 00000000000a, not 00000000000b");
  }

  private static void open(Path root, long cluster) throws Exception {
    try (DataFolder data = DataFolder.open(root)) {
      new OpenDisk(data, cluster, BlockStore.Settings.DEFAULT, true, Duration.ofDays(1), Ports.REAL)
          .close();
    }
  }
}
