package dev.semel.engine.timer;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.effect.KeptNames;
import dev.semel.format.timer.StoredTimer;
import dev.semel.format.timer.TimerId;
import dev.semel.primary.due.DueQueue;
import dev.semel.primary.due.DueRow;
import dev.semel.primary.due.ScanPage;
import dev.semel.primary.expiry.Waiting;
import dev.semel.primary.expiry.Waiting.Chain;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.state.GroupClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the records of the timers that are due and have not fired. Those of the others last until
 * their due times by themselves. It goes by the latest time that may be true, since a timer that
 * waits for a slow clock, or for clocks that were set back, is late too.
 */
public record DueChains(TimerTable table, TimerWriter timers, GroupClock clock) implements Waiting {
  private static final int TIMERS_PER_PAGE = 1024;

  @Override
  public long oldestSeconds() {
    long nowMillis = timers.unpinnedThroughMillis();
    if (table.size() == 0) {
      return Long.MAX_VALUE;
    } else if (table.stuck().size() > 0 || nowMillis == AgreedTime.UNKNOWN) {
      return 0;
    }
    long lateMillis = Math.max(0, nowMillis - table.waiting().floor());
    return Math.max(0, clock.seconds() - Math.ceilDiv(lateMillis, 1000));
  }

  @Override
  public long count() {
    return table.waiting().floor() <= timers.unpinnedThroughMillis()
        ? table.size()
        : table.stuck().size();
  }

  /** It ends with the stuck timers, since a timer only ever moves to a later place among those. */
  @Override
  public void scan(byte @Nullable [] cursor, Consumer<Page> then) {
    ByteReader in = new ByteReader(cursor == null ? cursorAt(false, new byte[0]) : cursor);
    boolean amongStuck = in.bool();
    DueQueue queue = amongStuck ? table.stuck() : table.waiting();
    queue.scan(in.bytes(), TIMERS_PER_PAGE, page -> then.accept(pageOf(page, amongStuck)));
  }

  private Page pageOf(ScanPage<DueRow> page, boolean amongStuck) {
    long nowMillis = timers.unpinnedThroughMillis();
    List<Chain> chains = new ArrayList<>();
    for (DueRow row : page.rows()) {
      if (amongStuck || row.due() <= nowMillis || nowMillis == AgreedTime.UNKNOWN) {
        byte[] names = StoredTimer.decode(row.value()).fields().bytes(StoredTimer.Field.KEPT);
        chains.add(new Chain(TimerId.decode(row.id()).appKey(), new KeptNames(names)));
      }
    }
    byte[] next = chains.size() < page.rows().size() ? null : page.next();
    if (next != null) {
      return new Page(chains, cursorAt(amongStuck, next));
    }
    return new Page(chains, amongStuck ? null : cursorAt(true, new byte[0]));
  }

  private static byte[] cursorAt(boolean amongStuck, byte[] key) {
    return new ByteWriter().bool(amongStuck).bytes(key).toArray();
  }
}
