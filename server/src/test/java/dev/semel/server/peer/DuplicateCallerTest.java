package dev.semel.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Transport;
import dev.semel.server.config.FreePorts;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two processes call as one node, from what they say is one address. */
@Timeout(60)
class DuplicateCallerTest implements Inbox {
  private final CountDownLatch heard = new CountDownLatch(1);

  @Test
  @ExpectedToFail("Known issue: two-processes-claim-one-address")
  void theSecondDoesNotDisplaceTheFirst() throws Exception {
    List<NodeEntry> nodes = List.of(node(1), node(2));
    ClusterMap map = ClusterMap.found(nodes, 1, Map.of(1, "01", 2, "02"));
    NodeEntry callee = nodes.getLast();
    EventLoopGroup loops = Transport.loops("peer-test", 1);
    PeerChannels channels = new PeerChannels(List.of(loops.next()), loops.next(), loops.next());
    PeerNetwork network = new PeerNetwork(callee, nodes, channels, null, this);
    network.follow(map);
    network.listen(callee.peer().resolve());
    byte[] hello = new Hello(map.cluster(), 1, 2, 0, nodes.getFirst().peer()).encode();

    try (Socket live = new Socket(InetAddress.getLoopbackAddress(), callee.peer().port());
        Socket copy = new Socket(InetAddress.getLoopbackAddress(), callee.peer().port())) {
      send(live, hello);
      byte[] welcome = live.getInputStream().readNBytes(8);
      send(live, new byte[1]);
      heard.await();

      // A node keeps one connection for each peer and channel, so a welcome closes the other.
      send(copy, hello);
      assertThat(copy.getInputStream().readNBytes(8)).isNotEqualTo(welcome);
    } finally {
      network.close();
      loops.shutdownGracefully();
    }
  }

  @Override
  public void receive(int channel, byte[] frame, int length) {
    heard.countDown();
  }

  @Override
  public void onDisconnected(int node) {}

  private static void send(Socket socket, byte[] payload) throws IOException {
    ByteBuf frame = Frames.encode(ByteBufAllocator.DEFAULT, payload);
    frame.readBytes(socket.getOutputStream(), frame.readableBytes()).release();
  }

  private static NodeEntry node(int id) throws IOException {
    Address address = new Address("127.0.0.1", FreePorts.next());
    return new NodeEntry(id, new Address("127.0.0.1", id), address, "", NodeEntry.State.ACTIVE);
  }
}
