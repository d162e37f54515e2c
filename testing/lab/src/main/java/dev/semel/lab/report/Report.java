package dev.semel.lab.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A run's figures, in the shape of the JSON report. {@code testing/lab.md} defines each field.
 *
 * @param notes what a fault script measured or saw
 */
public record Report(
    long seed,
    boolean held,
    List<String> notHeldBecause,
    double offeredOrdersPerS,
    double settledOrdersPerS,
    double callsPerS,
    Waits waitMs,
    Waits orderWaitMs,
    Waits sendLagMs,
    Dispatch dispatchMs,
    double refusedShare,
    double nodeCpuUsPerOrder,
    Map<String, Double> threadCpuUsPerOrder,
    double labCpuUsPerOrder,
    double wireBytesPerOrder,
    long maxRssBytes,
    long maxLogBytes,
    long maxDiskBytes,
    long viewChanges,
    long handOvers,
    InDoubt inDoubt,
    Restore restore,
    Verdict audit,
    Map<String, Double> cpuCores,
    List<Event> events,
    Map<String, Object> notes,
    List<String> workload,
    int warmUpS,
    int durationS,
    List<Second> timeline) {

  /** From a request's scheduled send: to its answer, retries included, or to its actual send. */
  public record Waits(double p50, double p99, double p999, double max) {}

  /** From a call's cause to its arrival, which includes the commit. */
  public record Dispatch(double p50, double p99) {}

  /** Effects that services had accepted, and not seen closed, at take-overs. */
  public record InDoubt(long count, double settleMs, long sentAgain) {}

  /** The commands that were retried after a restore, and the acknowledged ones that it had lost. */
  public record Restore(long retried, long lost, double lostMs) {}

  /** What the audit covered, over the whole run, and what it found. */
  public record Verdict(
      long orders,
      long calls,
      long readBack,
      long duplicates,
      long lost,
      long invented,
      long staleViewAccepts,
      long nonlinearizable,
      long staleViewRejects,
      long expiredLeaseRejects,
      double clockSlackMs,
      List<String> examples) {

    /** A run in which no order was acknowledged has shown nothing. */
    public boolean clean() {
      return orders > 0 && duplicates + lost + invented + staleViewAccepts + nonlinearizable == 0;
    }
  }

  /** Something done to the run, and the waits from then until the next such thing. */
  public record Event(double second, String what, double p99WaitMs, double longestWaitMs) {}

  /** One second, counted from the start of the warm-up. */
  public record Second(
      long offered,
      long acknowledged,
      long settled,
      long calls,
      long refused,
      long givenUp,
      long backlog,
      long viewChanges,
      double waitP50Ms,
      double waitP99Ms,
      double waitMaxMs,
      double orderWaitP99Ms,
      @JsonUnwrapped Strain strain) {}

  /** What one second asked of all nodes and their host. A figure is null where none is measured. */
  public record Strain(
      @Nullable Long turnedAway,
      @Nullable Long slowSyncs,
      @Nullable Long longestSyncMs,
      @Nullable Long stealMs) {}

  public void writeJson(Path file) throws IOException {
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writerWithDefaultPrettyPrinter()
        .writeValue(file.toFile(), this);
  }
}
