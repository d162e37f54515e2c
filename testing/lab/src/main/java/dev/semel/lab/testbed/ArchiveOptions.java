package dev.semel.lab.testbed;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whether a {@link Testbed}'s nodes keep an archive, and where. */
public final class ArchiveOptions {
  /** A folder beside the nodes' data, which is deleted with it. */
  public static final String OWN_FOLDER = "archive";

  @Option(
      names = "--archive",
      arity = "0..1",
      paramLabel = "URL",
      fallbackValue = OWN_FOLDER,
      description = "Archives to a folder beside the data, or to this empty folder or s3:// URL.")
  public @Nullable String url;

  @Option(
      names = "--set-backup",
      paramLabel = "TOML",
      description = "A line for [backup], such as 'effects-wait = false'. Repeatable.")
  public List<String> settings = new ArrayList<>();

  /** The cluster file's table, or nothing. */
  List<String> table() {
    if (url == null && !settings.isEmpty()) {
      throw new IllegalArgumentException("--set-backup needs --archive");
    }
    List<String> lines = new ArrayList<>(settings);
    if (url != null) {
      lines.addAll(
          0, List.of("\n[backup]", "url = '" + url + "'", "key = '" + UUID.randomUUID() + "'"));
    }
    return lines;
  }
}
