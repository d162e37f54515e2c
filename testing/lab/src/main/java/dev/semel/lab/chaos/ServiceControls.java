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
  private static final String WORKING =
      "{\"outage\":\"NONE\",\"stuckRate\":0,\"holdReplies\":false}";

  private final ServiceProcesses services;

  ServiceControls(ServiceProcesses services) {
    this.services = services;
  }

  /** Sets one field of a service's {@link Conditions}. */
  void set(Service service, String field, Object value) throws IOException {
    post(service, JSON.writeValueAsString(Map.of(field, value)));
  }

  RunningService.Counters counters(Service service) throws IOException {
    byte[] json = services.records(service).request("GET", "/v1/counters");
    return JSON.readValue(json, RunningService.Counters.class);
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
    }
  }

  private void post(Service service, String changes) throws IOException {
    services.records(service).request("POST", "/v1/conditions", changes);
  }
}
