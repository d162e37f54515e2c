package dev.semel.outbox.limit;

import static dev.semel.primary.request.GroupRequest.ShareRate.WHOLE;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.primary.request.GroupRequest.ShareRate;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides destinations' declared rates among the nodes. A destination's broker is the primary of
 * the group that its name picks. It logs nothing, because each request says what its node holds.
 * Nodes that want little get it all, and the others get equal parts of the rest.
 */
public final class RateBroker {
  /** A node uses a share for this long after it asked for it. */
  static final long LEASE_NANOS = SECONDS.toNanos(2);

  /** A node with no calls renews its lease this often, or its part could not be lent. */
  public static final long RENEWAL_NANOS = LEASE_NANOS / 4;

  private record Holder(int node, int address) {}

  private record Lease(ShareRate request, int granted, long nanos) {
    /** The answer may be lost, and the node then keeps what it had. */
    int mayHold() {
      return Math.max(granted, request.holds());
    }
  }

  private final int groupCount;
  private final long startNanos;
  private final Map<String, Map<Holder, Lease>> byDestination = new HashMap<>();

  public RateBroker(int groupCount, long nowNanos) {
    this.groupCount = groupCount;
    this.startNanos = nowNanos;
  }

  /** Returns the node's new share. It must not be sent before the view has been confirmed. */
  public int share(ShareRate request, long nowNanos) {
    Map<Holder, Lease> leases =
        byDestination.computeIfAbsent(request.destination(), _ -> new HashMap<>());
    leases.values().removeIf(lease -> nowNanos - lease.nanos > LEASE_NANOS);
    Holder holder = new Holder(request.node(), request.address());
    Lease last = leases.get(holder);
    if (last != null && request.serial() <= last.request.serial()) {
      return request.serial() == last.request.serial() ? last.granted : 0;
    }
    leases.put(holder, new Lease(request, 0, nowNanos));

    // A node that is not heard from uses its own groups' part.
    long heard = leases.values().stream().mapToLong(lease -> lease.request.groups()).sum();
    long total = WHOLE * Math.min(heard, groupCount) / groupCount;
    long others = leases.values().stream().mapToLong(Lease::mayHold).sum() - request.holds();
    // At first, such a node may hold any part from the last broker.
    boolean learning = heard < groupCount && nowNanos - startNanos < LEASE_NANOS;
    long fair = fairShare(request, leases.values(), learning ? WHOLE : total);
    int granted = Math.clamp(Math.min(fair, learning ? request.holds() : total - others), 0, WHOLE);
    leases.put(holder, new Lease(request, granted, nowNanos));
    return granted;
  }

  /** What nobody wants is spread evenly, so that a node's first call need not ask. */
  private static long fairShare(ShareRate request, Collection<Lease> leases, long total) {
    int[] wants = leases.stream().mapToInt(lease -> lease.request.wants()).sorted().toArray();
    long left = total;
    for (int i = 0; i < wants.length; left -= wants[i++]) {
      long equal = left / (wants.length - i);
      if (wants[i] > equal) {
        return Math.min(request.wants(), equal);
      }
    }
    return request.wants() + left / wants.length;
  }
}
