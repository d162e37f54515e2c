package dev.semel.server.webhooks;

import dev.semel.http.LiveTls;
import dev.semel.http.Tls;
import dev.semel.server.map.Address;
import dev.semel.server.settings.SettingsTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that a cluster file says of webhooks.
 *
 * @param addresses by node, where it listens for them
 * @param tls null if a load balancer ends the providers' TLS
 */
public record Webhooks(
    List<WebhookSettings> all, Map<Integer, Address> addresses, @Nullable LiveTls tls) {
  public static final String PATH = "/v1/webhooks/";

  public static Webhooks read(SettingsTable top, Map<Integer, Address> addresses) {
    List<WebhookSettings> all = WebhookSettings.readAll(top.table("webhooks"));
    if (!all.isEmpty() && addresses.isEmpty()) {
      throw top.bad(
          "webhooks",
          "need a port of their own; add a line such as webhooks = \"127.0.0.1:7201\" to each [[nodes]]");
    }
    SettingsTable tls = top.table("webhook-tls");
    return new Webhooks(
        all,
        new TreeMap<>(addresses),
        top.has("webhook-tls")
            ? new LiveTls(Tls.serving(tls.path("certificate"), tls.path("key")))
            : null);
  }
}
