package dev.semel.server.data;

import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The number of the node that a data folder belongs to, and that node's copy of the map. */
public record MapFile(int node, ClusterMap map) {
  static final String NAME = "cluster-map";

  private static final int FORMAT = 1;

  static MapFile read(Path folder) throws IOException, DamagedDisk {
    Path file = folder.resolve(NAME);
    return ChecksummedFile.unwrap(
        file.toString(),
        Files.readAllBytes(file),
        FORMAT,
        in -> new MapFile(in.varint32(), StatusJson.read(in.bytes(), ClusterMap.class)));
  }

  /** Replaces the file atomically and durably. */
  void write(Path folder) throws IOException {

    byte[] bytes =
        ChecksummedFile.wrap(FORMAT, out -> out.varint(node).bytes(StatusJson.write(map)));
    Folders.replace(folder.resolve(NAME), bytes);
  }
}
