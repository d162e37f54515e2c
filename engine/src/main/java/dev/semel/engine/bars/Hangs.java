package dev.semel.engine.bars;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Bounds what one handler's hangs may take from a node, since a bar protects only against a key
 * that has been tried. A handler that has used up its part is closed: the node runs it on no key.
 * Thread-safe.
 */
public final class Hangs {
  /**
   * So many hangs in a period hold up a loop for a sixth of it. So many runs that are left behind
   * may each keep a core busy, and the memory of a primary whose view has ended.
   */
  private static final int MOST = 8;

  private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A run that could not be stopped, and the bar that it caused. */
  public record LeftBehind(int group, String bar, String handler, BooleanSupplier hasEnded) {}

  private record Hang(String handler, long nanos) {}

  private final List<Hang> recent = new CopyOnWriteArrayList<>();
  private final List<LeftBehind> leftBehind = new ArrayList<>();
  private volatile Set<String> closed = Set.of();

  public Set<String> closedHandlers() {
    return closed;
  }

  public synchronized List<LeftBehind> leftBehind() {
    return List.copyOf(leftBehind);
  }

  /** Stops counting a run, because its group knows that it has ended, or its bar was lifted. */
  public synchronized void forget(LeftBehind run) {
    leftBehind.remove(run);
    review();
  }

  synchronized void onHung(String handler, long nowNanos) {
    recent.add(new Hang(handler, nowNanos));
    review();
  }

  synchronized void onLeftBehind(LeftBehind run) {
    leftBehind.add(run);
    review();
  }

  public void tick(long nowNanos) {
    if (!recent.isEmpty() && recent.removeIf(hang -> nowNanos - hang.nanos >= PERIOD_NANOS)) {
      review();
    }
  }

  private synchronized void review() {
    Stream<String> hungOften = atLimit(recent.stream().map(Hang::handler));
    Stream<String> keepThreads = atLimit(leftBehind.stream().map(LeftBehind::handler));
    closed = Set.copyOf(Stream.concat(hungOften, keepThreads).toList());
  }

  private static Stream<String> atLimit(Stream<String> handlers) {
    return handlers.collect(groupingBy(identity(), counting())).entrySet().stream()
        .filter(count -> count.getValue() >= MOST)
        .map(Map.Entry::getKey);
  }
}
