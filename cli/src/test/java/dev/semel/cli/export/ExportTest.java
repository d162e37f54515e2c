package dev.semel.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ExportTest {
  private static final String PAGE = "{\"state\":\"current\",\"cursor\":\"c\",\"node\":2}\n";

  private final EventLoopGroup loops = Transport.loops("nodes", 1);

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  @Test
  void aFirstNodeThatIsInNoClusterYetIsPassedOver() throws Exception {
    List<NodeEntry> nodes = List.of(node(1, 0, json(503, "{}")), node(2, 1, json(200, PAGE)));
    OperatorClient client = new OperatorClient(loops.next(), null, () -> null);
    ByteArrayOutputStream written = new ByteArrayOutputStream();

    new Export(client, nodes, "", false, written::write, _ -> {}).run(Cursors.NONE);

    assertThat(written.toString(UTF_8)).isEqualTo(PAGE);
  }

  private NodeEntry node(int id, int groups, HttpResponse page) throws IOException {
    HttpResponse status = json(200, "{\"groupCount\":" + groups + "}");
    HttpServer server =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions(),
            (request, out) -> out.respond(request.path().equals("/v1/status") ? status : page));
    Address address = new Address("127.0.0.1", server.address().getPort());
    return new NodeEntry(id, address, address, "", NodeEntry.State.ACTIVE);
  }

  private static HttpResponse json(int status, String body) {
    return HttpResponse.json(status, body.getBytes(UTF_8));
  }
}
