package dev.semel.server.monitor;

import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpHandler;
import dev.semel.primary.report.Counters;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.ClusterSurvey;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.api.Access;
import dev.semel.server.api.Problem;
import dev.semel.server.api.Router;
import dev.semel.server.api.SharedResponse;
import dev.semel.server.map.StatusJson;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics}, and the files of the status page. */
public final class Monitor {
  /** The page may load only its own files, so text that it shows could never run. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
          + " img-src data:; form-action 'none'; frame-ancestors 'none'";

  private record Summary(
      CompletableFuture<ClusterStatus> survey, CompletableFuture<HttpResponse> response) {}

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Executor background;
  private @Nullable Summary latest;

  /** Metrics are gathered on {@code background}, so that a scrape delays no command. */
  public Monitor(
      Supplier<NodeStatus> status, Counters counters, TlsMetrics tls, Executor background) {
    this.background = background;
    registry.register(new NodeMetrics(status, counters));
    registry.register(tls);
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
  }

  public void add(Collector metrics) {
    registry.register(metrics);
  }

  /** Adds its routes, and returns the router with its commands and queries measured. */
  public HttpHandler watch(Router router, ClusterSurvey survey) {
    router.add(
        "GET",
        "/v1/cluster/status",
        Access.MONITOR,
        (_, out) -> summaryOf(survey.next()).whenComplete(Problem.answering(out)));
    router.add("GET", "/metrics", Access.MONITOR, new SharedResponse(background, this::scrape));
    // The files hold no data: the page fetches that with the token that its reader gives.
    serve(router, "/", "status.html", "text/html");
    serve(router, "/status.css", "status.css", "text/css");
    for (String script : List.of("status.js", "page.js", "key.js")) {
      serve(router, "/" + script, script, "text/javascript");
    }
    return new RequestMetrics(router, registry);
  }

  /** Requests that share a survey share its document too. */
  @SuppressWarnings("ReferenceEquality")
  private synchronized CompletableFuture<HttpResponse> summaryOf(
      CompletableFuture<ClusterStatus> survey) {
    if (latest == null || latest.survey != survey) {
      latest =
          new Summary(
              survey,
              survey.thenApplyAsync(
                  status -> HttpResponse.json(200, StatusJson.write(ClusterSummary.of(status))),
                  background));
    }
    return latest.response;
  }

  private HttpResponse scrape() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return HttpResponse.of(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static void serve(Router router, String path, String file, String type) {
    try (InputStream in = Objects.requireNonNull(Monitor.class.getResourceAsStream(file), file)) {
      HttpResponse response = HttpResponse.of(200, type + "; charset=utf-8", in.readAllBytes());
      response.headers().add("content-security-policy", POLICY).add("cache-control", "no-cache");
      router.add("GET", path, Access.OPEN, (_, out) -> out.respond(response));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
