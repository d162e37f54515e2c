package dev.semel.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.BucketStore;
import dev.semel.backup.store.FolderStore;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoresTest {
  @Test
  void aWriteThatOverlapsAnotherIsSentAgain() throws IOException {
    AtomicInteger requests = new AtomicInteger();
    HttpServer bucket =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bucket.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(requests.incrementAndGet() < 3 ? 409 : 412, -1);
          }
        });
    bucket.start();
    try {
      assertThat(storeAt(bucket).putIfAbsent("plan", new byte[1])).isFalse();
      assertThat(requests).hasValue(3);
    } finally {
      bucket.stop(0);
    }
  }

  @Test
  void aListingThatIsCutShortWithNoTokenFails() throws IOException {
    byte[] page =
        "<ListBucketResult><IsTruncated>true</IsTruncated><Contents><Key>a/1</Key></Contents></ListBucketResult>"
            .getBytes(UTF_8);
    HttpServer bucket =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bucket.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, page.length);
            exchange.getResponseBody().write(page);
          }
        });
    bucket.start();
    try {
      assertThatThrownBy(() -> storeAt(bucket).list("a"))
          .hasMessageContaining("no continuation token");
    } finally {
      bucket.stop(0);
    }
  }

  @Test
  void aWriteHasTheChecksumThatALockedBucketNeedsWhateverTheMachinesSettingsSay()
      throws IOException {
    List<String> checksums = new CopyOnWriteArrayList<>();
    HttpServer bucket =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bucket.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            checksums.add(String.valueOf(exchange.getRequestHeaders().getFirst("content-md5")));
            exchange.sendResponseHeaders(412, -1);
          }
        });
    bucket.start();
    List<String> settings = List.of("aws.useDualstackEndpoint", "aws.useFipsEndpoint");
    settings.forEach(name -> System.setProperty(name, "true"));
    try {
      assertThat(storeAt(bucket).putIfAbsent("plan", "abc".getBytes(UTF_8))).isFalse();
      assertThat(checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
    } finally {
      settings.forEach(System::clearProperty);
      bucket.stop(0);
    }
  }

  @Test
  void anotherProgramsProfileIsNotRead(@TempDir Path folder) throws IOException {
    String broken =
        Files.writeString(folder.resolve("config"), "[default]\noutput: json\n").toString();
    System.setProperty("aws.configFile", broken);
    URI endpoint = URI.create("http://127.0.0.1:1");
    try (var client =
        new BucketStore.Access(endpoint, "here", () -> "a", () -> "b", null).connect()) {
      assertThat(client.serviceClientConfiguration().endpointOverride()).contains(endpoint);
      assertThat(System.getProperty("aws.configFile")).isEqualTo(broken);
    } finally {
      System.clearProperty("aws.configFile");
    }
  }

  @Test
  void anAuthorityThatIsNoCertificateIsRefusedByName(@TempDir Path folder) throws IOException {
    Path empty = Files.createFile(folder.resolve("ca.pem"));

    assertThatThrownBy(new BucketStore.Access(null, "here", () -> "a", () -> "b", empty)::connect)
        .hasMessageContainingAll("backup.tls.authority", "ca.pem");
  }

  private static BucketStore storeAt(HttpServer bucket) {
    URI endpoint = URI.create("http://127.0.0.1:" + bucket.getAddress().getPort());
    return new BucketStore(
        new BucketStore.Access(endpoint, "here", () -> "name", () -> "secret", null), "semel", "");
  }

  @Test
  void pruningAFolderDeletesADeadWritersFileAndNoLiveOnes(@TempDir Path folder) throws IOException {
    FolderStore store = new FolderStore(folder);
    store.putIfAbsent("stream/1", new byte[1]);
    Path dead = Files.write(folder.resolve("stream/.incoming-dead"), new byte[1]);
    Path live = Files.write(folder.resolve("stream/.incoming-live"), new byte[1]);
    Files.setLastModifiedTime(dead, FileTime.from(Instant.now().minusSeconds(3600)));

    store.deleteAll("stream", List.of("stream/1"));

    assertThat(dead).doesNotExist();
    assertThat(live).exists();
  }

  /** The history first expires while those files are too young to be taken for a dead writer's. */
  @Test
  void anExpiredHistoryKeepsNoUnfinishedWrite(@TempDir Path folder) throws IOException {
    ArchivedHistory history =
        new Archive(new Vault(new FolderStore(folder), new ArchiveKey("k".repeat(32))))
            .history("3fa85f64c1d2");
    List<Path> dead = new ArrayList<>();
    for (String place : List.of("groups/0/checkpoints/0", "groups/0/parts/7")) {
      Path beside = Files.createDirectories(folder.resolve("histories/3fa85f64c1d2/" + place));
      dead.add(Files.write(beside.resolve(".incoming-dead"), new byte[1]));
    }
    history.expire();
    for (Path file : dead) {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(30)));
    }

    history.expire();

    assertThat(dead).noneMatch(Files::exists);
  }
}
