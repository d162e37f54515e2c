package dev.semel.cli.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.verify.Verification;
import dev.semel.cli.terminal.Output;
import dev.semel.server.restore.HistoryLines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** What {@code semel backup verify} does. */
public final class ArchiveVerification {
  private ArchiveVerification() {}

  /** Returns the exit code. */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer ends the reports.
  public static int run(Archive archive, boolean onlyLatest, Output output) throws IOException {
    Set<String> faults = new LinkedHashSet<>();
    List<String> gaps = new ArrayList<>();
    long checks = 0;
    Consumer<String> report =
        fault -> {
          if (faults.add(fault)) {
            output.progress(fault);
          }
        };
    HistoryLines.verify(archive, report);
    for (String name : archive.histories()) {
      Verification verification = new Verification(archive.history(name), report);
      try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
        timer.scheduleWithFixedDelay(
            () ->
                output.progress(
                    "history %s: %,d of %,d checks"
                        .formatted(name, verification.done(), verification.total())),
            2,
            2,
            SECONDS);
        verification.run(onlyLatest, HistoryLines.wasRestored(archive, name));
      }
      checks += verification.done();
      verification.gaps().forEach(gap -> gaps.add("History " + name + " " + gap));
    }
    gaps.forEach(output::progress);
    output.result(
        Map.of("checks", checks, "faults", faults, "gaps", gaps),
        faults.isEmpty()
            ? "The archive is sound: %,d checks passed.".formatted(checks)
                + (gaps.isEmpty() ? "" : " It has gaps, which a restore to its end does not cross.")
            : "Faults found: %,d. A restore that needs one of those objects is refused."
                .formatted(faults.size()));
    return faults.isEmpty() ? 0 : 1;
  }
}
