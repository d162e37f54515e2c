package dev.semel.cli.backup;

import dev.semel.backup.layout.HeldOps;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.ClusterMap;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the archive from which ops on a cluster file's {@link DetachmentLine} no longer counts
 * against it.
 */
public final class DetachmentEnd {
  private final ClusterFile file;
  private final String cluster;
  private @Nullable HeldOps held;
  private @Nullable IOException failure;

  /** Make it before the groups are attached, so that entries are sure to follow what it reads. */
  public DetachmentEnd(ClusterFile file, ClusterMap map) {
    this.file = file;
    cluster = map.cluster();
    try {
      if (!name().isEmpty()) {
        held = HeldOps.read(ConfiguredArchive.open(file).history(cluster), map.groups());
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
    try {
      if (failure != null) {
        throw failure;
      } else if (held != null) {
        held.endDetachment(name(), attachedOps);
      }
    } catch (IOException e) {
      throw new IOException(
          "the groups are attached, but the archive counts as incomplete until this command has reached it too; run it again where it can: "
              + e.getMessage(),
          e);
    }
  }
}
