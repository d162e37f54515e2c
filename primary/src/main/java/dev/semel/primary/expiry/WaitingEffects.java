package dev.semel.primary.expiry;

import dev.semel.app.ChainNames;
import dev.semel.format.page.EffectScan;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.rows.Rows;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The open effects that have outcome handlers. The outbox knows their age and their number. */
public record WaitingEffects(Rows rows, PrimaryPorts ports, LongSupplier oldest, LongSupplier open)
    implements Waiting {

  @Override
  public long oldestSeconds() {
    return oldest.getAsLong();
  }

  @Override
  public long count() {
    return open.getAsLong();
  }

  @Override
  public void scan(byte @Nullable [] cursor, Consumer<Page> then) {
    ports.background(() -> read(cursor), then);
  }

  private Page read(byte @Nullable [] cursor) {
    EffectScan<Chain> page =
        EffectScan.read(
            rows,
            cursor == null ? EffectScan.start() : cursor,
            (_, _, row) ->
                row.intent().hasHandler() ? new Chain(row.appKey(), ChainNames.keptBy(row)) : null);
    return new Page(page.found(), page.next());
  }
}
