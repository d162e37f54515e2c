package dev.semel.engine.message;

import dev.semel.format.SystemTable;
import dev.semel.format.message.MessageRow;
import dev.semel.primary.due.ScanPage;
import dev.semel.primary.state.DecisionLog;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One pass over a group's messages, for those of purged keys. No index finds a key's messages. */
public final class OrphanPass {
  private static final int ROWS_PER_READ = 1024;

  private final DecisionLog log;
  private final MessageTable table;
  private final Consumer<MessageRow> visit;
  private final Runnable onRead;
  private final Runnable onEnded;
  private byte @Nullable [] cursor = SystemTable.MESSAGES.key().toArray();
  private boolean isReading;

  OrphanPass(
      DecisionLog log,
      MessageTable table,
      Consumer<MessageRow> visit,
      Runnable onRead,
      Runnable onEnded) {
    this.log = log;
    this.table = table;
    this.visit = visit;
    this.onRead = onRead;
    this.onEnded = onEnded;
  }

  /** Takes its next step, and returns whether it has ended. */
  public boolean advance() {
    if (isReading || !table.isCounted()) {
      return false;
    } else if (cursor == null || table.size() == 0) {
      cursor = null;
      onEnded.run();
      return true;
    } else if (log.hasRoom()) {
      isReading = true;
      table.scan(cursor, SystemTable.MESSAGES.endKey(), ROWS_PER_READ, this::onPage);
    }
    return false;
  }

  private void onPage(ScanPage<MessageRow> page) {
    isReading = false;
    cursor = page.next();
    for (MessageRow row : page.rows()) {
      if (!log.hasRoom()) {
        cursor = row.key();
        break;
      }
      visit.accept(row);
      log.sealIfFull();
    }
    onRead.run();
  }
}
