package dev.semel.lab.report;

import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;

/** Draws a run as SVG: throughput above, waits below, with the warm-up shaded and faults marked. */
public final class Plot {
  private static final int WIDTH = 900;
  private static final int HEIGHT = 520;
  private static final int LEFT = 70;
  private static final int RIGHT = 880;
  private static final int PANEL = 170;
  private static final int THROUGHPUT_TOP = 80;
  private static final int WAIT_TOP = 300;
  private static final int BOTTOM = WAIT_TOP + PANEL;
  private static final int LEGEND_ITEM = 85;

  private record Series(String name, String colour, ToDoubleFunction<Report.Second> value) {}

  private static final List<Series> THROUGHPUT =
      List.of(
          new Series("offered", "#999999", Report.Second::offered),
          new Series("answered", "#56b4e9", Report.Second::acknowledged),
          new Series("settled", "#0072b2", Report.Second::settled));
  private static final List<Series> WAITS =
      List.of(
          new Series("longest", "#e69f00", Report.Second::waitMaxMs),
          new Series("p99", "#0072b2", Report.Second::waitP99Ms),
          new Series("median", "#009e73", Report.Second::waitP50Ms));

  private final Report report;
  private final List<Report.Second> seconds;
  private final StringBuilder svg = new StringBuilder();

  private Plot(Report report) {
    this.report = report;
    this.seconds = report.timeline().subList(0, report.warmUpS() + report.durationS());
  }

  public static String svg(Report report) {
    return new Plot(report).draw();
  }

  private String draw() {
    add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' %s>",
        WIDTH, HEIGHT, "font-family='sans-serif' font-size='12' fill='#333'");
    add("<rect width='%d' height='%d' fill='white'/>", WIDTH, HEIGHT);
    add(
        "<text x='%d' y='24' font-size='15'>%,.0f orders a second settled, p99 wait %.1f ms, audit %s</text>",
        LEFT,
        report.settledOrdersPerS(),
        report.waitMs().p99(),
        report.audit().clean() ? "clean" : "FAILED");
    throughput();
    waits();
    double step = roundStep(seconds.size() / 8.0);
    for (int tick = 0; tick * step <= seconds.size(); tick++) {
      add(
          "<text x='%.1f' y='%d' text-anchor='middle'>%.0f</text>",
          x(tick * step), BOTTOM + 18, tick * step);
    }
    add(
        "<text x='%d' y='%d' text-anchor='middle'>seconds (warm-up shaded)</text>",
        (LEFT + RIGHT) / 2, BOTTOM + 38);
    for (int i = 0; i < report.events().size(); i++) {
      mark(report.events().get(i), i);
    }
    return svg.append("</svg>\n").toString();
  }

  private void throughput() {
    double step = roundStep(highest(THROUGHPUT) / 4);
    int ticks = (int) Math.ceil(highest(THROUGHPUT) / step);
    DoubleUnaryOperator y = value -> THROUGHPUT_TOP + PANEL * (1 - value / (ticks * step));
    frame("Orders a second", THROUGHPUT_TOP);
    for (int tick = 0; tick <= ticks; tick++) {
      gridLine(tick * step, y);
    }
    lines(THROUGHPUT, THROUGHPUT_TOP, y);
  }

  private void waits() {
    int decades = Math.max(2, (int) Math.ceil(Math.log10(highest(WAITS))));
    DoubleUnaryOperator y =
        value -> WAIT_TOP + PANEL * (1 - Math.log10(Math.max(1, value)) / decades);
    frame("Wait, ms", WAIT_TOP);
    for (int decade = 0; decade <= decades; decade++) {
      gridLine(Math.pow(10, decade), y);
    }
    lines(WAITS, WAIT_TOP, y);
  }

  private void frame(String title, int top) {
    add(
        "<rect x='%d' y='%d' width='%.1f' height='%d' fill='#f3f3f3'/>",
        LEFT, top, x(report.warmUpS()) - LEFT, PANEL);
    add("<text x='%d' y='%d' font-weight='bold'>%s</text>", LEFT, top - 8, title);
  }

  private void gridLine(double value, DoubleUnaryOperator y) {
    double at = y.applyAsDouble(value);
    add("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, at, RIGHT);
    add("<text x='%d' y='%.1f' text-anchor='end'>%,.0f</text>", LEFT - 6, at + 4, value);
  }

  private void lines(List<Series> all, int top, DoubleUnaryOperator y) {
    int legend = RIGHT - LEGEND_ITEM * all.size();
    for (Series series : all) {
      add("<polyline fill='none' stroke='%s' stroke-width='1.5' points='", series.colour);
      for (int i = 0; i < seconds.size(); i++) {
        add("%.1f,%.1f", x(i + 0.5), y.applyAsDouble(series.value.applyAsDouble(seconds.get(i))));
      }
      add("'/><path d='M%d %dh16' stroke='%s' stroke-width='3'/>", legend, top - 12, series.colour);
      add("<text x='%d' y='%d'>%s</text>", legend + 20, top - 8, series.name);
      legend += LEGEND_ITEM;
    }
  }

  /** Labels take turns on two lines, so that neighbours do not overlap. */
  private void mark(Report.Event event, int index) {
    double at = x(event.second());
    int labelY = 44 + 14 * (index % 2);
    String label = event.what().replace("&", "&amp;").replace("<", "&lt;");
    add("<path d='M%.1f %dV%d' stroke='#d55e00' stroke-dasharray='4 3'/>", at, labelY - 10, BOTTOM);
    add("<text x='%.1f' y='%d' fill='#d55e00'>%s</text>", at + 4, labelY, label);
  }

  private double x(double second) {
    return LEFT + (RIGHT - LEFT) * Math.min(1, second / seconds.size());
  }

  private double highest(List<Series> all) {
    return all.stream()
        .flatMapToDouble(series -> seconds.stream().mapToDouble(series.value))
        .reduce(1, Math::max);
  }

  /** The next of 1, 2, 5, 10, 20 and so on. */
  private static double roundStep(double least) {
    double power = Math.pow(10, Math.floor(Math.log10(Math.max(1, least))));
    return power * (least <= power ? 1 : least <= 2 * power ? 2 : least <= 5 * power ? 5 : 10);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
