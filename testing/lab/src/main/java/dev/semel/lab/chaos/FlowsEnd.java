package dev.semel.lab.chaos;

import dev.semel.lab.flows.Flows;
import java.util.List;

/** Ends the second workload on the healed cluster, and makes its audit's findings claims. */
record FlowsEnd(Flows flows, boolean wasRestored) implements Scenario {
  @Override
  public void play(ScenarioContext context) throws Exception {
    if (wasRestored) {
      flows.repeatAll();
      ScenarioContext.until(
          "every group resumes its timers",
          () -> TotalLoss.semel(context, "resume", "timers", "resume").process().waitFor() == 0);
    }
    Flows.Verdict verdict = flows.audit();
    for (String way : List.of("delivered", "unpaid", "refunded")) {
      context.claims.atLeast(
          "some were " + way, verdict.counts().getOrDefault(way, 0L), 1, "orders");
    }
    context.trial.mark("flows ended: " + verdict.counts());
    verdict
        .violations()
        .forEach(
            (kind, found) ->
                context.claims.check(
                    "no " + kind,
                    found.isEmpty(),
                    found.size() + " " + found.stream().limit(3).toList()));
  }
}
