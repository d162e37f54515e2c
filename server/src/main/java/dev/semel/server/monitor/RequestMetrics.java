package dev.semel.server.monitor;

import dev.semel.client.routing.ApiNames;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.Responder;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** Times the commands and queries that pass through a handler, and counts their errors. */
final class RequestMetrics implements HttpHandler {
  private final HttpHandler handler;
  private final DistributionDataPoint commands;
  private final DistributionDataPoint settlings;
  private final DistributionDataPoint queries;
  private final Counter errors;

  RequestMetrics(HttpHandler handler, PrometheusRegistry registry) {
    this.handler = handler;
    Histogram durations =
        Histogram.builder()
            .name("semel_request_duration_seconds")
            .help("Time to answer a request. A forwarded one counts at both nodes.")
            .labelNames("kind")
            .classicOnly()
            .classicUpperBounds(.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10)
            .withoutExemplars()
            .register(registry);
    commands = durations.labelValues("command");
    settlings = durations.labelValues("settle");
    queries = durations.labelValues("query");
    errors =
        Counter.builder()
            .name("semel_request_errors_total")
            .help(
                "Commands and queries answered with 400 or more, and requests refused at a limit.")
            .labelNames("status")
            .withoutExemplars()
            .register(registry);
    // An alert on the rate would miss the first failures of a series that did not exist before.
    for (String status : new String[] {"429", "500", "503"}) {
      errors.initLabelValues(status);
    }
  }

  @Override
  public void handle(HttpRequest request, Responder responder) {
    boolean measured = request.target().startsWith(ApiNames.APPS_PATH);
    handler.handle(request, measured ? new Timed(kindOf(request), responder) : responder);
  }

  @Override
  public HttpResponse error(int status, String detail) {
    return handler.error(status, detail);
  }

  @Override
  public void onRefused(int status) {
    errors.labelValues(Integer.toString(status)).inc();
  }

  private DistributionDataPoint kindOf(HttpRequest request) {
    if (!request.method().equals("POST")) {
      return queries;
    }
    return request.target().contains("wait=settled") ? settlings : commands;
  }

  private final class Timed implements Responder {
    private final long startNanos = System.nanoTime();
    private final DistributionDataPoint durations;
    private final Responder responder;

    Timed(DistributionDataPoint durations, Responder responder) {
      this.durations = durations;
      this.responder = responder;
    }

    @Override
    public void respond(HttpResponse response) {
      durations.observe((System.nanoTime() - startNanos) / 1e9);
      if (response.status() >= 400) {
        errors.labelValues(Integer.toString(response.status())).inc();
      }
      responder.respond(response);
    }

    @Override
    public boolean hold(int bytes) {
      return responder.hold(bytes);
    }

    @Override
    public EventLoop loop() {
      return responder.loop();
    }
  }
}
