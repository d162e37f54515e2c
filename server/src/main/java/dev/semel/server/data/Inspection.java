package dev.semel.server.data;

import dev.semel.base.ByteReader;
import dev.semel.host.disk.LogRecord;
import dev.semel.host.disk.Replay;
import dev.semel.server.data.DataFolder.MapFile;
import dev.semel.server.map.ClusterMap;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.FileDisk;
import dev.semel.storage.rocks.StoreFolder;
import dev.semel.storage.wal.SharedLog;
import dev.semel.vsr.log.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a stopped node's data folder holds, read as the node would read it, but changing nothing.
 * The map, the log and the store's list of checkpoints are checked; the store's rows are not.
 *
 * @param copy whether the files are copies that no node has started on yet
 * @param damage why the node would not trust these files
 */
public record Inspection(
    @Nullable Integer node,
    @Nullable String disk,
    @Nullable ClusterMap map,
    boolean copy,
    List<Replica> replicas,
    List<String> setAside,
    List<String> damage) {

  /** One group on this disk. The members are those at its checkpoint. */
  public record Replica(
      int group, long view, long checkpoint, long commit, long op, List<String> members) {}

  public static Inspection of(DataFolder folder) throws IOException {
    List<String> damage = new ArrayList<>();
    ClusterMap map = null;
    try {
      map = folder.readMap().map(MapFile::map).orElse(null);
    } catch (DamagedDisk e) {
      damage.add(String.valueOf(e.getMessage()));
    }
    LogRecord.Identity identity = null;
    boolean copy = false;
    List<Replica> replicas = List.of();
    try {
      Replay replay = replay(folder);
      identity = replay.identity();
      copy = identity != null && FolderFingerprint.read(folder.log()).showsCopyOf(identity);
      replicas = replicas(replay);
    } catch (DamagedDisk | ByteReader.Malformed e) {
      damage.add(String.valueOf(e.getMessage()));
    } catch (NoSuchFileException e) {
      damage.add(e.getFile() + " is missing");
    }
    return new Inspection(
        identity == null ? null : identity.node(),
        identity == null ? null : HexFormat.of().toHexDigits(identity.disk()),
        map,
        copy,
        replicas,
        folder.setAside().stream().map(Path::toString).toList(),
        damage);
  }

  static Replay replay(DataFolder folder) throws DamagedDisk, IOException {
    // A node makes its log only once its store is whole.
    if (!Files.exists(folder.log()) && StoreFolder.isUnfinished(folder.store())) {
      return new Replay(Map.of());
    }
    Replay replay = new Replay(StoreFolder.checkpointsIn(folder.store()));
    if (Files.exists(folder.log())) {
      try (FileDisk disk = FileDisk.readOnly(folder.log())) {
        SharedLog.read(disk, SharedLog.Sizes.DEFAULT, (chunk, _) -> replay.addChunk(chunk));
      }
    }
    return replay;
  }

  private static List<Replica> replicas(Replay replay) throws DamagedDisk {
    List<Replica> replicas = new ArrayList<>();
    replay
        .replicas()
        .forEach(
            (group, stored) ->
                replicas.add(
                    new Replica(
                        group,
                        stored.view(),
                        stored.checkpoint().op(),
                        stored.commit(),
                        stored.checkpoint().op() + stored.entries().size(),
                        stored.checkpoint().members().slots().stream()
                            .map(Member::toString)
                            .toList())));
    return replicas;
  }
}
