package dev.semel.server.tracing;

import dev.semel.client.routing.ApiNames;
import dev.semel.format.effect.Shape;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.primary.port.Result;
import dev.semel.server.settings.BadSetting;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One node's tracer. Spans wait in a bounded queue, and are dropped when it is full. Thread-safe.
 */
public final class Tracing {
  private static final int QUEUED_SPANS = 16_384;

  /** Less than a stopping node lingers, so that its last spans leave too. */
  private static final Duration EXPORT_PERIOD = Duration.ofMillis(250);

  private static final W3CTraceContextPropagator W3C = W3CTraceContextPropagator.getInstance();

  private static final TextMapGetter<String> ONLY_TRACEPARENT =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(String traceparent) {
          return List.of(Shape.TRACEPARENT);
        }

        @Override
        public @Nullable String get(@Nullable String traceparent, String key) {
          return key.equals(Shape.TRACEPARENT) ? traceparent : null;
        }
      };

  static {
    ExporterLog.install();
  }

  private final Tracer tracer;

  public Tracing(TracingSettings settings, int node, UnaryOperator<String> secrets) {
    var exporter = OtlpHttpSpanExporter.builder().setEndpoint(settings.endpoint());
    settings.headers().forEach((name, value) -> exporter.addHeader(name, secrets.apply(value)));
    Path authority = settings.authority();
    if (authority != null) {
      try {
        exporter.setTrustedCertificates(Files.readAllBytes(authority));
      } catch (IOException | IllegalStateException e) {
        throw new BadSetting(
            "tracing.tls.authority must be a PEM file of certificates, and "
                + authority
                + " is not: "
                + e);
      }
    }
    tracer =
        SdkTracerProvider.builder()
            .addResource(
                Resource.builder()
                    .put("service.name", settings.service())
                    .put("service.instance.id", Integer.toString(node))
                    .build())
            .setSampler(Sampler.parentBased(Sampler.traceIdRatioBased(settings.share())))
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter.build())
                    .setMaxQueueSize(QUEUED_SPANS)
                    .setScheduleDelay(EXPORT_PERIOD)
                    .build())
            .build()
            .get("semel");
  }

  /** A malformed {@code traceparent} counts as none. */
  public OpenSpan startCommand(
      String app, String command, int group, @Nullable String traceparent) {
    return new OpenSpan(
        start(app + "/" + command, SpanKind.SERVER, traceparent)
            .setAttribute("semel.group", group));
  }

  public OpenSpan startCall(String destination, String method, String effect, String traceparent) {
    return new OpenSpan(
        start(method + " " + destination, SpanKind.CLIENT, traceparent)
            .setAttribute("semel.effect", effect));
  }

  private Span start(String name, SpanKind kind, @Nullable String traceparent) {
    Context parent = W3C.extract(Context.root(), traceparent, ONLY_TRACEPARENT);
    return tracer.spanBuilder(name).setSpanKind(kind).setParent(parent).startSpan();
  }

  /** A command that has yet to be answered, or an attempt that has yet to end. */
  public record OpenSpan(Span span) {
    public boolean isSampled() {
      return span.getSpanContext().isSampled();
    }

    /** What makes this span another's parent. */
    public String traceparent() {
      Headers headers = new Headers();
      W3C.inject(Context.root().with(span), headers, (_, name, value) -> headers.add(name, value));
      return Objects.requireNonNull(headers.get(Shape.TRACEPARENT));
    }

    public void end(HttpResponse answer) {
      span.setAttribute("semel.repeated", answer.headers().contains(ApiNames.REPEATED));
      setStatus(answer.status(), 500);
      span.end();
    }

    public void end(Result.OfSend result) {
      switch (result) {
        case Result.Response reply -> setStatus(reply.status(), 400);
        case Result.Accepted accepted -> setStatus(accepted.answer().status(), 400);
        case Result.Failed failed -> span.setStatus(StatusCode.ERROR, failed.why());
        default -> span.setAttribute("semel.result", result.getClass().getSimpleName());
      }
      span.end();
    }

    private void setStatus(int status, int firstError) {
      span.setAttribute("http.response.status_code", status)
          .setStatus(status >= firstError ? StatusCode.ERROR : StatusCode.UNSET);
    }
  }
}
