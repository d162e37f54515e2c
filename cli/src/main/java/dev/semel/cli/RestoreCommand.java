package dev.semel.cli;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.store.FolderStore;
import dev.semel.backup.store.Vault;
import dev.semel.cli.backup.OldCluster;
import dev.semel.cli.backup.SurvivingNodes;
import dev.semel.cli.terminal.Output;
import dev.semel.server.config.BackupSettings;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.restore.FolderRestore;
import dev.semel.server.restore.FolderStandby;
import dev.semel.server.restore.Planner;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.server.settings.BadSetting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Comparator;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Builds one node's data folder from the archive, for a new cluster.",
      "Run it with the same options for every node of the cluster file, and then start them.",
      "Without --take-over it is a drill: the new cluster calls nobody and archives nothing.",
      "If it is interrupted, run it again."
    })
final class RestoreCommand implements Callable<Integer> {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ][XXX][X][VV]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  @Mixin private ConfigOption config;
  @Mixin private Output output;

  @Option(
      names = "--id",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The node's number in the cluster file.")
  private int id;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "An empty folder, or a standby's.")
  private Path data;

  @Option(
      names = "--take-over",
      description = "Shut the old cluster out for good, so that the new one can take its place.")
  private boolean takeOver;

  @Option(
      names = "--follow",
      description =
          "Keep the folder current until stopped, as a standby that can take over in minutes.")
  private boolean follow;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Go back to this time, such as 2027-01-08T14:30:00Z, and drop later commands.")
  private @Nullable String at;

  @Option(
      names = "--history",
      paramLabel = "NAME",
      description =
          "Which cluster, if the archive holds several: the history that ran last or at TIME.")
  private @Nullable String history;

  @Option(
      names = "--incomplete",
      description = "The old cluster may have acted on more than the archive holds.")
  private boolean incomplete;

  @Option(
      names = "--moved",
      description = "The archive lacks nothing, although it is not where it was written.")
  private boolean moved;

  @Option(
      names = "--afresh",
      description =
          "Give up a restore that still awaits this node. Use it for the first node only.")
  private boolean afresh;

  @Option(
      names = "--plans",
      paramLabel = "DIR",
      description = "For a drill from a read-only archive: a folder that all its machines share.")
  private @Nullable Path plans;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile file = config.read();
    BackupSettings backup = file.backup();
    if (backup == null) {
      throw new BadSetting("the cluster file has no [backup] table to name the archive");
    } else if (takeOver && plans != null) {
      throw new BadSetting("--plans is for a drill; a take-over must write to the archive");
    }
    String wanted = history == null ? null : history.strip().toLowerCase(Locale.ROOT);
    if (follow) {
      return follow(file, backup, wanted);
    }
    RestoreRequest request =
        new RestoreRequest(
            file.nodes().stream().sorted(Comparator.comparingInt(NodeEntry::id)).toList(),
            takeOver,
            wanted,
            at == null ? null : millisOf(at),
            incomplete ? Trust.INCOMPLETE : moved ? Trust.MOVED : Trust.AS_FOUND,
            backup.effectsWait(),
            file.limits().idempotencyRetention().toSeconds(),
            file.detached());
    Archive archive = new Archive(backup.open().vault(), /* skipsBadObjects= */ incomplete);
    Vault vault = plans == null ? archive.vault() : archive.vault().on(new FolderStore(plans));
    Planner planner =
        new Planner(
            archive,
            backup.url(),
            vault,
            request,
            new OldCluster(new SurvivingNodes(file, takeOver && !incomplete), output::progress));
    FolderRestore.Result result =
        new FolderRestore(archive, planner, file.node(id).id(), output::progress).run(data, afresh);
    output.result(result, describe(result, backup));
    return 0;
  }

  private int follow(ClusterFile file, BackupSettings backup, @Nullable String wanted)
      throws IOException, InterruptedException {
    if (takeOver || at != null || incomplete || moved || afresh || plans != null) {
      throw new BadSetting(
          "--follow takes no option but --history; to take over, stop it, and run the command with --take-over in its place");
    }
    FolderStandby.End end =
        new FolderStandby(backup.open(), backup.url(), file, id, output::progress)
            .run(data, wanted);
    output.result(
        end,
        (end.isAwaited()
                ? "This standby is taking over as cluster %s. Run `semel restore --take-over` on this folder too."
                : "This node has joined cluster %s from another folder, so this one is no longer needed.")
            .formatted(end.history()));
    return 0;
  }

  /** A time needs its zone, since the machines of one restore may have different ones. */
  static long millisOf(String text) {
    try {
      return ZonedDateTime.parse(text.strip(), TIME).toInstant().toEpochMilli();
    } catch (DateTimeParseException e) {
      throw new BadSetting(
          "--at needs a date, a time and a zone, such as 2027-01-08T14:30:00Z or \"2027-01-08 15:30 +01:00\"");
    }
  }

  private String describe(FolderRestore.Result result, BackupSettings backup) {
    StringBuilder text = new StringBuilder();
    text.append(
        "Node %d of cluster %s is restored from %s: %d groups, %d open effects.\n"
            .formatted(
                id, result.history(), result.source(), result.groups(), result.openEffects()));
    if (result.keptGroups() > 0) {
      text.append("The standby had %d of those groups.\n".formatted(result.keptGroups()));
    }
    if (result.lastEntryMillis() > 0) {
      text.append("Its last entry is of " + Instant.ofEpochMilli(result.lastEntryMillis()) + ".\n");
    }
    if (result.unconfirmed() != null) {
      text.append(
          "The last acknowledged commands may be only in the old data folders, because %s.\n"
              .formatted(result.unconfirmed()));
    }
    if (result.whyIncomplete() != null) {
      text.append(
          """
          The archive counts as incomplete, because %s.
          Effects that the old cluster may have sent will be unknown. That includes those of commands that arrive before the release, since any may be a lost one's retry.
          """
              .formatted(result.whyIncomplete()));
    } else {
      text.append(
          """
          The archive counts as complete. That assumes that its storage has lost no object and was not put back,
          and that this cluster file has the last `detached` line, if there was one. If in doubt, restore again with --incomplete.
          """);
    }
    if ((at != null || result.whyIncomplete() != null) && !backup.stableNames()) {
      text.append(
          "Calls with generated keys that the old cluster may have made will be unknown too. If your handlers' paths, targets and timers' names are stable, set `stable-names = true` under [backup] before you start the nodes.\n");
    }
    if (result.droppedCommands() > 0) {
      text.append(
          result.droppedCommands() + " later commands are dropped, and their retries get 409.\n");
    }
    if (!result.messageGaps().isEmpty() && result.drill() && result.whyIncomplete() == null) {
      text.append(
          "The old cluster was still writing, so groups %s end a moment before messages that others have heard of. --at gives a drill whose groups fit exactly.\n"
              .formatted(result.messageGaps()));
    } else if (!result.messageGaps().isEmpty()) {
      long sinceMillis = result.messageGapsMillis();
      text.append(
          """
          Groups %s have lost entries that other groups have heard of%s.
          Messages to their keys may count as done though their runs are lost, and messages from their keys may have run though their commands are lost. Compare those keys' records with their partners'.
          """
              .formatted(
                  result.messageGaps(),
                  sinceMillis == 0 ? "" : ", from " + Instant.ofEpochMilli(sinceMillis) + " on"));
    }
    if (result.findings() > 0) {
      text.append(
          "Check the %d effects in %s.\n".formatted(result.findings(), result.findingsFile()));
    }
    return text.append(
            result.drill()
                ? "This is a drill, so the cluster will call nobody. Restore the other nodes, and start them all."
                : (result.whyIncomplete() == null
                        ? result.unconfirmed() == null
                            ? "The old cluster is shut out."
                            : "The old cluster can make no more calls. Stop any of its nodes that still run."
                        : "Stop every old node, since this archive may not shut them out.")
                    + " Restore the other nodes, start them all, and run `semel destinations release --all`.")
        .toString();
  }
}
