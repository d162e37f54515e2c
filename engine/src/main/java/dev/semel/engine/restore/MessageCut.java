package dev.semel.engine.restore;

import dev.semel.base.ByteWriter;
import dev.semel.format.GroupField;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.entry.EntryWriter;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.message.Contact;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * How the groups' restored logs fit together. Nothing passes between groups before it is archived,
 * and the hybrid clock follows it. So they fit exactly, at any time, unless the archive is
 * incomplete.
 *
 * @param wholeOps for each group, the op through which its restored log holds all that it has told
 *     others
 */
public record MessageCut(List<Long> wholeOps) {
  private static final int ROWS_PER_SCAN = 1024;

  /**
   * Starts a group's messages in the new history, and returns the other groups that have lost
   * something that this one has heard of.
   */
  List<Integer> write(
      Rows rows, GroupMetadata restored, boolean exact, Supplier<EntryWriter> entry) {
    if (restored.fields().number(GroupField.USES_MESSAGES) == 0) {
      return List.of();
    }
    if (!exact) {
      entry
          .get()
          .groupField(
              GroupField.DOUBTED_MESSAGES,
              new ByteWriter().varint(restored.lastCommandId()).toArray());
    }
    List<Row> contacts = new ArrayList<>();
    byte[] from = SystemTable.CONTACTS.key().toArray();
    while (contacts.addAll(rows.scan(from, SystemTable.CONTACTS.endKey(), ROWS_PER_SCAN))) {
      from = RowKey.after(contacts.getLast().key());
    }
    List<Integer> gaps = new ArrayList<>();
    for (Row row : contacts) {
      Contact contact = Contact.decode(row.value());
      int other = Contact.groupOf(row.key());
      boolean isGap = contact.heardOp() > wholeOps.get(other);
      if (isGap) {
        gaps.add(other);
      }
      // No batch of the old history can arrive, since its nodes are refused.
      Contact next = Contact.unheard(contact.hasGap() || isGap);
      entry.get().put(row.key(), next.encode(), Row.PERMANENT, Row.PERMANENT);
    }
    return gaps;
  }
}
