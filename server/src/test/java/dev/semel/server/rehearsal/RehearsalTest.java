package dev.semel.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.semel.server.config.ClusterFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;

@Isolated
class RehearsalTest {
  @TempDir Path folder;

  @Test
  void itServesThroughItsFaultsReachesNothingRealAndLeavesNothingBehind() throws Exception {
    ListAppender<ILoggingEvent> log = new ListAppender<>();
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    log.start();
    root.addAppender(log);
    try (ServerSocketChannel real = ServerSocketChannel.open()) {
      real.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      real.configureBlocking(false);

      long orders =
          Rehearsal.play(
              fileNaming(real.socket().getLocalPort()),
              folder.resolve("own"),
              Duration.ofMinutes(5));

      assertThat(orders).isEqualTo(1_600);
      assertThat(real.accept()).isNull();
      assertThat(folder.resolve("own")).doesNotExist();
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(threadsSince(before)).isEmpty());
      root.error("real");
      assertThat(log.list).extracting(ILoggingEvent::getMessage).containsExactly("real");
    } finally {
      root.detachAppender(log);
    }
  }

  /** Leaves out those that the JDK and the test keep, and those that end once they are idle. */
  private static List<String> threadsSince(Set<Thread> before) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> !before.contains(thread))
        .map(Thread::getName)
        .filter(
            name ->
                !name.matches(
                    "(ForkJoinPool|VirtualThread|Cleaner|process reaper|handshakes|awaitility).*|.*Poller"))
        .toList();
  }

  private ClusterFile fileNaming(int port) throws Exception {
    String text =
        """
        applications = ["never-loaded.jar"]
        [[nodes]]
        id = 1
        http = "127.0.0.1:PORT"
        peer = "127.0.0.2:PORT"
        [destinations.stock]
        url = "http://127.0.0.1:PORT"
        kind = "fenced"
        [destinations.cards]
        url = "http://127.0.0.1:PORT"
        provider = "stripe"
        headers.authorization = "${file:never-read}"
        [destinations.mail]
        url = "http://127.0.0.1:PORT"
        kind = "at-most-once"
        provider = "http-status"
        """;
    return ClusterFile.read(
        Files.writeString(folder.resolve("cluster.toml"), text.replace("PORT", "" + port)));
  }
}
