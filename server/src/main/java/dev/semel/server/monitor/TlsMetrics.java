package dev.semel.server.monitor;

import dev.semel.server.security.TlsWatch;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The state of the node's TLS files. */
public record TlsMetrics(TlsWatch watch, Supplier<Instant> ownExpiry) implements MultiCollector {
  @Override
  public MetricSnapshots collect() {
    TlsWatch.Report report = watch.report();
    Map<String, Long> ends = new TreeMap<>();
    report.ends().forEach((file, end) -> ends.put(file.toString(), end.getEpochSecond()));
    return MetricSnapshots.of(
        NodeMetrics.gauge(
            "certificate_expiry_timestamp_seconds",
            "When the node's certificate or its authority expires.",
            ownExpiry.get().getEpochSecond()),
        NodeMetrics.gauges(
            "tls_file_expiry_timestamp_seconds",
            "When the certificates that were last taken from a file expire.",
            "file",
            ends),
        NodeMetrics.gauge(
            "tls_warnings",
            "TLS files that expire soon, or whose new contents were not taken.",
            report.warnings().size()));
  }
}
