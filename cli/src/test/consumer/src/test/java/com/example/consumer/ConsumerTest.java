package com.example.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.receiver.Answer;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.Receiver;
import dev.semel.receiver.file.FileJournal;
import dev.semel.receiver.http.BadRequest;
import dev.semel.receiver.http.FencedHttp;
import dev.semel.receiver.http.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Serves the running cluster's destination {@code shop}, and asks the cluster to call it. */
class ConsumerTest {
  private static final String ORDER =
      """
      {"effects": [{"name": "charge", "destination": "shop", "path": "/charge", "text": "visa"}]}
      """;

  private final FencedHttp protocol = FencedHttp.withTokens(System.getProperty("shop.token"));
  private final List<String> charges = new CopyOnWriteArrayList<>();

  @Test
  void aRepeatedOrderIsChargedOnce(@TempDir Path folder) throws Exception {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.getInteger("shop.port"));
    HttpServer shop = HttpServer.create(address, 0);
    try (FileJournal journal = FileJournal.open(folder);
        SemelClient semel =
            SemelClient.builder(List.of(URI.create(System.getProperty("semel.url")))).build()) {
      Receiver receiver = Receiver.open(journal);
      shop.createContext("/", exchange -> serve(receiver, exchange));
      shop.start();

      Call place =
          Call.command("outbox", "order-1", "transact", "place", ORDER.getBytes(UTF_8))
              .awaitSettled(Duration.ofSeconds(60));
      assertEquals(200, semel.send(place).join().status());
      assertEquals(200, semel.send(place).join().status());
      assertEquals(List.of("visa"), charges);
    } finally {
      shop.stop(0);
    }
  }

  private void serve(Receiver receiver, HttpExchange exchange) throws IOException {
    try (exchange) {
      Reply reply = replyTo(receiver, exchange, exchange.getRequestBody().readAllBytes());
      reply.headers().forEach(exchange.getResponseHeaders()::set);
      exchange.sendResponseHeaders(reply.status(), 0);
      exchange.getResponseBody().write(reply.body());
    }
  }

  private Reply replyTo(Receiver receiver, HttpExchange request, byte[] body) {
    try {
      dev.semel.receiver.Call call =
          protocol.read(
              request.getRequestURI().getPath(), request.getRequestHeaders()::getFirst, body);
      CompletableFuture<Answer> durable = new CompletableFuture<>();
      receiver.transact(call, () -> charge(body), durable::complete);
      return FencedHttp.reply(call, durable.join());
    } catch (BadRequest e) {
      return e.reply();
    }
  }

  private Outcome charge(byte[] card) {
    charges.add(new String(card, UTF_8));
    return Outcome.of(200, "{}");
  }
}
