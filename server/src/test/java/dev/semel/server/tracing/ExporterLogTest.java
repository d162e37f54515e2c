package dev.semel.server.tracing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class ExporterLogTest {
  @Test
  void ofACollectorsRefusalOnlyTheStatusIsLogged() throws Exception {
    CompletableFuture<String> logged = new CompletableFuture<>();
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            logged.complete(event.getFormattedMessage());
          }
        };
    appender.start();
    ((Logger) LoggerFactory.getLogger("dev.semel.server.tracing")).addAppender(appender);
    HttpServer collector =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              exchange.getRequestBody().readAllBytes();
              exchange.sendResponseHeaders(401, 0);
              exchange
                  .getResponseBody()
                  .write(exchange.getRequestHeaders().getFirst("x-key").getBytes(UTF_8));
              exchange.close();
            });
    collector.start();
    try {
      String url = "http://localhost:" + collector.getAddress().getPort() + "/";
      new Tracing(
              new TracingSettings(url, Map.of("x-key", "hunter2"), "semel", 1, null), 1, it -> it)
          .startCommand("shop", "buy", 0, null)
          .span()
          .end();

      assertThat(logged.get(30, TimeUnit.SECONDS))
          .isEqualTo("spans did not reach the collector: HTTP 401");
      assertThat(java.util.logging.Logger.getLogger("io.opentelemetry").getUseParentHandlers())
          .isFalse();
    } finally {
      collector.stop(0);
    }
  }
}
