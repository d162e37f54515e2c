package dev.semel.server.apps.remote;

import dev.semel.http.LiveTls;
import dev.semel.server.destinations.DestinationSettings;
import dev.semel.server.settings.SettingsTable;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One {@code [remote.NAME]} table of the cluster file.
 *
 * @param token as written, with its reference to a secret
 * @param reach null if the worker may call and send to anything
 */
public record RemoteSettings(
    String name, URI url, String token, Duration timeout, LiveTls tls, @Nullable Reach reach) {
  /** The destinations that a worker may call, and the applications that it may send messages to. */
  public record Reach(List<String> destinations, List<String> applications) {}

  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(2);

  /** A forwarding node gives a request 30 s in all. */
  private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(10);

  /** Reads the table {@code remote}. */
  public static List<RemoteSettings> readAll(SettingsTable remote, List<String> destinations) {
    return remote.names().stream().map(name -> read(remote, name, destinations)).toList();
  }

  private static RemoteSettings read(SettingsTable remote, String name, List<String> destinations) {
    DestinationSettings.checkName(remote, name);
    SettingsTable table = remote.table(name);
    URI url = table.parsed("url", DestinationSettings::url);
    if (!table.has("token")) {
      throw table.bad("token", "is missing; give the worker's secret, as in \"${file:token}\"");
    }
    Duration timeout = table.duration("timeout", USUAL_TIMEOUT);
    if (timeout.compareTo(LONGEST_TIMEOUT) > 0) {
      throw table.bad("timeout", "must be at most 10s, since a handler does not wait for anything");
    }
    LiveTls tls = DestinationSettings.tls(table, List.of(url));
    return new RemoteSettings(
        name, url, table.text("token"), timeout, tls, reach(table, name, destinations));
  }

  /** Another application could call anything for it, so one limit brings the other. */
  private static @Nullable Reach reach(SettingsTable table, String name, List<String> declared) {
    List<String> destinations = table.texts("destinations");
    List<String> applications = table.texts("sends-to");
    for (String destination : destinations) {
      if (!declared.contains(destination)) {
        throw table.bad(
            "destinations",
            "has %s, which is no destination; there are %s".formatted(destination, declared));
      }
    }
    if (table.has("destinations")) {
      return new Reach(
          destinations, Stream.concat(Stream.of(name), applications.stream()).toList());
    } else if (table.has("sends-to")) {
      throw table.bad("destinations", "is missing; with sends-to, list what the worker may call");
    }
    return null;
  }

  /** A sentence, if records could be read or decisions forged on their way. */
  public Stream<String> exposure() {
    return DestinationSettings.isLoopback(url) || url.getScheme().equals("https")
        ? Stream.empty()
        : Stream.of("remote." + name + " is called without TLS at " + url);
  }

  @Override
  public String toString() {
    return "remote." + name;
  }
}
