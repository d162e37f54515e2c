package dev.semel.server.api;

import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The names under which a node without tokens answers. A web page can point its own site's name at
 * such a node, and its browser then shows it the answers, so other names are refused.
 */
final class HostNames {
  private final Set<String> listed;

  HostNames(Collection<String> listed) {
    this.listed = listed.stream().map(HostNames::nameIn).collect(Collectors.toSet());
  }

  /** No site owns an address, a name with no dot, or one under {@code localhost}. */
  boolean allow(String host) {
    String name = nameIn(host);
    return !name.contains(".")
        || NetUtil.isValidIpV4Address(name)
        || name.endsWith(".localhost")
        || listed.contains(name);
  }

  /** Drops the port and a last dot. Of an IPv6 address, that leaves a part with no dot. */
  private static String nameIn(String host) {
    String name = host.split(":", 2)[0].toLowerCase(Locale.ROOT);
    return name.endsWith(".") ? name.substring(0, name.length() - 1) : name;
  }
}
