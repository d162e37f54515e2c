package dev.semel.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.Origins;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.BucketStore;
import dev.semel.backup.store.FolderStore;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginTest {
  private static final String URL = "s3://semel";
  private static final ArchiveKey KEY = new ArchiveKey("k".repeat(32));

  private final List<HttpServer> servers = new ArrayList<>();

  @Test
  void aBucketAtAnotherPortIsACopyUnlessLevel7NotedItsPlace() throws IOException {
    Archive original = archiveIn(newServer(), "semel", "");
    String place = original.placeAt(URL);

    assertThat(archiveIn(newServer(), "semel", "").isAt(place, URL)).isFalse();
    assertThat(original.isAt(place, URL)).isTrue();
    assertThat(original.isAt("s3://semel (made 2027-01-08T14:30:00Z at 127.0.0.1)", URL)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "chmod -R g+w archive, true",
    "chown -R $(id -u) archive, true",
    "mv archive old && cp -a old archive, false",
    "mv archive old && cp -al old archive, false",
    "cp -a archive copy && rm -r archive && cp -a copy archive, false"
  })
  void aFolderKeepsItsOriginUnlessItIsCopied(String command, boolean isKept, @TempDir Path folder)
      throws Exception {
    Archive archive = new Archive(new Vault(new FolderStore(folder.resolve("archive")), KEY));
    archive.create(new SplittableRandom(1));
    archive.origins().record();
    String place = archive.placeAt(URL);

    // A file's time of change is coarse.
    while (archive.placeAt(URL).equals(place)) {
      Process shell = new ProcessBuilder("sh", "-c", command).directory(folder.toFile()).start();
      assertThat(shell.waitFor()).isZero();
    }
    archive.origins().record();

    assertThat(archive.isAt(place, URL)).isEqualTo(isKept);
    assertThat(archive.origins().all().contains(Origins.of(place))).isEqualTo(isKept);
  }

  @Test
  void aReplicaInAnotherBucketOrFolderOfOneServerHasAnotherOrigin() throws IOException {
    BucketStore.Access server = newServer();

    assertThat(archiveIn(server, "semel", "").origins().present())
        .isNotIn(
            archiveIn(server, "replica", "").origins().present(),
            archiveIn(server, "semel", "copy (1)/").origins().present());
  }

  @AfterEach
  void stop() {
    servers.forEach(it -> it.stop(0));
  }

  private static Archive archiveIn(BucketStore.Access server, String bucket, String prefix) {
    return new Archive(new Vault(new BucketStore(server, bucket, prefix), KEY));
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
            exchange.getResponseHeaders().add("x-amz-request-id", "1");
            boolean isListing = exchange.getRequestMethod().equals("GET");
            boolean exists = exchange.getRequestURI().getPath().endsWith("/semel-archive");
            exchange.sendResponseHeaders(isListing || exists ? 200 : 404, isListing ? 0 : -1);
            if (isListing) {
              exchange
                  .getResponseBody()
                  .write(
                      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                          .getBytes(UTF_8));
            }
          }
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return new BucketStore.Access(endpoint, "here", () -> "name", () -> "secret", null);
  }
}
