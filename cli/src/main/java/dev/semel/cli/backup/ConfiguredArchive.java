package dev.semel.cli.backup;

import dev.semel.backup.layout.Archive;
import dev.semel.server.config.BackupSettings;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;

/** Opens the archive that a cluster file names, which must exist. */
public final class ConfiguredArchive {
  private ConfiguredArchive() {}

  public static Archive open(ClusterFile file) throws IOException {
    BackupSettings settings = file.backup();
    if (settings == null) {
      throw new BadSetting("the cluster file has no [backup] table; see docs/backup.md");
    }
    Archive archive = settings.open();
    if (archive.id() == 0 || archive.histories().isEmpty()) {
      throw new IOException(
          "there is no archive at "
              + settings.url()
              + "; a cluster makes it when it starts with this setting");
    }
    return archive;
  }
}
