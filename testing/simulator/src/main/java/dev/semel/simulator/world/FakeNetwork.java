package dev.semel.simulator.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries frames between nodes. Each track is in order and reliable, like a connection, except as
 * far as a {@link Hazard} says otherwise.
 */
public final class FakeNetwork {
  /** Where frames end up. */
  public interface Endpoints {
    void deliver(int from, int to, int track, byte[] frame);
  }

  /** Which frames a hazard applies to. */
  public interface Route {
    boolean includes(int from, int to, int track);
  }

  /** What a hazard does to a frame. */
  public enum Harm {
    LOSE,
    /** The frames behind it on its track wait too. */
    DELAY,
    /** Later frames overtake it. */
    REORDER,
    /** A second copy arrives later. */
    DUPLICATE
  }

  /** A harm that befalls the frames of a route with some chance, delaying by up to the bound. */
  public record Hazard(Route route, Harm harm, double chance, long maxDelayNanos) {
    public static Hazard cut(Route route) {
      return new Hazard(route, Harm.LOSE, 1, 0);
    }
  }

  private record Connection(int from, int to, int track) {}

  private final World world;
  private final long usualDelayNanos;
  private final Endpoints endpoints;
  private final List<Hazard> hazards = new ArrayList<>();
  private final List<Route> severed = new ArrayList<>();
  private final List<Route> shields = new ArrayList<>();
  private final Map<Connection, Long> busyUntilNanos = new HashMap<>();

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
    busyUntilNanos.keySet().removeIf(it -> route.includes(it.from(), it.to(), it.track()));
    return () -> shields.remove(route);
  }

  /** Whether every frame on this track is lost. */
  public boolean isCut(int from, int to, int track) {
    return !isShielded(from, to, track)
        && hazards.stream()
            .anyMatch(
                h ->
                    h.harm() == Harm.LOSE
                        && h.chance() == 1
                        && h.route().includes(from, to, track));
  }

  private void arrive(int from, int to, int track, byte[] frame) {
    if (!anyIncludes(severed, from, to, track) || isShielded(from, to, track)) {
      endpoints.deliver(from, to, track, frame);
    }
  }

  private boolean isShielded(int from, int to, int track) {
    return anyIncludes(shields, from, to, track);
  }

  private static boolean anyIncludes(List<Route> routes, int from, int to, int track) {
    for (Route route : routes) {
      if (route.includes(from, to, track)) {
        return true;
      }
    }
    return false;
  }

  public void send(int from, int to, int track, byte[] frame) {
    world.absorb(Arrays.hashCode(frame));
    long now = world.now();
    Runnable arrival = () -> arrive(from, to, track, frame);
    long delayNanos = world.prng().nextLong(usualDelayNanos / 2, 2 * usualDelayNanos);
    for (Hazard hazard : isShielded(from, to, track) ? List.<Hazard>of() : hazards) {
      if (!hazard.route().includes(from, to, track) || !world.prng().chance(hazard.chance())) {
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
        case DELAY -> delayNanos += extraNanos;
        case DUPLICATE -> world.after(delayNanos + extraNanos, arrival);
      }
    }
    long dueNanos =
        busyUntilNanos.merge(new Connection(from, to, track), now + delayNanos, Math::max);
    world.after(dueNanos - now, arrival);
  }
}
