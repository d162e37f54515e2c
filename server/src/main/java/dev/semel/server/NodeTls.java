package dev.semel.server;

import dev.semel.host.port.Loop;
import dev.semel.http.LiveTls;
import dev.semel.http.TlsContents;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.security.Credentials;
import dev.semel.server.security.TlsWatch;
import dev.semel.server.security.TlsWatch.Rule;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Puts every TLS file that the cluster file names under one {@link TlsWatch}. */
final class NodeTls {
  final TlsWatch watch = new TlsWatch();

  /** The node's certificate, with the cluster's authority. Null without security. */
  final @Nullable LiveTls own;

  /** For calls to other nodes' HTTP ports. It has only the authorities that {@link #own} took. */
  private final @Nullable LiveTls trust;

  NodeTls(ClusterFile file, int node) throws IOException {
    Credentials credentials = file.credentials();
    own = credentials == null ? null : new LiveTls(credentials.mutualTls(node));
    watch.add(own, Rule.SIGNED_BY_ITS_AUTHORITY);
    trust = credentials == null ? null : credentials.trust();
    watch.add(file.webhooks().tls(), Rule.ANY);
    file.destinations().forEach(destination -> destination.watchTls(watch));
    file.remotes().forEach(remote -> watch.add(remote.tls(), Rule.ANY));
  }

  /** Looks now, and from then on in a thread that may wait for the disk. */
  void follow(Loop thread) {
    watch.look(Instant.now());
    TlsContents taken = own == null ? null : own.contents();
    if (taken != null && trust != null) {
      TlsContents authorities = new TlsContents(trust.files(), taken.authorityPem(), "", "");
      if (!authorities.equals(trust.contents())) {
        trust.replace(authorities);
      }
    }
    thread.schedule(TlsWatch.PERIOD.toNanos(), () -> follow(thread));
  }

  /** When other nodes and clients will stop accepting this node. */
  Instant ownExpiry() {
    return own == null
        ? Instant.MAX
        : watch.report().ends().getOrDefault(own.files().certificate(), Instant.MAX);
  }
}
