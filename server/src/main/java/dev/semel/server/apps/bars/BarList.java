package dev.semel.server.apps.bars;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Bars, as nodes store and exchange them. Lists can be merged in any order with the same result, so
 * nodes need no agreement to reach the same one.
 *
 * @param bars those in force, and the latest that were lifted
 */
public record BarList(List<Bar> bars) {
  public static final BarList EMPTY = new BarList(List.of());

  /**
   * A lifted bar is kept so that a node that missed the lift does not bring it back. If one is
   * forgotten too soon, an operator only has to lift it again.
   */
  static final int MAX_LIFTED = 100;

  public BarList {
    if (bars == null || bars.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("bars must be a list of objects");
    }
    bars = List.copyOf(bars);
  }

  /** The bars of both lists. A bar that either has lifted is lifted. */
  public BarList merge(BarList other) {
    Map<String, Bar> byId = new TreeMap<>();
    Stream.concat(bars.stream(), other.bars.stream())
        .forEach(bar -> byId.merge(bar.id(), bar, (a, b) -> liftOrder(b) > liftOrder(a) ? b : a));
    Stream<Bar> lifted =
        byId.values().stream()
            .filter(bar -> !bar.inForce())
            .sorted(comparingLong(BarList::liftOrder).reversed())
            .limit(MAX_LIFTED);
    return new BarList(
        Stream.concat(byId.values().stream().filter(Bar::inForce), lifted)
            .sorted(comparingLong(Bar::atMillis).thenComparing(Bar::id))
            .toList());
  }

  public List<Bar> inForce() {
    return bars.stream().filter(Bar::inForce).toList();
  }

  private static long liftOrder(Bar bar) {
    return bar.lift() == null ? Long.MIN_VALUE : bar.lift().atMillis();
  }
}
