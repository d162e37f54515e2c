package dev.semel.engine.command;

import dev.semel.api.ReservedNames;
import dev.semel.app.Decision;
import dev.semel.app.Decision.Touched;
import dev.semel.app.codec.Codecs;
import dev.semel.format.AppKey;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a decision changes in its group's lists of keys. They have a row named {@code
 * STATE/SINCE/KEY} for each entry in a key's {@linkplain ReservedNames#LISTS note}. Those commit
 * with the note, so no crash, purge or restore can part them.
 */
record ListChange(List<RowRef> left, List<RowRef> entered) {
  /** A longer record is no note. The libraries write none. */
  private static final int MOST_NOTE_BYTES = 32 << 10;

  private static final byte[] ENTRY = {'1'};

  /**
   * Null if the decision neither writes the note nor purges. It adds to the run's rows, and may
   * abandon the run as a handler's read does.
   */
  static @Nullable ListChange find(AppKey key, Decision<RowRef> decision, RunRows rows) {
    Touched<RowRef> note = null;
    for (int i = 0; note == null && i < decision.records().size(); i++) {
      Touched<RowRef> record = decision.records().get(i);
      note = record.name().equals(ReservedNames.LISTS) ? record : null;
    }
    if (!decision.purges() && (note == null || !note.isWritten())) {
      return null;
    }
    RowRef stored = note == null ? rows.findOther(key.record(ReservedNames.LISTS)) : note.row();
    List<String> before = entriesIn(rows.read(stored));
    List<String> after = entriesIn(note == null ? null : note.value());
    return new ListChange(rowsOf(key, before, after, rows), rowsOf(key, after, before, rows));
  }

  void write(PendingState pending) {
    left.forEach(row -> pending.write(row, null, Row.PERMANENT));
    entered.forEach(row -> pending.write(row, ENTRY, Row.PERMANENT));
  }

  private static List<RowRef> rowsOf(
      AppKey key, List<String> entries, List<String> except, RunRows rows) {
    List<RowRef> found = new ArrayList<>(entries.size());
    for (String entry : entries) {
      if (!except.contains(entry)) {
        found.add(rows.findOther(AppKey.ofLists(key.app()).record(entry + key.key())));
      }
    }
    return found;
  }

  private static List<String> entriesIn(byte @Nullable [] note) {
    if (note == null || note.length == 0 || note[0] != '"' || note.length > MOST_NOTE_BYTES) {
      return List.of();
    }
    try {
      return ReservedNames.entriesIn(Codecs.read(note, String.class).value());
    } catch (RuntimeException notText) {
      return List.of();
    }
  }
}
