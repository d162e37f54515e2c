package dev.semel.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.semel.simulator.world.Rare;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code bin/simulate}. */
@Command(
    name = "simulate",
    description = "Runs whole clusters under seeded faults, and checks every promise.",
    sortOptions = false,
    showDefaultValues = true,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:every seed was clean", "1:a seed failed", "2:bad usage"})
public final class Simulate implements Callable<Integer> {
  @Option(names = "--seed", description = "The first seed. Random if left out.")
  private @Nullable Long seed;

  @Option(names = "--seeds", description = "How many seeds to run, counting up from the first.")
  private long seeds = 1;

  @Option(names = "--threads", description = "How many seeds run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop once so many seeds have failed.")
  private int maxFailures = 1;

  @Option(names = "--trace", description = "Print everything that happens in one seed.")
  private boolean trace;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Spec private CommandSpec spec;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulate()).execute(args));
  }

  @Override
  public Integer call() {
    if (seeds < 1 || threads < 1 || maxFailures < 1) {
      throw new ParameterException(
          spec.commandLine(), "--seeds, --threads and --max-failures must be at least 1");
    }
    if (trace && seeds > 1) {
      throw new ParameterException(spec.commandLine(), "--trace shows one seed; leave out --seeds");
    }
    PrintWriter out = new PrintWriter(System.out, true, UTF_8);
    long first = seed == null ? new SecureRandom().nextLong(1_000_000_000_000L) : seed;
    return (seeds == 1 ? runOne(first, out) : runMany(first, out)) ? 0 : 1;
  }

  private boolean runOne(long only, PrintWriter out) {
    if (trace) {
      ((Logger) LoggerFactory.getLogger("dev.semel")).setLevel(Level.INFO);
    }
    Verdict verdict = Simulation.run(only, trace ? out : null);
    Throwable cause = verdict.violation() == null ? null : verdict.violation().getCause();
    if (cause != null) {
      cause.printStackTrace(out);
    }
    out.println(verdict);
    return verdict.violation() == null;
  }

  private boolean runMany(long first, PrintWriter out) {
    long beganNanos = System.nanoTime();
    Campaign campaign = Campaign.run(first, seeds, threads, maxFailures);
    for (Rare branch : Rare.values()) {
      String name = branch.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      out.printf(Locale.ROOT, "%,14d  %s%n", campaign.coverage().count(branch), name);
    }
    campaign.failures().forEach(out::println);
    out.printf(
        Locale.ROOT,
        "%,d seeds from %d, %,d steps, digest %016x, %.0f s: %d failed%n",
        campaign.seeds(),
        first,
        campaign.steps(),
        campaign.digest(),
        (System.nanoTime() - beganNanos) / 1e9,
        campaign.failures().size());
    return campaign.failures().isEmpty();
  }
}
