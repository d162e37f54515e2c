package dev.semel.host.archive;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.Shortfall;
import dev.semel.format.Attachment;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Tells a storage that gets no uploads that it is incomplete. A mark would do that too, but it
 * would name an op that no view was allowed to upload. Any thread may call it.
 */
final class ShortfallNotes {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Written(long origin, String name) {}

  private final Archive archive;
  private final ArchivedHistory history;
  private final ArchiveTasks tasks;
  private final int groups;
  private final Set<Written> written = ConcurrentHashMap.newKeySet();

  ShortfallNotes(Archive archive, ArchivedHistory history, ArchiveTasks tasks, int groups) {
    this.archive = archive;
    this.history = history;
    this.tasks = tasks;
    this.groups = groups;
  }

  /** Takes a primary's attachment, whose mode has committed, and its log's last op. */
  void review(KnownArchive known, int group, Attachment attachment, long lastOp) {
    if (attachment.hasAbandoned(known.id)) {
      // A fork has an origin only if effects waited until it was found.
      if (!attachment.holdsEffects() || attachment.origin() == 0) {
        note(known, "abandoned", new Shortfall("its cluster has acted on another log", List.of()));
      }
    } else if (attachment.holdsEffects()
        && attachment.archive() == known.id
        && !attachment.names(known.id, known.origins)) {
      // It may be the original under another name, so the note ends if uploads ever reach it.
      HexFormat hex = HexFormat.of();
      note(
          known,
          "copy-"
              + hex.toHexDigits(attachment.origin())
              + hex.toHexDigits(known.origins.getFirst()),
          new Shortfall(
              "its cluster took it for a copy, and uploaded nothing to it",
              LongStream.range(0, groups)
                  .map(it -> it == group ? lastOp + 1 : -1)
                  .boxed()
                  .toList()));
    }
  }

  private void note(KnownArchive known, String name, Shortfall shortfall) {
    Written note = new Written(known.origins.getFirst(), name);
    if (written.add(note)) {
      Runnable retry = () -> tasks.loop().schedule(RETRY_NANOS, () -> written.remove(note));
      tasks.run(
          () -> {
            boolean isSame = archive.origins().present() == note.origin && !history.isSealed();
            if (isSame) {
              history.note(name, shortfall);
            }
            return isSame;
          },
          isStored -> {
            if (!isStored) {
              retry.run();
            }
          },
          _ -> retry.run());
    }
  }
}
