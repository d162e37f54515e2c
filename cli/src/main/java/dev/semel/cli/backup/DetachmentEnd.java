package dev.semel.cli.backup;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.Mark;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StreamEnd;
import dev.semel.format.Attachment;
import dev.semel.format.FeatureLevel;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.ClusterMap;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the archive from which ops on a cluster file's {@link DetachmentLine} no longer counts
 * against it. They lie beyond all that the archive held, which may be a log that was abandoned.
 */
public final class DetachmentEnd {
  private final ClusterFile file;
  private final String cluster;
  private final long[] heldOps;
  private final boolean allLogNames;
  private @Nullable IOException failure;

  /** Make it before the groups are attached, so that entries are sure to follow what it reads. */
  public DetachmentEnd(ClusterFile file, ClusterStatus status) {
    ClusterMap map = status.map();
    this.file = file;
    cluster = map.cluster();
    heldOps = new long[map.groups()];
    allLogNames =
        status.answers().values().stream()
            .mapToInt(it -> it.condition().featureLevel())
            .allMatch(level -> level == 0 || level >= FeatureLevel.RECORDED_DOUBTS);
    try {
      if (!name().isEmpty()) {
        readHeldOps(ConfiguredArchive.open(file).history(cluster));
      }
    } catch (IOException e) {
      failure = e; // The groups are attached all the same.
    }
  }

  /** The line's name, or empty if the file has none for this cluster's archive. */
  public String name() {
    String name = file.detached();
    return file.backup() != null && name != null && name.startsWith(cluster) ? name : "";
  }

  /** Takes the op at which each group was attached. */
  public void note(List<Long> attachedOps) throws IOException {
    if (!allLogNames && name().endsWith(Attachment.LOGGED_NAME_SUFFIX)) {
      throw new IOException(
          "the groups are attached, but the archive counts as incomplete until you run this again with every node upgraded");
    }
    List<Long> ops =
        IntStream.range(0, heldOps.length)
            .mapToObj(group -> Math.max(attachedOps.get(group), heldOps[group] + 1))
            .toList();
    try {
      if (failure != null) {
        throw failure;
      } else if (!name().isEmpty()) {
        ConfiguredArchive.open(file)
            .history(cluster)
            .note(name(), new Shortfall("it had not caught up after a detachment", ops));
      }
    } catch (IOException e) {
      throw new IOException(
          "the groups are attached, but the archive counts as incomplete until this command has reached it too; run it again where it can: "
              + e.getMessage(),
          e);
    }
  }

  private void readHeldOps(ArchivedHistory history) throws IOException {
    for (int group = 0; group < heldOps.length; group++) {
      ArchivedCheckpoint latest = history.checkpoints(group).series().latest();
      heldOps[group] = latest == null ? 0 : latest.op();
    }
    for (StreamEnd end : history.streamEnds().values()) {
      for (Mark mark : end.marks()) {
        heldOps[mark.group()] = Math.max(heldOps[mark.group()], mark.commit());
      }
    }
  }
}
