package dev.semel.lab.flows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Records;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/**
 * Larkfield, with a timer that each order sets and its payment's outcome unschedules. It also takes
 * timers in bulk, which note how late they fire.
 */
public final class TimedLarkfield implements Application {
  /** The load writes an order's ID first. */
  private static final int ID_START = "{\"id\":\"".length();

  /** Sets so many timers, evenly between two wall times. */
  record Fill(int count, long firstMillis, long lastMillis) {}

  /** A key's timers that have fired, and the least and most milliseconds by which one was late. */
  record Rung(int count, long leastLate, long mostLate) {}

  @Override
  public String name() {
    return "larkfield";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    new Extended(registry, TimedLarkfield::setTimer, (tx, paid) -> tx.unschedule(paid.context()))
        .registerLarkfield(settings);
    registry.command(
        "expire",
        String.class,
        Set.of(),
        (tx, id) -> tx.get("progress/" + id, byte[].class).isPresent());
    registry.command("fill", Fill.class, Set.of(), TimedLarkfield::fill);
    registry.command("ring", Long.class, Set.of(), TimedLarkfield::ring);
    registry.query("rung", (records, _) -> rung(records));
  }

  private static void setTimer(Transaction tx) {
    byte[] order = tx.rawInput();
    int end = ID_START;
    while (order[end] != '"') {
      end++;
    }
    String id = new String(order, ID_START, end - ID_START, UTF_8);
    tx.schedule(id, Duration.ofMinutes(15), "expire", id);
  }

  private static int fill(Transaction tx, Fill fill) {
    for (int i = 0; i < fill.count; i++) {
      long dueMillis = fill.firstMillis + (fill.lastMillis - fill.firstMillis) * i / fill.count;
      tx.schedule("timer-" + i, Instant.ofEpochMilli(dueMillis), "ring", dueMillis);
    }
    return fill.count;
  }

  private static int ring(Transaction tx, long dueMillis) {
    long late = System.currentTimeMillis() - dueMillis;
    Rung before = rung(tx);
    tx.put(
        "rung",
        new Rung(
            before.count + 1, Math.min(late, before.leastLate), Math.max(late, before.mostLate)));
    return 0;
  }

  private static Rung rung(Records records) {
    return records.get("rung", Rung.class).orElse(new Rung(0, Long.MAX_VALUE, Long.MIN_VALUE));
  }
}
