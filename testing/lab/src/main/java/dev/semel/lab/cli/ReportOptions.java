package dev.semel.lab.cli;

import dev.semel.lab.report.Plot;
import dev.semel.lab.report.Report;
import dev.semel.lab.report.Summary;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a run's report goes. */
public final class ReportOptions {
  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  private @Nullable Path json;

  @Option(names = "--plot", paramLabel = "FILE", description = "Draw throughput and waits as SVG.")
  private @Nullable Path plot;

  /** Fails now rather than after the run if a file cannot be written. */
  public void check() throws IOException {
    if (json != null) {
      Files.writeString(json, "");
    }
    if (plot != null) {
      Files.writeString(plot, "");
    }
  }

  /** Writes the files, prints the summary, and gives the exit code: 0 only for a clean audit. */
  public int publish(Report report, PrintWriter out) throws IOException {
    if (json != null) {
      report.writeJson(json);
    }
    if (plot != null) {
      Files.writeString(plot, Plot.svg(report));
    }
    out.println();
    out.println(Summary.full(report));
    return report.audit().clean() ? 0 : 1;
  }
}
