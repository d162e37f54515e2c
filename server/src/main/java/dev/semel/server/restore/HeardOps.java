package dev.semel.server.restore;

import dev.semel.backup.layout.StandbyNote.Position;
import dev.semel.backup.read.LogPoint;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.entry.EntryScanner;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.message.Contact;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.blocks.SnapshotRows;
import dev.semel.vsr.log.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Follows how much one group has heard of the others, without building its state. */
final class HeardOps {
  private static final byte[] CONTACTS = SystemTable.CONTACTS.key().toArray();

  private final Rows empty;
  private final Map<Integer, Long> ops = new TreeMap<>();
  private EntryScanner scanner;

  HeardOps(Rows empty) {
    this.empty = empty;
    scanner = new EntryScanner(empty, GroupMetadata.read(empty).encode());
  }

  /** Goes on from where a standby has noted the group. */
  HeardOps(Rows empty, Position noted) {
    this.empty = empty;
    scanner = new EntryScanner(empty, noted.metadata());
    for (int group = 0; group < noted.heardOps().size(); group++) {
      ops.put(group, noted.heardOps().get(group));
    }
  }

  /** What a standby notes of a group with these rows, in a cluster with so many groups. */
  static Position positionOf(int group, LogPoint point, Rows rows, int groups) {
    Long[] heard = new Long[groups];
    Arrays.fill(heard, 0L);
    for (Row row : rows.scan(CONTACTS, SystemTable.CONTACTS.endKey(), groups)) {
      heard[Contact.groupOf(row.key())] = Contact.decode(row.value()).heardOp();
    }
    return new Position(
        group, point.op(), point.hash(), List.of(heard), GroupMetadata.read(rows).encode());
  }

  /** Takes the next part of the group's checkpoint. */
  void addPart(byte[] chunk) {
    SnapshotRows.forEach(chunk, this::add);
  }

  void addEntries(List<Entry> entries) {
    entries.forEach(entry -> scanner.scanPermanent(entry).forEach(this::add));
  }

  boolean goesBeyond(RestorePlan plan) {
    return ops.entrySet().stream()
        .anyMatch(it -> it.getValue() > plan.groups().get(it.getKey()).source().endOp());
  }

  private void add(Change row) {
    byte[] value = row.value();
    if (new RowKey(row.key()).startsWith(CONTACTS)) {
      ops.put(Contact.groupOf(row.key()), Contact.decode(value).heardOp());
    } else if (value != null && Arrays.equals(row.key(), RowKey.ofMetadata())) {
      scanner = new EntryScanner(empty, value);
    }
  }
}
