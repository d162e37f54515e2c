package dev.semel.lab.chaos;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.lab.services.Conditions;
import dev.semel.lab.services.RunningService;
import dev.semel.lab.services.Service;
import dev.semel.lab.testbed.ServiceProcesses;
import java.io.IOException;
import java.util.Map;

/** The simulated services, as a script controls them. */
final class ServiceControls {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Map<String, Object> WORKING =
      Map.of("outage", "NONE", "stuckRate", 0, "callsPerSecond", 0, "holdReplies", false);

  private final ServiceProcesses services;

  ServiceControls(ServiceProcesses services) {
    this.services = services;
  }

  /** Sets one field of a service's {@link Conditions}. */
  void set(Service service, String field, Object value) throws IOException {
    post(service, Map.of(field, value));
  }

  void setDelay(Service service, double medianMillis, double p99Millis) throws IOException {
    post(service, Map.of("medianMillis", medianMillis, "p99Millis", p99Millis));
  }

  RunningService.Counters counters(Service service) throws IOException {
    byte[] json = services.records(service).request("GET", "/v1/counters");
    return JSON.readValue(json, RunningService.Counters.class);
  }

  /** Looks a call that had no key up in a third party's records. */
  boolean hasActedOn(Service service, String effectId) throws IOException {
    return JSON.readValue(
        services.records(service).request("GET", "/v1/acted?" + effectId), Boolean.class);
  }

  void crash(Service service) {
    services.process(service).kill();
  }

  /** Starts a service on its data, with its usual conditions, and waits until it answers. */
  void restart(Service service) throws IOException, InterruptedException {
    services.process(service).restart();
    services.awaitAll();
  }

  void heal() throws IOException, InterruptedException {
    for (Service service : Service.values()) {
      if (!services.process(service).process().isAlive()) {
        restart(service);
      }
      post(service, WORKING);
      Conditions usual = service.referenceConditions();
      setDelay(service, usual.medianMillis(), usual.p99Millis());
    }
  }

  private void post(Service service, Map<String, Object> changes) throws IOException {
    services.records(service).request("POST", "/v1/conditions", JSON.writeValueAsString(changes));
  }
}
