package dev.semel.lab.chaos;

import dev.semel.lab.flows.Flows;
import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import dev.semel.lab.services.Service;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.Trial;
import dev.semel.lab.testbed.TrialContext;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Plays scenarios on a fresh testbed, under the workload and the audit. */
public final class Chaos {
  /** The load ends when the script does; this only bounds a script that hangs. */
  private static final int LONGEST_SECONDS = 3600;

  private static final int LONGEST_BRIEF_SECONDS = 540;

  private static final long MAX_RSS_BYTES = 6_000_000_000L;
  private static final long MAX_LOG_BYTES = 2_000_000_000L;

  /**
   * How a scenario went.
   *
   * @param report its notes hold every claim, and {@code passed}
   * @param failedClaims the claims that did not hold
   */
  public record Outcome(Report report, List<String> failedClaims) {
    public boolean passed() {
      return report.audit().clean() && failedClaims.isEmpty();
    }

    public String verdict() {
      List<String> faults = new ArrayList<>(failedClaims);
      if (!report.audit().clean()) {
        faults.addFirst("a clean audit");
      }
      return "Scenario   " + (passed() ? "passed" : "FAILED to show: " + String.join("; ", faults));
    }
  }

  private Chaos() {}

  /** The data and logs of a run that does not pass are kept. */
  public static Outcome run(ChaosOptions options, PrintWriter out) throws Exception {
    Map<String, Scenario> scenarios = Scenarios.named(options.scenarios);
    scenarios.forEach(
        (name, scenario) -> {
          if (options.thirdParty && scenario.needsFencedPayment()) {
            throw new IllegalArgumentException(
                name + " is about payment's fence, so it cannot run with --third-party");
          }
        });
    Setup setup = setup(options);
    Workload workload = workload(options, scenarios.values());
    scenarios.values().forEach(scenario -> scenario.prepare(setup, workload, options.brief));
    out.printf("Seed %d. Starting %d nodes and five services.%n", workload.seed, setup.nodes);
    Claims claims = new Claims(options.brief, out);
    try (Flows flows = options.flows > 0 ? new Flows(setup) : null;
        Testbed bed = Testbed.start(setup, workload)) {
      if (flows != null) {
        flows.start(bed, options.flows, workload.seed);
      }
      Report report = Trial.run(bed, workload, trial -> play(scenarios, trial, claims, flows), out);
      scenarios.forEach((name, scenario) -> scenario.judge(report, claims.about(name)));
      claims.about("throughout");
      claims.atMost("a node's memory is bounded", report.maxRssBytes(), MAX_RSS_BYTES, "bytes");
      claims.atMost("a node's log is bounded", report.maxLogBytes(), MAX_LOG_BYTES, "bytes");
      Outcome outcome = new Outcome(report, claims.failedClaims());
      report.notes().putAll(claims.notes());
      report.notes().put("passed", outcome.passed());
      if (!outcome.passed() && report.audit().clean()) {
        bed.keepFolder(out);
      }
      return outcome;
    }
  }

  private static void play(
      Map<String, Scenario> scenarios, TrialContext trial, Claims claims, @Nullable Flows flows)
      throws Exception {
    trial.at(0);
    try (ScenarioContext context = new ScenarioContext(trial, claims)) {
      ScenarioContext.until(
          "orders flow", () -> context.services.counters(Service.COURIER).accepted() >= 100);
      for (Map.Entry<String, Scenario> scenario : scenarios.entrySet()) {
        claims.about(scenario.getKey());
        context.hold(3);
        attempt(scenario.getValue(), context);
        attempt(ScenarioContext::finish, context);
      }
      if (flows != null) {
        claims.about("flows");
        attempt(new FlowsEnd(flows, scenarios.containsKey("restore")), context);
      }
    } finally {
      trial.endLoad();
    }
  }

  /** A script that gives up is a failed claim; the run is still healed, drained and audited. */
  private static void attempt(Scenario script, ScenarioContext context) throws Exception {
    try {
      script.play(context);
    } catch (TimeoutException gaveUp) {
      context.claims.check(String.valueOf(gaveUp.getMessage()), false, "the script gave up");
    }
  }

  private static Setup setup(ChaosOptions options) {
    Setup setup = options.brief ? Setup.small() : new Setup();
    setup.folder = options.folder;
    setup.thirdParty = options.thirdParty;
    setup.previousRelease = options.previousRelease;
    setup.archive = options.archive;
    setup.syncDelay = Duration.ofMillis(2);
    if (options.brief) {
      setup.destinationSettings.add("timeout = \"3s\"");
    }
    return setup;
  }

  private static Workload workload(ChaosOptions options, Collection<Scenario> scenarios) {
    int usualRate = scenarios.stream().mapToInt(Scenario::usualRate).max().orElseThrow();
    Workload workload = new Workload();
    workload.seed = options.seed;
    workload.duration = options.brief ? LONGEST_BRIEF_SECONDS : LONGEST_SECONDS;
    workload.askAnyNode = 0.05;
    workload.rate = Objects.requireNonNullElse(options.rate, options.brief ? 100 : usualRate);
    if (options.brief) {
      workload.warmUp = 1;
      workload.groups = 10;
      workload.customers = 10_000;
    } else {
      workload.warmUp = workload.rate > 20_000 ? 30 : 15;
    }
    return workload;
  }
}
