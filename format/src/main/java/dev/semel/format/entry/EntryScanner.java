package dev.semel.format.entry;

import dev.semel.format.EntryTime;
import dev.semel.format.FeatureLevel;
import dev.semel.rows.BlockReader;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.vsr.log.Entry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Opens one entry after another and tells what each decided, without storing any of it. */
public final class EntryScanner {
  private final Rows unread;
  private GroupMetadata metadata;

  /**
   * Starts after the entry that a metadata row reflects.
   *
   * @param unread any rows, since following entries reads none
   */
  public EntryScanner(Rows unread, byte[] metadataRow) {
    this.unread = unread;
    metadata = GroupMetadata.decode(metadataRow);
  }

  /**
   * The metadata after those entries that the rows lack, of which nothing else is kept. It stops at
   * a gap, and at an entry from below {@link FeatureLevel#TAGGED_FIELDS}.
   */
  public static GroupMetadata metadataAfter(Rows rows, List<Entry> entries) {
    GroupMetadata metadata = GroupMetadata.read(rows);
    for (Entry entry : entries) {
      if (entry.op() == metadata.op() + 1
          && (entry.kind() != Entry.Kind.DECISIONS || EntryTime.of(entry) != null)) {
        metadata =
            GroupMetadata.decode(metadata.encode()); // This forgets the last entry's effects.
        var _ = new Applier(rows, metadata).describe(entry);
      }
    }
    return metadata;
  }

  /** As of the last entry that was scanned. */
  public GroupMetadata metadata() {
    return metadata;
  }

  /** Returns what the next entry writes to permanent rows. */
  public List<Change> scanPermanent(Entry entry) {
    Applier applier = nextApplier();
    var _ = applier.describe(entry);
    return applier.permanentChanges();
  }

  private Applier nextApplier() {
    metadata = GroupMetadata.decode(metadata.encode()); // This forgets the last entry's effects.
    return new Applier(unread, metadata);
  }

  /**
   * Returns the next entry's steps on effects, and shows the wanted rows with a lifetime that it
   * wrote.
   */
  public List<EffectStep> scan(Entry entry, Predicate<byte[]> wanted, Consumer<Row> written) {
    Applier applier = nextApplier();
    List<EffectStep> steps = applier.describe(entry);
    applier.forEachBlock(
        block ->
            BlockReader.ofThread()
                .open(block)
                .forEach(
                    (key, value) -> {
                      if (value != null && wanted.test(key)) {
                        written.accept(new Row(key, value, block.bucket()));
                      }
                    }));
    return steps;
  }
}
