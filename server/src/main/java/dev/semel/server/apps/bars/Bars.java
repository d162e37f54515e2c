package dev.semel.server.apps.bars;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bars that this node knows of. Thread-safe. */
public final class Bars {
  private static final Logger LOG = LoggerFactory.getLogger(Bars.class);

  /** A run that is left behind keeps a thread, and maybe a core, so their number needs a bound. */
  private static final int MOST_RUNS_LEFT_BEHIND = 8;

  /** The bars in force on one handler. */
  private record Barred(List<Bar> bars, boolean everyKey) {}

  private final int node;
  private final LongSupplier wallMillis;
  private final SecureRandom random = new SecureRandom();
  private final int process = random.nextInt();

  private volatile BarList list = BarList.EMPTY;

  /** An index of {@link #list}. It is nearly always empty, and every run looks at it. */
  private volatile Map<String, Barred> byHandler = Map.of();

  private Runnable onChange = () -> {};

  public Bars(int node, LongSupplier wallMillis) {
    this.node = node;
    this.wallMillis = wallMillis;
  }

  /** A bar that keeps the handler from running on the key, if there is one. */
  public @Nullable Bar find(String handler, String key) {
    Barred barred = byHandler.get(handler);
    if (barred != null) {
      for (Bar bar : barred.bars) {
        if (barred.everyKey || bar.key().equals(key)) {
          return bar;
        }
      }
    }
    return null;
  }

  /** Bars a run that is stuck on this node. */
  public Bar add(String handler, String key) {
    String id = HexFormat.of().toHexDigits(random.nextInt());
    Bar bar = new Bar(id, handler, key, node, process, wallMillis.getAsLong(), null);
    merge(new BarList(List.of(bar)));
    return bar;
  }

  /** Lifts a bar whose run has ended after all, and so costs no restart. */
  public void withdraw(Bar bar) {
    merge(new BarList(List.of(bar.lifted(new Bar.Lift(wallMillis.getAsLong(), false)))));
  }

  /** Lines for the node's status. They leave the keys out, which only operators may see. */
  public List<String> warnings() {
    return byHandler.entrySet().stream()
        .map(
            entry ->
                "the %s is barred on %s; see `semel handlers list`"
                    .formatted(entry.getKey(), extent(entry.getValue())))
        .sorted()
        .toList();
  }

  /** How many handlers are barred on at least one key. */
  public int barredHandlers() {
    return byHandler.size();
  }

  public int handlersBarredOnEveryKey() {
    return (int) byHandler.values().stream().filter(Barred::everyKey).count();
  }

  BarList list() {
    return list;
  }

  /** Sets the listener, which is called with the lock held and must not block. */
  synchronized void onChange(Runnable listener) {
    onChange = listener;
  }

  synchronized void merge(BarList other) {
    BarList before = list;
    BarList after = before.merge(other);
    if (after.equals(before)) {
      return;
    }
    list = after;
    Map<String, Barred> index = new HashMap<>();
    after.inForce().stream()
        .collect(groupingBy(Bar::handler))
        .forEach((name, bars) -> index.put(name, new Barred(bars, holdTooManyThreads(bars))));
    byHandler = index;
    onChange.run();
    after.bars().stream().filter(not(before.bars()::contains)).forEach(bar -> log(bar, before));
  }

  /** Only this process's runs count. Other nodes, and this one once restarted, serve other keys. */
  private boolean holdTooManyThreads(List<Bar> bars) {
    return bars.stream().filter(bar -> bar.node() == node && bar.process() == process).count()
        >= MOST_RUNS_LEFT_BEHIND;
  }

  private void log(Bar bar, BarList before) {
    if (bar.lift() == null) {
      LOG.error(
          "The {} is barred on {}, because its run on the key {} could not be stopped on node {}."
              + " Mend it, then run `semel handlers lift {}`",
          bar.handler(),
          extent(Objects.requireNonNull(byHandler.get(bar.handler()))),
          Bar.quoted(bar.key()),
          bar.node(),
          bar.id());
    } else if (before.inForce().stream().anyMatch(it -> it.id().equals(bar.id()))) {
      LOG.warn(
          "The bar {} on the {} is lifted, because {}",
          bar.id(),
          bar.handler(),
          bar.lift().byOperator() ? "an operator said so" : "its run has ended");
    }
  }

  private static String extent(Barred barred) {
    long keys = barred.bars.stream().map(Bar::key).distinct().count();
    return barred.everyKey ? "every key of this node" : keys == 1 ? "one key" : keys + " keys";
  }
}
