package dev.semel.server.rehearsal;

import dev.semel.server.map.NodeEntry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback ports that the system has chosen. Each stays bound without listening, so that a server
 * can take it, and no outgoing connection can.
 */
final class ReservedPorts implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private final List<NodeEntry> realNodes;
  private final List<Socket> holders = new ArrayList<>();

  ReservedPorts(List<NodeEntry> realNodes) {
    this.realNodes = realNodes;
  }

  /** Never a port that a real node on this machine could need for its next start. */
  int next() throws IOException {
    Socket holder = new Socket();
    holders.add(holder);
    holder.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0));
    holder.setReuseAddress(true);
    int port = holder.getLocalPort();
    boolean isNeeded =
        realNodes.stream().anyMatch(it -> it.http().port() == port || it.peer().port() == port);
    return isNeeded ? next() : port;
  }

  @Override
  public void close() throws IOException {
    for (Socket holder : holders) {
      holder.close();
    }
  }
}
