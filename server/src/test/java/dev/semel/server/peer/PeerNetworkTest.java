package dev.semel.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.base.ByteWriter;
import dev.semel.host.port.Network;
import dev.semel.http.LiveTls;
import dev.semel.http.Tls;
import dev.semel.http.Transport;
import dev.semel.server.config.FreePorts;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class PeerNetworkTest {
  private static final Loss HEARTBEATS_LOST = new Loss(1, Network.HEARTBEAT_CHANNEL);

  @TempDir Path folder;

  private final List<End> ends = new ArrayList<>();
  private List<NodeEntry> nodes;
  private ClusterMap map;

  private record Loss(int node, int channel) {}

  private record Arrival(byte[] frame, Thread thread) {}

  /** One node's network, and what it has heard. */
  private final class End implements Inbox {
    final EventLoopGroup threads = Transport.loops("peer-test", 4);
    final PeerChannels channels = new PeerChannels(threads.next(), threads.next(), threads.next());
    final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnections = new LinkedBlockingQueue<>();
    final BlockingQueue<Loss> losses = new LinkedBlockingQueue<>();
    final PeerNetwork network;

    End(int id, PeerTls tls) throws IOException {
      this(nodes.get(id - 1), nodes, tls);
    }

    End(NodeEntry self, List<NodeEntry> file, PeerTls tls) throws IOException {
      this(self, file, tls, self.peer());
    }

    End(NodeEntry self, List<NodeEntry> file, PeerTls tls, Address bound) throws IOException {
      network = new PeerNetwork(self, file, channels, tls, this);
      network.follow(map);
      network.listen(bound.resolve());
      ends.add(this);
    }

    void send(int node, int channel, byte[] frame) {
      network.send(node, channel, frame, frame.length);
    }

    @Override
    public void receive(int channel, byte[] frame, int length) {
      arrivals.add(new Arrival(Arrays.copyOf(frame, length), Thread.currentThread()));
    }

    @Override
    public void onDisconnected(int node) {
      disconnections.add(node);
    }

    @Override
    public void onConnectionLost(int node, int channel) {
      losses.add(new Loss(node, channel));
    }
  }

  @BeforeEach
  void pickAddresses() throws IOException {
    nodes = List.of(node(1), node(2));
    map = ClusterMap.found(nodes, 1, Map.of(1, "01", 2, "02"));
  }

  @AfterEach
  void stop() {
    for (End end : ends) {
      end.network.close();
      end.threads.shutdownGracefully(0, 1, SECONDS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesArriveWholeInOrderOnTheLoopOfTheirChannel(boolean secure) throws Exception {
    End one = new End(1, secure ? tls("ours", 1) : null);
    End two = new End(2, secure ? tls("ours", 2) : null);
    Random random = new Random(1);

    for (int channelId : new int[] {0, 1, Network.HEARTBEAT_CHANNEL, Network.SNAPSHOT_CHANNEL}) {
      List<byte[]> frames = new ArrayList<>();
      for (int length : new int[] {0, 1, 5000, 700_000, 9, Network.MAX_FRAME_BYTES}) {
        frames.add(new byte[length]);
        random.nextBytes(frames.getLast());
        one.send(2, channelId, frames.getLast());
      }
      for (byte[] frame : frames) {
        Arrival arrival = two.arrivals.take();
        assertThat(arrival.frame()).isEqualTo(frame);
        assertThat(two.channels.loopOf(channelId).inEventLoop(arrival.thread())).isTrue();
      }
    }
  }

  @Test
  void aClosedConnectionIsReportedAndAReturningPeerIsRedialled() throws Exception {
    End one = new End(1, null);
    End two = new End(2, null);
    sendUntilHeard(one, 2, two);
    sendUntilHeard(two, 1, one);

    two.network.close();
    assertThat(one.disconnections.take()).isEqualTo(2);

    sendUntilHeard(one, 2, new End(2, null));
  }

  @Test
  void framesForAPeerThatDoesNotReadAreDroppedInsteadOfQueued() throws Exception {
    End one = new End(1, null);
    End two = new End(2, null);
    one.send(2, 0, new byte[1]);
    two.arrivals.take();
    CountDownLatch wake = new CountDownLatch(1);
    two.channels.loopOf(0).submit(() -> wake.await(60, SECONDS));

    byte[] frame = new byte[1 << 20];
    for (int i = 0; i < 500; i++) {
      one.send(2, 0, frame);
    }

    assertThat(one.network.droppedFrames()).isGreaterThan(400);
    sendUntilHeard(one, 2, two);
    wake.countDown();
  }

  @Test
  void anotherClusterOrAMisdirectedCallIsRefusedWithTheReason() throws Exception {
    End two = new End(2, null);
    byte[] newer = new Hello(map.cluster(), 1, 2, 0, nodes.getFirst().peer(), 0).encode();
    newer[4]++;

    assertThat(
            answerTo(
                framed(new Hello("0123456789ab", 1, 2, 0, nodes.getFirst().peer(), 0).encode()),
                framed(new byte[1])))
        .contains("the caller is of cluster 0123456789ab");
    assertThat(
            answerTo(
                framed(new Hello(map.cluster(), 1, 3, 0, nodes.getFirst().peer(), 0).encode())))
        .contains("wants node 3, and this is node 2");
    assertThat(answerTo(framed(newer))).contains("speaks protocol " + (Hello.PROTOCOL + 1));
    assertThat(answerTo("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8))).isEmpty();
    assertThat(two.arrivals).isEmpty();
  }

  @Test
  void aCallerIsHeardOnlyIfItsRangeOfVersionsHoldsThisOne() {
    assertThat(Hello.decode(helloOffering(Hello.PROTOCOL, Hello.PROTOCOL + 1)).from()).isEqualTo(1);
    assertThatThrownBy(() -> Hello.decode(helloOffering(2, 2)))
        .hasMessageContainingAll("speaks protocol 2", "stop every node of the older release");
  }

  private static byte[] helloOffering(int oldest, int newest) {
    ByteWriter out = new ByteWriter().int32(0x53454D4C).varint(oldest).text("0123456789ab");
    return out.varint(1).varint(2).int32(0).varint(newest).text("127.0.0.1:1").int64(7).toArray();
  }

  @Test
  void nodesThatHaveAllMovedFindEachOtherByTheClusterFile() throws Exception {
    List<NodeEntry> file = List.of(node(1), node(2));
    End live = new End(2, null);
    End one = new End(file.get(0), file, null);
    End two = new End(file.get(1), file, null);

    sendUntilHeard(one, 2, two);
    sendUntilHeard(two, 1, one);
    assertThat(live.arrivals).isEmpty();
  }

  @Test
  void aNodeThatStayedFollowsAMovedOneToTheAddressInItsFile() throws Exception {
    List<NodeEntry> file = List.of(node(1), nodes.get(1));
    End moved = new End(file.get(0), file, null);
    End stayed = new End(file.get(1), file, null);

    sendUntilHeard(moved, 2, stayed);
    sendUntilHeard(stayed, 1, moved);
  }

  @Test
  void aNodeThatStayedFollowsOneThatMovesAfterItWasHeard() throws Exception {
    List<NodeEntry> file = List.of(node(1), nodes.get(1));
    End stayed = new End(file.get(1), file, null);
    End before = new End(1, null);
    sendUntilHeard(before, 2, stayed);
    before.network.close();
    assertThat(stayed.disconnections.take()).isEqualTo(1);

    End moved = new End(file.get(0), file, null);
    stayed.arrivals.clear();
    sendUntilHeard(moved, 2, stayed);
    sendUntilHeard(stayed, 1, moved);
  }

  @Test
  void aCopyOfANodeAtAnotherAddressIsRefused() throws Exception {
    NodeEntry stale = node(1);
    End two = new End(nodes.get(1), List.of(stale, nodes.get(1)), null);
    sendUntilHeard(new End(1, null), 2, two);

    for (NodeEntry copy : List.of(stale, node(1))) {
      assertThat(answerTo(framed(new Hello(map.cluster(), 1, 2, 0, copy.peer(), 0).encode())))
          .contains("node 1 is at " + nodes.get(0).peer());
    }
    assertThat(two.disconnections).isEmpty();
    assertThat(two.losses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoProcessesThatClaimOneAddressOnlyTheOneThatAnswersThereIsHeard(boolean copyIsFirst)
      throws Exception {
    End two = new End(2, null);
    End copy = new End(nodes.get(0), nodes, null, node(1).peer());
    if (copyIsFirst) {
      sendUntilHeard(copy, 2, two);
    }
    End live = new End(1, null);
    sendUntilHeard(two, 1, live);
    if (copyIsFirst) {
      assertThat(two.losses.poll(30, SECONDS)).isEqualTo(HEARTBEATS_LOST);
      two.arrivals.clear();
    }
    sendUntilHeard(live, 2, two);

    for (int i = 0; i < 20; i++) {
      two.send(1, Network.HEARTBEAT_CHANNEL, new byte[1]);
      copy.send(2, Network.HEARTBEAT_CHANNEL, new byte[] {7});
      copy.send(2, 0, new byte[] {7});
      Thread.sleep(20);
    }
    assertThat(two.arrivals).noneMatch(arrival -> arrival.frame()[0] == 7);
    assertThat(two.disconnections).isEmpty();
    assertThat(two.losses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {Network.HEARTBEAT_CHANNEL, 0})
  void aCallerThatDialsAnewIsReportedBeforeItIsWelcomed(int channelId) throws Exception {
    End two = new End(2, null);
    try (Socket _ = welcomed(Network.HEARTBEAT_CHANNEL);
        Socket _ = welcomed(0)) {
      assertThat(two.losses).isEmpty();
      try (Socket _ = welcomed(channelId)) {
        assertThat(two.losses).containsExactly(new Loss(1, channelId));
        assertThat(two.disconnections).isEmpty();
      }
    }
  }

  @Test
  void aResetIsNoClose() throws Exception {
    End two = new End(2, null);
    try (Socket socket = welcomed(Network.HEARTBEAT_CHANNEL)) {
      socket.setSoLinger(true, 0);
    }
    assertThat(two.losses.poll(30, SECONDS)).isEqualTo(HEARTBEATS_LOST);
    assertThat(two.disconnections).isEmpty();
  }

  @Test
  void aNodeThatTheMapHasForgottenIsCutOff() throws Exception {
    End two = new End(2, null);
    sendUntilHeard(new End(1, null), 2, two);

    two.network.follow(
        new ClusterMap(
            ClusterMap.FORMAT,
            map.cluster(),
            2,
            nodes.subList(1, 2),
            List.of(List.of(2)),
            Map.of()));

    assertThat(two.losses.take()).isEqualTo(HEARTBEATS_LOST);
    assertThat(
            answerTo(
                framed(new Hello(map.cluster(), 1, 2, 0, nodes.getFirst().peer(), 0).encode())))
        .contains("node 1 is not in the cluster map");
  }

  @Test
  void silentCallersMakeWayForANode() throws Exception {
    End two = new End(2, null);
    List<Socket> silent = new ArrayList<>();
    try {
      for (int i = 0; i <= Acceptor.MAX_UNIDENTIFIED; i++) {
        silent.add(new Socket(InetAddress.getLoopbackAddress(), nodes.get(1).peer().port()));
      }

      // The handshake's timeout would close the connection without a reset.
      assertThatThrownBy(silent.getFirst().getInputStream()::read).hasMessageContaining("reset");
      assertThat(sendUntilHeard(new End(1, null), 2, two)).containsExactly(1);
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  @Test
  void aDamagedFrameEndsTheConnectionUndelivered() throws Exception {
    End two = new End(2, null);
    byte[] damaged = framed(new byte[] {1, 2, 3});
    damaged[damaged.length - 1] ^= 1;

    try (Socket socket = welcomed(0)) {
      socket.getOutputStream().write(damaged);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(two.arrivals).isEmpty();
  }

  @Test
  void onlyACertificateFromTheClustersAuthorityIsAdmitted() throws Exception {
    End two = new End(2, tls("ours", 2));
    Credentials ours = new Credentials(folder.resolve("ours"));
    tls("theirs", 1);
    Tls theirs = new Credentials(folder.resolve("theirs")).mutualTls(1);
    PeerTls trustingUs =
        PeerTls.of(
            new LiveTls(new Tls(ours.clientTls().authority(), theirs.certificate(), theirs.key())));

    for (PeerTls tls : new PeerTls[] {trustingUs, null}) {
      End stranger = new End(1, tls);
      for (int i = 0; i < 20; i++) {
        stranger.send(2, Network.HEARTBEAT_CHANNEL, new byte[] {7});
        assertThat(two.arrivals.poll(50, MILLISECONDS)).isNull();
      }
      stranger.network.close();
    }
    assertThat(sendUntilHeard(new End(1, tls("ours", 1)), 2, two)).containsExactly(1);
  }

  private static byte[] sendUntilHeard(End from, int id, End to) throws InterruptedException {
    while (true) {
      from.send(id, Network.HEARTBEAT_CHANNEL, new byte[] {1});
      Arrival arrival = to.arrivals.poll(20, MILLISECONDS);
      if (arrival != null) {
        return arrival.frame();
      }
    }
  }

  /** A connection to node 2 from node 1. */
  private Socket welcomed(int channelId) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), nodes.get(1).peer().port());
    Hello hello = new Hello(map.cluster(), 1, 2, channelId, nodes.getFirst().peer(), 0);
    socket.getOutputStream().write(framed(hello.encode()));
    byte[] answer = socket.getInputStream().readNBytes(framed(Hello.welcome(0)).length);
    assertThat(Hello.welcomedBy(Arrays.copyOfRange(answer, 8, answer.length))).isPresent();
    return socket;
  }

  /** All that node 2 says before it hangs up. */
  private String answerTo(byte[]... parts) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    List.of(parts).forEach(bytes::writeBytes);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), nodes.get(1).peer().port())) {
      socket.setSoTimeout(30_000); // A caller that is wrongly admitted is never hung up on.
      socket.getOutputStream().write(bytes.toByteArray());
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }

  private static byte[] framed(byte[] payload) {
    ByteBuf buffer = Frames.encode(ByteBufAllocator.DEFAULT, payload);
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }

  private PeerTls tls(String authority, int id) throws Exception {
    Credentials files = new Credentials(folder.resolve(authority));
    Authority.complete(files, nodes);
    return PeerTls.of(new LiveTls(files.mutualTls(id)));
  }

  private static NodeEntry node(int id) throws IOException {
    Address peer = new Address("127.0.0.1", FreePorts.next());
    return new NodeEntry(id, new Address("127.0.0.1", id), peer, "", NodeEntry.State.ACTIVE);
  }
}
