package dev.semel.http.client;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among the addresses of an origin's name. New connections go to one address for as long as
 * it works, and then to the next. Connections are retired when their address is no longer listed,
 * or when it serves no request and there is another to try.
 */
final class Addresses {
  /** The JDK's name look-up blocks, so it stays off the loops. */
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("http-lookup", true));

  private final EventLoop loop;
  private final Origin origin;
  private final ClientOptions options;
  private final Map<ClientConnection, InetSocketAddress> inUse = new HashMap<>();

  private List<InetSocketAddress> listed = List.of();

  /** The place in {@link #listed} of the address that new connections get. */
  private int current;

  /** How many addresses in a row could not be connected to. */
  private int misses;

  private boolean reviewing;

  /** For each address at which requests have ended since the last review, whether it served any. */
  private final Map<InetSocketAddress, Boolean> served = new HashMap<>();

  Addresses(EventLoop loop, Origin origin, ClientOptions options) {
    this.loop = loop;
    this.origin = origin;
    this.options = options;
  }

  /** Finds the current address, or null if the name is unknown, in a later turn of the loop. */
  void choose(Consumer<@Nullable InetSocketAddress> then) {
    lookUp(known -> then.accept(known ? listed.get(current) : null));
  }

  void onConnecting(ClientConnection connection, InetSocketAddress address) {
    inUse.put(connection, address);
    scheduleReview();
  }

  void onOpened() {
    misses = 0;
  }

  /** A connection has not opened, or is slow to. Returns whether another address is left to try. */
  boolean onMiss(ClientConnection connection) {
    InetSocketAddress address = inUse.get(connection);
    if (address == null) {
      return false;
    }
    if (address.equals(listed.get(current))) {
      moveOn();
      misses = (misses + 1) % listed.size();
      return misses > 0;
    }
    return true;
  }

  void onClosed(ClientConnection connection) {
    inUse.remove(connection);
  }

  /** Gateways say that their service is down with 502 to 504, and Cloudflare with 520 to 530. */
  void onStatus(ClientConnection connection, int status) {
    boolean outage = (status >= 502 && status <= 504) || (status >= 520 && status <= 530);
    onEnded(connection, !outage);
  }

  void onUnanswered(ClientConnection connection) {
    onEnded(connection, false);
  }

  private void onEnded(ClientConnection connection, boolean wasServed) {
    InetSocketAddress address = listed.size() > 1 ? inUse.get(connection) : null;
    if (address != null) {
      served.merge(address, wasServed, Boolean::logicalOr);
    }
  }

  private boolean isFailing(InetSocketAddress address) {
    return listed.size() > 1 && !served.getOrDefault(address, true);
  }

  private void scheduleReview() {
    if (!reviewing && !inUse.isEmpty() && !origin.isLiteral()) {
      reviewing = true;
      loop.schedule(
          () -> lookUp(known -> review()), options.addressReview.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void review() {
    if (isFailing(listed.get(current))) {
      moveOn();
    }
    Map.copyOf(inUse)
        .forEach(
            (connection, address) -> {
              boolean left = isFailing(address) && !address.equals(listed.get(current));
              if (left || !listed.contains(address)) {
                connection.retire();
              }
            });
    served.clear();
    reviewing = false;
    scheduleReview();
  }

  private void moveOn() {
    current = (current + 1) % listed.size();
  }

  /** A look-up that fails leaves the list as it is, so open connections outlive a DNS outage. */
  private void lookUp(Consumer<Boolean> then) {
    CompletableFuture.supplyAsync(
            () -> options.resolver.apply(origin), origin.isLiteral() ? Runnable::run : LOOKUPS)
        .thenAcceptAsync(
            found -> {
              // Name servers shuffle their answers, and a changed order must not undo the rotation.
              if (!found.isEmpty() && !Set.copyOf(found).equals(Set.copyOf(listed))) {
                current = listed.isEmpty() ? 0 : Math.max(0, found.indexOf(listed.get(current)));
                listed = found;
                misses = 0;
              }
              then.accept(!found.isEmpty());
            },
            loop);
  }
}
