package dev.semel.lab.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.http.HttpResponse;
import dev.semel.lab.flows.Flows;
import dev.semel.lab.services.Service;
import dev.semel.server.map.ClusterMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * An operator who looks each unknown notification up at its service, and then resolves or repeats
 * it. The audit can then demand every action exactly once, so it finds any that Semel neither made
 * nor listed.
 */
final class UnknownEffects {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final ScenarioContext context;
  private final ClusterMap map;
  private final Set<String> resolved = new HashSet<>();
  private final Set<String> repeated = new HashSet<>();

  /** The flows' effects that were open in the first listings after the load had ended. */
  private final Set<String> awaitedOfFlows = new HashSet<>();

  private boolean hasListedSinceTheLoad;

  private final Set<String> otherDestinations = new TreeSet<>();

  UnknownEffects(ScenarioContext context, ClusterMap map) {
    this.context = context;
    this.map = map;
  }

  /**
   * Goes on until the load has ended, and no effect is open but those that the flows have emitted
   * since. The flows are still running, and are audited when they end.
   */
  void settleAll() throws Exception {
    try {
      ScenarioContext.until(
          "every effect closes",
          () -> {
            boolean hasEnded = context.trial.hasLoadEnded();
            boolean done = hasEnded;
            boolean isWhole = true;
            for (int group = 0; group < map.groups(); group++) {
              HttpResponse page = send("GET", "/v1/groups/" + group + "/effects?limit=1000").join();
              JsonNode effects = JSON.readTree(page.body()).path("effects");
              settle(effects);
              isWhole &= page.status() == 200 && effects.size() < 1000;
              done &= hasEnded && areAllNew(effects);
            }
            hasListedSinceTheLoad |= hasEnded && isWhole;
            done &= isWhole;
            return done;
          });
    } finally {
      context.claims.check(
          "only at-most-once effects needed an operator",
          otherDestinations.isEmpty(),
          "%,d had acted and %,d had not; other destinations: %s"
              .formatted(resolved.size(), repeated.size(), otherDestinations));
    }
  }

  /** Whether the flows have emitted all of these since the first whole listing after the load. */
  private boolean areAllNew(JsonNode effects) {
    boolean all = true;
    for (JsonNode effect : effects) {
      String id = effect.path("id").asText();
      if (!hasListedSinceTheLoad) {
        awaitedOfFlows.add(id);
      }
      all &=
          effect.path("destination").asText().equals(Flows.DESTINATION)
              && !awaitedOfFlows.contains(id);
    }
    return all;
  }

  /** A decision that is refused is made anew at the next call. */
  private void settle(JsonNode effects) throws IOException {
    List<CompletableFuture<HttpResponse>> decisions = new ArrayList<>();
    for (JsonNode effect : effects) {
      String id = effect.path("id").asText();
      String destination = effect.path("destination").asText();
      if (!effect.path("state").asText().equals("unknown")) {
        continue;
      } else if (!destination.equals(Service.NOTIFICATION.destination())) {
        otherDestinations.add(destination);
        continue;
      }
      boolean acted = context.services.hasActedOn(Service.NOTIFICATION, id);
      (acted ? resolved : repeated).add(id);
      String decision = acted ? "/resolve?outcome=succeeded&repeats=" : "/repeat?repeats=";
      decisions.add(send("POST", "/v1/effects/" + id + decision + effect.path("repeats").asInt()));
    }
    decisions.forEach(CompletableFuture::join);
  }

  private CompletableFuture<HttpResponse> send(String method, String target) {
    return context.operator().client().send(map.nodes().getFirst(), method, target, new byte[0]);
  }
}
