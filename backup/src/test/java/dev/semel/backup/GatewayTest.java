package dev.semel.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.semel.backup.store.ArchiveKey;
import dev.semel.backup.store.BadArchive;
import dev.semel.backup.store.BucketStore;
import dev.semel.backup.store.Vault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Something before the bucket answers with 200 in its place. */
class GatewayTest {
  private final Map<String, byte[]> objects = new ConcurrentHashMap<>();
  private HttpServer server;

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "'', text/plain, none",
    "<html/>, text/html, 65a1f0c2-7",
    "<away/>, application/xml, 65a1f0c2-7",
    "<html/>, text/html, 0123456789abcdef0123456789abcdef"
  })
  void aPageConfirmsNothingAndIsNoDamagedObject(String page, String type, String tag)
      throws IOException {
    Vault vault =
        vaultBehind(
            exchange -> {
              exchange.getRequestBody().readAllBytes();
              exchange.getResponseHeaders().add("content-type", type);
              exchange.getResponseHeaders().add("etag", '"' + tag + '"');
              exchange.getResponseHeaders().add("last-modified", "Fri, 08 Jan 2027 14:30:00 GMT");
              reply(exchange, 200, page.getBytes(UTF_8));
            });

    for (ThrowingCallable request :
        List.<ThrowingCallable>of(
            () -> vault.put("a/1", new byte[1]),
            () -> vault.has("a/1"),
            () -> vault.isDamaged("a/1"),
            () -> vault.origin("a/1"),
            () -> vault.list("a"),
            () -> vault.delete("a/1"))) {
      assertThatThrownBy(request).isInstanceOf(IOException.class).isNotInstanceOf(BadArchive.class);
    }
  }

  @Test
  void aWriteWithNoProofCountsOnlyIfTheObjectIsThenFound() throws IOException {
    Vault vault =
        vaultBehind(
            exchange -> {
              String name = exchange.getRequestURI().getPath();
              byte[] body = exchange.getRequestBody().readAllBytes();
              if (exchange.getRequestMethod().equals("PUT")) {
                objects.put(name.replace("dropped", "elsewhere"), body);
                reply(exchange, 200, new byte[0]);
              } else if (objects.containsKey(name)) {
                reply(exchange, 200, objects.get(name));
              } else {
                reply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8));
              }
            });

    assertThat(vault.put("kept", new byte[1])).isTrue();
    assertThat(vault.has("kept")).isTrue();
    assertThatThrownBy(() -> vault.put("dropped", new byte[1]))
        .hasMessageContaining("did not confirm the write of dropped");
  }

  private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      boolean isEmpty = body.length == 0 || exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(status, isEmpty ? -1 : body.length);
      if (!isEmpty) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  private Vault vaultBehind(HttpHandler gateway) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", gateway);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return new Vault(
        new BucketStore(
            new BucketStore.Access(endpoint, "here", () -> "name", () -> "secret", null),
            "semel",
            ""),
        new ArchiveKey("k".repeat(32)));
  }
}
