package dev.semel.server.apps.bars;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.app.HandlerLimits;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.StatusJson;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BarClientTest {
  private final EventLoopGroup loops = Transport.loops("test", 1);
  private final AtomicLong millis = new AtomicLong();
  private final Bars here = new Bars(1, millis::incrementAndGet);
  private final Bars there = new Bars(2, millis::incrementAndGet);

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  @Test
  void aBarSpreadsBesideLiftedOnesThatWouldOverfillARequest() throws IOException {
    for (int i = 0; i < BarList.MAX_LIFTED; i++) {
      String key = (i < 50 ? "😀" : "\1").repeat(1024);
      here.withdraw(new Bar("bar " + i, "place", key, 1, 1, i, null));
    }
    here.add("place", "bad");

    try (HttpServer server =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions().maxBodyBytes(HandlerLimits.BODY_BYTES),
            (request, out) -> {
              there.merge(StatusJson.read(request.body(), BarList.class));
              out.respond(HttpResponse.json(200, StatusJson.write(there.list())));
            })) {
      Address address = new Address("127.0.0.1", server.address().getPort());
      NodeEntry node = new NodeEntry(2, address, address, "", NodeEntry.State.ACTIVE);
      BarClient client =
          new BarClient(new OperatorClient(loops.next(), null, () -> null), "cluster");

      assertThat(client.exchange(node, here.list()).join()).isEqualTo(here.list());
      assertThat(there.find("place", "bad")).isNotNull();
    }
  }
}
