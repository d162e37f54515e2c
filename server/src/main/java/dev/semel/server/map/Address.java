package dev.semel.server.map;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a port. An IPv6 host keeps its square brackets. */
public record Address(String host, int port) {
  private static final Pattern FORM =
      Pattern.compile("([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:.]+]):([1-9][0-9]{0,4})");

  @JsonCreator
  public static Address parse(String text) {
    Matcher parts = FORM.matcher(text);
    // Clients address a node by URL, so the host must be one that a URL can have.
    if (!parts.matches()
        || Integer.parseInt(parts.group(2)) > 65_535
        || URI.create("http://" + text).getHost() == null) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a host and a port, such as 127.0.0.1:7001");
    }
    return new Address(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  /** The host as a certificate names it, without brackets or a last dot. */
  public String bareHost() {
    return host.startsWith("[")
        ? host.substring(1, host.length() - 1)
        : host.replaceFirst("\\.$", "");
  }

  /** Looks the host up, which may block. The result is unresolved if there is no such host. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
