package dev.semel.server.restore;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedCheckpoint.Part;
import dev.semel.backup.layout.CheckpointShelf;
import dev.semel.backup.layout.StandbyNote.Checked;
import dev.semel.backup.store.BadArchive;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group's archived checkpoints for a follower, whose own rows need only the log. A
 * take-over has no time to read them, and its cluster may borrow only what has been read.
 */
final class PartChecks {
  private final int group;
  private final CheckpointShelf shelf;

  /** The parts that were sound when they were last read, the longest ago first. */
  private final SequencedSet<Part> sound = new LinkedHashSet<>();

  private @Nullable Checked checked;
  private @Nullable String damage;

  /** It goes on from what an earlier process has noted. */
  PartChecks(int group, CheckpointShelf shelf, @Nullable Checked noted) {
    this.group = group;
    this.shelf = shelf;
    checked = noted;
  }

  /** The latest checkpoint that has been read whole, unless damage has been found since. */
  @Nullable Checked checked() {
    return checked;
  }

  @Nullable String damage() {
    return damage;
  }

  void onRead(ArchivedCheckpoint checkpoint) {
    sound.retainAll(Set.copyOf(checkpoint.parts()));
    sound.addAll(checkpoint.parts());
    checked = new Checked(group, checkpoint.number(), checkpoint.op());
    damage = null;
  }

  /** Reads the latest checkpoint's new parts, and one old part again, since any may decay. */
  void check() throws IOException {
    if (sound.isEmpty() && checked != null) {
      sound.addAll(checked.partsOn(shelf));
    }
    try {
      ArchivedCheckpoint latest = shelf.series().latest();
      if (latest == null) {
        return;
      }
      sound.retainAll(Set.copyOf(latest.parts()));
      if (!sound.isEmpty()) {
        sound.removeFirst();
      }
      for (Part part : latest.parts()) {
        if (!sound.contains(part)) {
          var _ = shelf.read(part);
          sound.add(part);
        }
      }
      onRead(latest);
    } catch (BadArchive fault) {
      checked = null;
      damage = fault.getMessage();
    }
  }
}
