package dev.semel.cli.terminal;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A table for a terminal. It follows an empty line, and without rows it is nothing at all. */
public final class Columns {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public Columns(String... headings) {
    widths = new int[headings.length];
    add((Object[]) headings);
  }

  /** Text may quote users or other programs, so what could steer a terminal becomes a space. */
  public static String plain(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]", " ");
  }

  /** Adds a row, with each cell made {@link #plain}. */
  public void add(Object... cells) {
    List<String> row = Stream.of(cells).map(it -> plain(it.toString())).toList();
    for (int column = 0; column < row.size(); column++) {
      widths[column] = Math.max(widths[column], row.get(column).length());
    }
    rows.add(row);
  }

  @Override
  public String toString() {
    if (rows.size() == 1) {
      return "";
    }
    StringBuilder text = new StringBuilder("\n");
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
