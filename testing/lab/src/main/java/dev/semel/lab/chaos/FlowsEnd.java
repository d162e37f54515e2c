package dev.semel.lab.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.http.HttpResponse;
import dev.semel.lab.flows.Flows;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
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
    ClusterMap map = context.clusterStatus().map();
    for (int group = 0; group < map.groups(); group++) {
      String list =
          "/v1/groups/" + group + "/effects?stuck=true&limit=1000&destination=" + Flows.DESTINATION;
      ScenarioContext.until(
          "calls with outdated keys are settled",
          () -> settle(context.operator().client(), map.nodes().getFirst(), list));
    }
    Flows.Verdict verdict = flows.audit();
    // A restore ends the load, so nothing emits effects any more.
    for (int group = 0; wasRestored && group < map.groups(); group++) {
      String list = "/v1/groups/" + group + "/effects?limit=1";
      ScenarioContext.until(
          "the flows' last effects close",
          () -> isEmpty(context.operator().client(), map.nodes().getFirst(), list));
    }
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

  private static boolean isEmpty(OperatorClient operator, NodeEntry node, String list) {
    HttpResponse page = operator.send(node, "GET", list, new byte[0]).join();
    return page.status() == 200
        && StatusJson.read(page.body(), JsonNode.class).path("effects").isEmpty();
  }

  /**
   * A clock that jumps by more than a key's lifetime makes the calls in doubt unknown. This settles
   * those, and no others, from the partner's records. It returns whether the list had none.
   */
  private boolean settle(OperatorClient operator, NodeEntry node, String list) {
    HttpResponse page = operator.send(node, "GET", list, new byte[0]).join();
    boolean done = page.status() == 200;
    for (JsonNode effect : StatusJson.read(page.body(), JsonNode.class).path("effects")) {
      if (effect.path("detail").asText().contains("may have forgotten the key")) {
        String decision =
            flows
                .lookUp(effect.path("key").asText(), effect.path("idempotencyKey").asText())
                .map(
                    status ->
                        "resolve?expect=unknown&outcome="
                            + (status == 200 ? "succeeded&body=none&" : "refused&"))
                .orElse("repeat?");
        String target =
            "/v1/effects/%s/%srepeats=%s"
                .formatted(effect.path("id").asText(), decision, effect.path("repeats"));
        operator.send(node, "POST", target, new byte[0]).join();
        done = false;
      }
    }
    return done;
  }
}
