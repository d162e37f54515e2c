package dev.semel.simulator.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.semel.simulator.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Numbers things from 1. Bodies, records and replies carry only such a number, as a tag that can be
 * found again whatever the engine wraps around it.
 */
public final class Catalogue<T> {
  private final String prefix;
  private final List<T> items = new ArrayList<>();

  public Catalogue(String name) {
    prefix = "<" + name + " ";
  }

  public T add(IntFunction<T> withNumber) {
    items.add(withNumber.apply(items.size() + 1));
    return items.getLast();
  }

  public T get(int number) {
    return items.get(number - 1);
  }

  public String tag(int number) {
    return prefix + number + ">";
  }

  /** The number of the first tag in the bytes, or 0. */
  public int find(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    int start = text.indexOf(prefix);
    return start < 0
        ? 0
        : Integer.parseInt(text, start + prefix.length(), text.indexOf('>', start), 10);
  }

  /** The item that the bytes must name. */
  public T named(byte[] bytes) {
    int number = find(bytes);
    if (number == 0) {
      throw new Violation("bodies arrive whole", new String(bytes, ISO_8859_1));
    }
    return get(number);
  }
}
