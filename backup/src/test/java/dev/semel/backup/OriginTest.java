package dev.semel.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.semel.backup.layout.Archive;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.BucketStore;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OriginTest {
  private final List<HttpServer> servers = new ArrayList<>();

  @Test
  void aBucketAtAnotherPortIsACopyUnlessLevel7NotedItsPlace() throws IOException {
    String original = placeAtANewPort();

    assertThat(Archive.isSamePlace(original, placeAtANewPort())).isFalse();
    assertThat(Archive.isSamePlace(original, original)).isTrue();
    assertThat(Archive.isSamePlace("s3://semel (made 2027-01-08T14:30:00Z at 127.0.0.1)", original))
        .isTrue();
  }

  @Test
  void aReplicaInAnotherBucketOrFolderOfOneServerHasAnotherOrigin() throws IOException {
    BucketStore.Access server = newServer();

    assertThat(archiveIn(server, "semel", "").origin())
        .isNotIn(
            archiveIn(server, "replica", "").origin(),
            archiveIn(server, "semel", "copy (1)/").origin());
  }

  @AfterEach
  void stop() {
    servers.forEach(it -> it.stop(0));
  }

  private String placeAtANewPort() throws IOException {
    return archiveIn(newServer(), "semel", "").placeAt("s3://semel");
  }

  private static Archive archiveIn(BucketStore.Access server, String bucket, String prefix) {
    return new Archive(
        new Vault(new BucketStore(server, bucket, prefix), new ArchiveKey("k".repeat(32))));
  }

  private BucketStore.Access newServer() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    servers.add(server);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().add("Last-Modified", "Fri, 08 Jan 2027 14:30:00 GMT");
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return new BucketStore.Access(endpoint, "here", () -> "name", () -> "secret");
  }
}
