package dev.semel.simulator.world;

import dev.semel.host.port.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries frames between nodes. Each channel is in order and reliable, like a connection, except as
 * far as a {@link Hazard} says otherwise.
 */
public final class FakeNetwork {
  /** Where frames end up. */
  public interface Endpoints {
    void deliver(int from, int to, int channel, byte[] frame);
  }

  /** Which frames a hazard applies to. */
  public interface Route {
    boolean includes(int from, int to, int channel);
  }

  /** What a hazard does to a frame. */
  public enum Harm {
    LOSE,
    /** The frames behind it on its channel wait too. */
    DELAY,
    /** Later frames overtake it. */
    REORDER,
    /** A second copy arrives later. */
    DUPLICATE
  }

  /** A harm that affects the frames of a route with some chance, delaying by up to the bound. */
  public record Hazard(Route route, Harm harm, double chance, long maxDelayNanos) {
    public static Hazard cut(Route route) {
      return new Hazard(route, Harm.LOSE, 1, 0);
    }
  }

  private record Connection(int from, int to, int channel) {}

  /** The link into a node, which all its channels but the heartbeats' queue for. */
  private static final class SlowLink {
    final long bytesPerSecond;
    long busyUntilNanos;

    SlowLink(long bytesPerSecond) {
      this.bytesPerSecond = bytesPerSecond;
    }
  }

  private final World world;
  private final long usualDelayNanos;
  private final Endpoints endpoints;
  private final List<Hazard> hazards = new ArrayList<>();
  private final List<Route> severed = new ArrayList<>();
  private final List<Route> shields = new ArrayList<>();
  private final Map<Connection, Long> busyUntilNanos = new HashMap<>();
  private final Map<Connection, Long> queuedBytes = new HashMap<>();

  private final Map<Integer, SlowLink> slowLinks = new HashMap<>();
  private final Map<Integer, Long> distances = new HashMap<>();
  private final Map<Route, Long> longRoutes = new LinkedHashMap<>();
  private final Map<Connection, Long> delays = new HashMap<>();
  private final Map<Integer, Integer> largestFrames = new HashMap<>();

  public FakeNetwork(World world, long usualDelayNanos, Endpoints endpoints) {
    this.world = world;
    this.usualDelayNanos = usualDelayNanos;
    this.endpoints = endpoints;
  }

  /** Starts a hazard, and returns what ends it. */
  public Runnable add(Hazard hazard) {
    hazards.add(hazard);
    return () -> hazards.remove(hazard);
  }

  /** Loses the frames that are already on their way, too. Returns what ends that. */
  public Runnable sever(Route route) {
    severed.add(route);
    return () -> severed.remove(route);
  }

  /** Exempts a route from every hazard, and returns what ends that. */
  public Runnable shield(Route route) {
    shields.add(route);
    busyUntilNanos.keySet().removeIf(it -> route.includes(it.from(), it.to(), it.channel()));
    return () -> shields.remove(route);
  }

  /** From now on a node takes in only so many bytes a second, and loses none. */
  public void limitRateInto(int node, long bytesPerSecond) {
    slowLinks.put(node, new SlowLink(bytesPerSecond));
  }

  /** From now on every frame to or from a node takes this much longer. */
  public void moveAway(int node, long nanos) {
    distances.put(node, nanos);
  }

  /** From now on every frame on a route takes this much longer. */
  public void lengthen(Route route, long nanos) {
    longRoutes.put(route, nanos);
  }

  /** A frame that holds up those behind it stands for a packet that was lost and sent again. */
  public long delayedHeartbeats(int from, int to) {
    return delays.getOrDefault(new Connection(from, to, Network.HEARTBEAT_CHANNEL), 0L);
  }

  /** The bytes on the groups' channel that wait for a slow link. */
  public long queuedBytes(int from, int to) {
    return queuedBytes.getOrDefault(new Connection(from, to, Network.GROUPS_CHANNEL), 0L);
  }

  /** From now on a node's larger frames are lost, as behind a wrong MTU. */
  public void limitFramesFrom(int node, int bytes) {
    largestFrames.put(node, bytes);
  }

  /** Whether every frame on this channel is lost. */
  public boolean isCut(int from, int to, int channel) {
    return !isShielded(from, to, channel)
        && hazards.stream()
            .anyMatch(
                h ->
                    h.harm() == Harm.LOSE
                        && h.chance() == 1
                        && h.route().includes(from, to, channel));
  }

  private void arrive(int from, int to, int channel, byte[] frame) {
    if (!anyIncludes(severed, from, to, channel) || isShielded(from, to, channel)) {
      endpoints.deliver(from, to, channel, frame);
    }
  }

  private boolean isShielded(int from, int to, int channel) {
    return anyIncludes(shields, from, to, channel);
  }

  private static boolean anyIncludes(List<Route> routes, int from, int to, int channel) {
    for (Route route : routes) {
      if (route.includes(from, to, channel)) {
        return true;
      }
    }
    return false;
  }

  public void send(int from, int to, int channel, byte[] frame) {
    world.absorb(Arrays.hashCode(frame));
    if (frame.length > largestFrames.getOrDefault(from, Integer.MAX_VALUE)) {
      return;
    }
    long now = world.now();
    Runnable arrival = () -> arrive(from, to, channel, frame);
    long delayNanos = world.prng().nextLong(usualDelayNanos / 2, 2 * usualDelayNanos);
    delayNanos += distances.getOrDefault(from, 0L) + distances.getOrDefault(to, 0L);
    for (Map.Entry<Route, Long> route : longRoutes.entrySet()) {
      delayNanos += route.getKey().includes(from, to, channel) ? route.getValue() : 0;
    }
    SlowLink link = slowLinks.get(to);
    if (link != null && channel != Network.HEARTBEAT_CHANNEL) {
      link.busyUntilNanos =
          Math.max(link.busyUntilNanos, now) + frame.length * World.SECOND / link.bytesPerSecond;
      delayNanos += link.busyUntilNanos - now;
      Connection connection = new Connection(from, to, channel);
      queuedBytes.merge(connection, (long) frame.length, Long::sum);
      world.after(
          link.busyUntilNanos - now,
          () -> queuedBytes.merge(connection, (long) -frame.length, Long::sum));
    }
    for (Hazard hazard : isShielded(from, to, channel) ? List.<Hazard>of() : hazards) {
      if (!hazard.route().includes(from, to, channel) || !world.prng().chance(hazard.chance())) {
        continue;
      }
      long extraNanos = world.prng().nextLong(hazard.maxDelayNanos() + 1);
      switch (hazard.harm()) {
        case LOSE -> {
          return;
        }
        case REORDER -> {
          world.after(delayNanos + extraNanos, arrival);
          return;
        }
        case DELAY -> {
          delayNanos += extraNanos;
          delays.merge(new Connection(from, to, channel), 1L, Long::sum);
        }
        case DUPLICATE -> world.after(delayNanos + extraNanos, arrival);
      }
    }
    long dueNanos =
        busyUntilNanos.merge(new Connection(from, to, channel), now + delayNanos, Math::max);
    world.after(dueNanos - now, arrival);
  }
}
