package dev.semel.server.tracing;

import dev.semel.server.settings.SettingsTable;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code tracing} of the cluster file. Tracing is off without it, since spans need a
 * collector; journal/decisions/cluster/tracing.md has what it costs when it is on.
 *
 * @param headers as written, with their references to secrets
 * @param share of the commands that come with no trace, those that begin one
 * @param authority a PEM file of the certificates to trust, or null for the JDK's
 */
public record TracingSettings(
    String endpoint,
    Map<String, String> headers,
    String service,
    double share,
    @Nullable Path authority) {
  public static TracingSettings read(SettingsTable table) {
    String endpoint = table.text("endpoint").strip();
    if (!endpoint.matches("https?://[^/\\s]+(/\\S*)?")) {
      throw table.bad(
          "endpoint",
          "must be a collector's URL for OTLP over HTTP, such as \"http://localhost:4318\"");
    }
    String share = table.has("sample") ? table.scalar("sample") : "0.001";
    if (!share.matches("0(\\.[0-9]+)?|1(\\.0+)?")) {
      throw table.bad("sample", "must be a number from 0 to 1");
    }
    SettingsTable headers = table.table("headers");
    return new TracingSettings(
        endpoint.replaceFirst("^(https?://[^/]+)/?$", "$1/v1/traces"),
        headers.names().stream().collect(Collectors.toMap(name -> name, headers::text)),
        table.text("service-name", "semel"),
        Double.parseDouble(share),
        table.has("tls") ? table.table("tls").path("authority") : null);
  }
}
