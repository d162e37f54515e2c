package dev.semel.cli;

import dev.semel.backup.folders.LogChoice;
import dev.semel.backup.layout.Archive;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.server.config.BackupSettings;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.data.DataFolder;
import dev.semel.server.data.FolderImport;
import dev.semel.server.data.ImportPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and the work of {@code semel backup import}. */
final class ImportCommand {

  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "Data folders, or a folder that holds several.")
  private List<Path> given;

  @Option(
      names = "--keep",
      paramLabel = "DIR",
      description = "In a group whose folders hold different histories, only these folders count.")
  private List<Path> keep = new ArrayList<>();

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "A folder with room for a copy of one node's store.")
  private Path scratch;

  /** The entries after {@code committedOp} are archived, and a restore holds their effects. */
  private record Group(
      int group,
      String folder,
      long committedOp,
      long lastOp,
      boolean hasMajority,
      List<LogChoice.Dropped> dropped) {}

  private record Result(String cluster, String url, List<Group> groups) {}

  void run(ClusterFile file, Output output) throws IOException {

    BackupSettings backup = file.backup();
    if (backup == null) {
      throw new IllegalArgumentException(
          "the cluster file has no [backup] table; see docs/backup.md");
    }
    if (!Files.isDirectory(scratch)) {
      throw new IllegalArgumentException(
          "--scratch must name a folder, and " + scratch + " is none");
    }
    Archive archive = backup.open();
    Map<Path, DataFolder> opened = new LinkedHashMap<>();
    try {
      for (Path path : given) {
        open(path, opened);
      }
      List<DataFolder> folders = List.copyOf(opened.values());
      ImportPlan plan = ImportPlan.of(folders, namesOfKept(opened), output::progress);
      new FolderImport(plan, archive, output::progress).run(folders, backup.url(), scratch);
      Result result = resultOf(plan, backup.url());
      output.result(result, describe(result));

    } finally {
      for (DataFolder folder : opened.values()) {
        folder.close();
      }
    }
  }

  /** Opens a data folder, or those just inside the path, unless they are open under other names. */
  private static void open(Path path, Map<Path, DataFolder> opened) throws IOException {
    if (!Files.isDirectory(path)) {
      throw new IllegalArgumentException(
          path + " is not a node's data folder; name the folder that has `current` in it");
    }
    List<Path> roots;
    try (Stream<Path> inside = Files.list(path)) {
      roots = inside.filter(DataFolder::isAt).sorted().toList();
    }
    if (roots.isEmpty() || DataFolder.isAt(path)) {
      roots = List.of(path);
    }
    for (Path root : roots) {
      if (!opened.containsKey(root.toRealPath())) {
        opened.put(root.toRealPath(), DataFolder.openExisting(root));
      }
    }
  }

  private List<String> namesOfKept(Map<Path, DataFolder> opened) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path path : keep) {
      DataFolder folder = Files.exists(path) ? opened.get(path.toRealPath()) : null;
      if (folder == null) {
        throw new IllegalArgumentException(
            "--keep " + path + " is not among the folders to import");
      }
      names.add(folder.toString());
    }
    return names;
  }

  private static Result resultOf(ImportPlan plan, String url) {
    List<Group> groups = new ArrayList<>();
    for (LogChoice it : plan.groups()) {
      groups.add(
          new Group(
              groups.size(),
              it.chosen().folder(),
              it.committedOp(),
              it.chosen().log().lastOp(),
              it.hasMajority(),
              it.dropped()));
    }
    return new Result(plan.cluster(), url, groups);
  }

  private static String describe(Result result) {
    Columns tails = new Columns("GROUP", "FOLDER", "OPS", "WHAT");
    List<Integer> few = new ArrayList<>();
    boolean anyTail = false;
    for (Group it : result.groups()) {
      if (it.committedOp() < it.lastOp()) {
        String ops = (it.committedOp() + 1) + " to " + it.lastOp();
        tails.add(it.group(), it.folder(), ops, "held: kept, but not known to be committed");
      }
      for (LogChoice.Dropped tail : it.dropped()) {
        if (tail.firstOp() == 0) {
          tails.add(
              it.group(), tail.folder(), "up to " + tail.lastOp(), "dropped: another history");
        } else {
          String ops = tail.firstOp() + " to " + tail.lastOp();
          tails.add(it.group(), tail.folder(), ops, "dropped: not in the chosen log");
        }
      }
      anyTail |= it.committedOp() < it.lastOp() || !it.dropped().isEmpty();
      if (!it.hasMajority()) {
        few.add(it.group());
      }
    }
    String reach =
        few.isEmpty()
            ? "If the folders are as the cluster left them, no acknowledged command is missing."
            : "The folders are of fewer than a majority of the members in %s, whose last commands may be missing."
                .formatted(few.size() == result.groups().size() ? "every group" : "groups " + few);
    return """
        Cluster %s is now in the archive at %s.
        %s%s
        The archive counts as incomplete, since the cluster may have run on. Go on with `semel restore`."""
        .formatted(
            result.cluster(),
            result.url(),
            anyTail ? tails.toString().stripTrailing() + "\n" : "",
            reach);
  }
}
