package dev.semel.http.client;

import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;

/** The server that a client talks to. */
record Origin(boolean secure, String host, int port, AsciiString authority) {
  static Origin of(URI url) {
    boolean secure = "https".equalsIgnoreCase(url.getScheme());
    if (url.getHost() == null || !(secure || "http".equalsIgnoreCase(url.getScheme()))) {
      throw new IllegalArgumentException("not an http or https URL with a host: " + url);
    }
    String host = url.getHost();
    String bare = host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
    return url.getPort() < 0
        ? new Origin(secure, bare, secure ? 443 : 80, AsciiString.of(host))
        : new Origin(secure, bare, url.getPort(), AsciiString.of(host + ":" + url.getPort()));
  }

  /** Every address of the host, or none if it is unknown. Blocks unless the host is literal. */
  List<InetSocketAddress> resolve() {
    try {
      return Arrays.stream(InetAddress.getAllByName(host))
          .map(address -> new InetSocketAddress(address, port))
          .distinct()
          .toList();
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /** Whether the host is an address, so that it needs no look-up. */
  boolean isLiteral() {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }
}
