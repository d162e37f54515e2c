package dev.semel.format;

import dev.semel.base.ByteWriter;
import dev.semel.format.effect.LedgerCall;
import dev.semel.format.effect.OnceName;
import dev.semel.format.entry.Applier;
import dev.semel.rows.Erasure;

/**
 * The tables of rows that belong to no application. Entries put and delete their rows as they do
 * records, permanently or with a lifetime, and checkpoints and snapshots carry them.
 */
public enum SystemTable {
  /** Each {@link Bar}, by its ID. */
  BARS(6, Access.WHOLE),
  /** The claims to chosen keys that levels 5 to 11 wrote. Nothing reads them, and they expire. */
  CHOSEN_KEYS(1, Access.BY_KEY),
  /** The rows of each {@link OnceName}. */
  ONCE_NAMES(70, Access.BY_KEY),
  /** For each command, its {@link LedgerCall}s. */
  LEDGER(4, Access.BY_KEY),
  /** For each chain that may run again after a restore, the generated keys that it has used. */
  USED_KEYS(64, Access.BY_KEY),
  /** The messages that the group has sent, by state, target group and sequence. */
  MESSAGES(12, Access.IN_ORDER),
  /** The answers of the messages that the group has run, until their senders have closed them. */
  RECEIPTS(13, Access.IN_ORDER),
  /** What the group has heard from each group with which it exchanges messages. */
  CONTACTS(14, Access.BY_KEY),
  /** The index by due time: for each {@link DueKind} and part, a queue of IDs and values. */
  DUE(7, Access.IN_ORDER),
  /** For each such queue that has rows, how many, and a time before which none is due. */
  DUE_SUMMARIES(8, Access.WHOLE),
  /** For each timer, by its key and name, where {@link #DUE} has it. */
  TIMERS(9, Access.BY_KEY),
  /** The effects that can be cancelled, by their keys and names. */
  EFFECT_NAMES(10, Access.IN_ORDER),
  /** The cancellations whose effects have yet to be found. */
  CANCELLATIONS(11, Access.WHOLE),

  /** The purges of keys that may have rows or effects left. */
  PURGES(37, Access.WHOLE),
  /** Each {@link Erasure}. A primary only writes them. */
  ERASURES(Erasure.TABLE, Access.IN_ORDER),
  ;

  private static final SystemTable[] ALL = values();

  /** How a primary gets at a table's rows. */
  enum Access {
    /** One row at a time, from its pending state. The table may have any size. */
    BY_KEY,
    /**
     * A range at a time, in the background. The table may have any size, and its rows are
     * permanent.
     */
    IN_ORDER,
    /** All at once, from {@link Applier#table}, when it starts. The rows are few and permanent. */
    WHOLE
  }

  private final int id;
  private final Access access;

  /** An ID is one byte. One that a release has stored never gets another meaning. */
  SystemTable(int id, Access access) {
    this.id = id;
    this.access = access;
  }

  /** Starts the key of one of this table's rows. The caller appends the rest. */
  public ByteWriter key() {
    return new ByteWriter().int8(RowKey.SYSTEM).int8(id);
  }

  public boolean isLoadedWhole() {
    return access == Access.WHOLE;
  }

  /** Whether a row belongs to a table that is loaded whole. */
  public static boolean isLoadedWhole(byte[] rowKey) {
    if (rowKey[0] == RowKey.SYSTEM && rowKey.length > 1) {
      for (SystemTable table : ALL) {
        if (table.id == rowKey[1]) {
          return table.isLoadedWhole();
        }
      }
    }
    return false;
  }

  /** The least key above all of this table's. */
  public byte[] endKey() {
    return new byte[] {RowKey.SYSTEM, (byte) (id + 1)};
  }
}
