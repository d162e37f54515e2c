package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.backup.SurvivingNodes;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SurvivingNodesTest extends ProcessTest {
  @Test
  void aNodeThatWasSlowOnceIsAskedAgain() throws Exception {
    AtomicInteger questions = new AtomicInteger();
    EventLoopGroup loops = Transport.loops("old-node", 1);
    try (HttpServer node =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions(),
            (_, responder) -> {
              if (questions.incrementAndGet() > 1) {
                responder.respond(HttpResponse.text(404, ""));
              }
            })) {
      SurvivingNodes survivors = new SurvivingNodes(cluster.configure(SMALL, 1).file(), true);

      assertThat(survivors.ask("0123456789ab", Map.of(1, "127.0.0.1:" + node.address().getPort())))
          .isEmpty();
      assertThat(questions).hasValue(2);
    } finally {
      loops.shutdownGracefully();
    }
  }
}
