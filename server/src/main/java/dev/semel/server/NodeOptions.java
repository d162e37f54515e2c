package dev.semel.server;

import dev.semel.server.config.ClusterFile;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.tracing.Tracing;
import dev.semel.server.tracing.TracingSettings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node is started with.
 *
 * @param config where the cluster file is, so that a change of its applications' settings is
 *     noticed
 * @param bind the host to listen on, if not those of the cluster file
 * @param insecure whether the operator accepts unprotected traffic beyond this machine
 */
public record NodeOptions(
    Path config, ClusterFile file, int id, Path data, @Nullable String bind, boolean insecure) {

  NodeEntry self() {
    return file.node(id);
  }

  /** Where to listen for one of this node's addresses. Refuses to expose an unprotected port. */
  InetSocketAddress listenFor(Address address) {
    InetSocketAddress socket =
        new InetSocketAddress(bind == null ? address.host() : bind, address.port());
    if (socket.isUnresolved()) {
      throw new BadSetting("cannot listen on " + socket.getHostString() + ": no such host");
    }
    if (!socket.getAddress().isLoopbackAddress() && file.credentials() == null && !insecure) {
      throw new BadSetting(
          "refusing to listen on "
              + socket.getHostString()
              + " without TLS and tokens: set security.directory in the cluster file and run"
              + " `semel certs`, or pass --insecure");
    }
    return socket;
  }

  /** Refuses destinations whose calls could be read or forged on the network. */
  void checkExposures(List<String> exposures) {
    if (!exposures.isEmpty() && !insecure) {
      throw new BadSetting(String.join("; ", exposures) + ". Fix that, or pass --insecure");
    }
  }

  /** Null unless the cluster file turns tracing on. */
  @Nullable Tracing startTracing() {
    TracingSettings settings = file.tracing();
    try {
      return settings == null
          ? null
          : new Tracing(settings, id, new Secrets(file.folder(), System.getenv())::expand);
    } catch (IllegalArgumentException e) {
      throw new BadSetting("tracing is not valid: " + e.getMessage());
    }
  }
}
