package dev.semel.engine.bars;

import static java.util.Comparator.comparingLong;

import dev.semel.format.Bar;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.BarReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.Waiter;
import dev.semel.rows.Row;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's bars, as of its primary's last decision. Each hang holds up a loop for a second, and
 * clients and outcomes are retried, so a handler that has hung on a key does not run on it again:
 * for a minute once that run has ended, and otherwise until an operator lifts the bar.
 */
public final class Bars {
  private static final long REST_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** So many fit a reply that a node can forward, even if their keys are the longest. */
  private static final int MOST_LISTED = 200;

  private record Target(String handler, String key) {}

  private final int group;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final GroupClock clock;
  private final Hangs hangs;
  private final Map<String, Bar> byId = new TreeMap<>();
  private final Map<Target, Bar> byTarget = new HashMap<>();

  public Bars(
      int group,
      PrimaryPorts ports,
      DecisionLog log,
      GroupClock clock,
      Hangs hangs,
      List<Row> rows) {
    this.group = group;
    this.ports = ports;
    this.log = log;
    this.clock = clock;
    this.hangs = hangs;
    rows.forEach(row -> remember(Bar.decode(row.value())));
  }

  /** False nearly always, and then no run need ask {@link #whyNot}. */
  public boolean mayRefuse() {
    return !byId.isEmpty() || !hangs.closedHandlers().isEmpty();
  }

  /** Why the handler must not run on this key, or null if it may. */
  public @Nullable String whyNot(String handler, String key) {
    Bar bar = byTarget.get(new Target(handler, key));
    if (bar != null) {
      return bar.needsLift()
          ? "is barred, since a run could not be stopped; see `semel handlers list`"
          : "is not run for now, since it hung lately";
    }
    return hangs.closedHandlers().contains(handler)
        ? "is barred on every key of this node, since it has hung on many"
        : null;
  }

  /** Notes a run that hung and has been stopped. */
  public void onStopped(String handler, String key) {
    add(handler, key, clock.millis() + REST_MILLIS);
  }

  /** Notes a run that could not be stopped. Any thread may ask {@code hasEnded}. */
  public void onLeftBehind(String handler, String key, BooleanSupplier hasEnded) {
    Bar bar = add(handler, key, Bar.UNTIL_LIFTED);
    hangs.onLeftBehind(new Hangs.LeftBehind(group, bar.id(), handler, hasEnded));
    ports.warn(
        "the %s is barred on the key %s. Mend it, then run `semel handlers lift %s`"
            .formatted(handler, Bar.quoted(key), bar.id()),
        null);
  }

  public void serve(GroupRequest.BarOperation operation, Consumer<GroupReply> then) {
    switch (operation) {
      case GroupRequest.ListBars _ -> log.await(Waiter.ofRead(reply(needingLift()), then));
      case GroupRequest.LiftBar(String id) -> change(id, this::lift, then);
      case GroupRequest.ReportRun(String id, boolean hasEnded) ->
          change(id, hasEnded ? this::onRunEnded : _ -> {}, then);
    }
  }

  public void tick() {
    hangs.tick(ports.nanos());
    if (!byId.isEmpty()) {
      long now = clock.millis();
      byId.values().stream().filter(bar -> bar.endMillis() <= now).toList().forEach(this::delete);
    }
  }

  /** On how many keys each handler has a bar that needs a lift. */
  public SortedMap<String, Integer> barredKeys() {
    SortedMap<String, Integer> counts = new TreeMap<>();
    needingLift().forEach(bar -> counts.merge(bar.handler(), 1, Integer::sum));
    return counts;
  }

  private void change(String id, Consumer<Bar> change, Consumer<GroupReply> then) {
    Bar bar = byId.get(id);
    if (bar == null) {
      log.await(
          Waiter.ofRead(new GroupReply.Failure(Problem.NOT_FOUND, "there is no such bar"), then));
    } else {
      change.accept(bar);
      log.await(Waiter.ofWrite(reply(Stream.of(bar)), then));
    }
  }

  private void lift(Bar bar) {
    delete(bar);
    warnOfEnd(bar, "is lifted, because an operator said so");
  }

  private void onRunEnded(Bar bar) {
    if (bar.needsLift()) {
      write(bar.endingAt(clock.millis() + REST_MILLIS));
      warnOfEnd(bar, "ends in a minute, because its run has ended");
    }
  }

  private void warnOfEnd(Bar bar, String how) {
    ports.warn("the bar " + bar.id() + " on the " + bar.handler() + " " + how, null);
  }

  private Bar add(String handler, String key, long endMillis) {
    String id;
    do {
      id = HexFormat.of().toHexDigits(ports.random().nextInt());
    } while (byId.containsKey(id));
    Bar bar = new Bar(id, handler, key, ports.node(), ports.wallMillis(), endMillis);
    write(bar);
    log.requestFlush();
    hangs.onHung(handler, ports.nanos());
    return bar;
  }

  private void write(Bar bar) {
    log.entry().put(bar.rowKey(), bar.encode(), Row.PERMANENT, Row.PERMANENT);
    remember(bar);
  }

  private void remember(Bar bar) {
    byId.put(bar.id(), bar);
    byTarget.put(new Target(bar.handler(), bar.key()), bar);
  }

  private void delete(Bar bar) {
    log.entry().delete(bar.rowKey(), Row.PERMANENT);
    byId.remove(bar.id());
    byTarget.remove(new Target(bar.handler(), bar.key()));
  }

  private Stream<Bar> needingLift() {
    return byId.values().stream().filter(Bar::needsLift);
  }

  private static GroupReply reply(Stream<Bar> bars) {
    return new GroupReply.BarList(
        bars.sorted(comparingLong(Bar::atMillis))
            .limit(MOST_LISTED)
            .map(it -> new BarReport(it.id(), it.handler(), it.key(), it.node(), it.atMillis()))
            .toList());
  }
}
