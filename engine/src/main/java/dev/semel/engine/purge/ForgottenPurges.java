package dev.semel.engine.purge;

import dev.semel.format.AppKey;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.message.MessageRow;
import dev.semel.format.message.MessageState;
import dev.semel.format.page.EffectScan;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Finds the purges that left their keys' refusals whole, as level 7 did. Their rows have gone, but
 * a blanked answer proves that its key was purged after its command.
 *
 * @param purgedCommand of a stored answer, its command's ID if it has been blanked; or 0
 */
public record ForgottenPurges(Rows rows, ToLongFunction<byte[]> purgedCommand) {
  private static final int PAGE = 256;
  private static final int MOST_REMEMBERED = 10_000;

  /** By the prefix of each key that has such a refusal. It waits for the disk. */
  Map<RowKey, Purge> find() {
    Map<RowKey, Purge> found = new HashMap<>();
    Set<RowKey> seen = new HashSet<>();
    for (byte[] next = EffectScan.start(); next != null; ) {
      EffectScan<EffectRow> calls = EffectScan.read(rows, next, (_, _, row) -> row);
      calls.found().forEach(call -> examine(call, seen, found));
      next = calls.next();
    }
    byte[] refused = MessageState.REFUSED.key().toArray();
    for (byte[] next = refused; next != null; ) {
      List<Row> page = rows.scan(next, RowKey.afterAll(refused), PAGE);
      page.forEach(row -> examine(MessageRow.decode(0, row).effect(), seen, found));
      next = page.isEmpty() ? null : RowKey.after(page.getLast().key());
    }
    return found;
  }

  private void examine(EffectRow effect, Set<RowKey> seen, Map<RowKey, Purge> found) {
    if (seen.size() == MOST_REMEMBERED) {
      seen.clear();
    }
    RowKey prefix = new RowKey(effect.appKey().prefix());
    if (effect.isKeptRefusal() && !effect.isOrphan() && seen.add(prefix)) {
      long id = lastPurgedCommand(effect.appKey());
      if (id != 0) {
        found.put(prefix, new Purge(effect.appKey(), id, Set.of(), true));
      }
    }
  }

  private long lastPurgedCommand(AppKey key) {
    long last = 0;
    byte[] cursor = null;
    do {
      KeyPage page = KeyRows.ANSWERS.page(rows, key, cursor);
      for (byte[] rowKey : page.keys()) {
        Row answer = rows.get(rowKey);
        last = Math.max(last, answer == null ? 0 : purgedCommand.applyAsLong(answer.value()));
      }
      cursor = page.next();
    } while (cursor != null);
    return last;
  }
}
