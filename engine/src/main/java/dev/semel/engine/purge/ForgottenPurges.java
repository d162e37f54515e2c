package dev.semel.engine.purge;

import static java.util.Objects.requireNonNull;

import dev.semel.format.AppKey;
import dev.semel.format.GroupField;
import dev.semel.format.RowKey;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.message.MessageRow;
import dev.semel.format.message.MessageState;
import dev.semel.format.page.EffectScan;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.rows.Erasure;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the purges that left their keys' refusals whole, as level 7 did. Their rows have gone, but
 * a blanked answer proves that its key was purged after its command.
 */
public final class ForgottenPurges {
  private static final int PAGE = 256;
  private static final int MOST_REMEMBERED = 10_000;

  private final Rows rows;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final ToLongFunction<byte[]> purgedCommand;
  private final long inheritedOp;

  /** Whether to search once a checkpoint has stored what was inherited. */
  private boolean isDue;

  /** What the search has found, until its pass starts; or null. */
  private @Nullable Map<RowKey, Purge> unpassed;

  /** {@code purgedCommand} gives a stored answer's command ID if it has been blanked; or 0. */
  public ForgottenPurges(
      Rows rows, PrimaryPorts ports, DecisionLog log, ToLongFunction<byte[]> purgedCommand) {
    this.rows = rows;
    this.ports = ports;
    this.log = log;
    this.purgedCommand = purgedCommand;
    inheritedOp = log.tipOp();
    isDue =
        log.groupFields().number(GroupField.LAST_ERASURE) != 0
            && log.groupFields().number(GroupField.OLD_PURGES_CHECKED) == 0;
  }

  void onCheckpoint(long op) {
    if (isDue && op >= inheritedOp) {
      ports.background(this::find, found -> unpassed = found);
      isDue = false;
    }
  }

  boolean awaitsPass() {
    return unpassed != null;
  }

  /** Hands over what {@link #awaitsPass}. */
  Map<RowKey, Purge> takeForPass() {
    Map<RowKey, Purge> byKey = requireNonNull(unpassed);
    unpassed = null;
    return byKey;
  }

  /** The next primary searches again if a mark was skipped. */
  void onPassed(Map<RowKey, Purge> byKey, boolean hasSkipped) {
    if (!byKey.isEmpty()) {
      log.requestErasure(Erasure.noFamily());
    }
    if (!hasSkipped) {
      log.setGroupFields(log.groupFields().with(GroupField.OLD_PURGES_CHECKED, 1));
    }
  }

  /** By the prefix of each key that has such a refusal. It waits for the disk. */
  private Map<RowKey, Purge> find() {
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
