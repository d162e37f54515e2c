package dev.semel.simulator.restore;

import dev.semel.primary.report.PrimaryReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.admin.ReleaseOrder;
import dev.semel.server.api.Problem;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One history's operator at {@code semel destinations release}, with the shipped check. */
final class Releases {
  /** How the operator goes about it. */
  enum Manner {
    /** Gives only true words. */
    CAREFUL,
    /** Says that the retries are over as soon as that is asked for. */
    HASTY,
    /** Releases only the fenced destinations, and does not wait for their receivers. */
    ONLY_FENCED
  }

  private final World world;
  private final History history;
  private final Cluster cluster;
  private final Losses losses;
  private final Manner manner;

  /** Whether the world has given no restore a reason to doubt the archive. */
  private final boolean isIntact;

  private final BitSet released = new BitSet();

  /** Whether the disks were put back, so that a receiver may rightly call for another restore. */
  private boolean hasGoneBack;

  private boolean isToldToRestore;
  private boolean hasGivenWord;

  Releases(
      World world,
      History history,
      Cluster cluster,
      Losses losses,
      Manner manner,
      boolean isIntact) {
    this.world = world;
    this.history = history;
    this.cluster = cluster;
    this.losses = losses;
    this.manner = manner;
    this.isIntact = isIntact;
  }

  void onDisksPutBack() {
    released.clear();
    hasGoneBack = true;
  }

  boolean areDone() {
    return released.cardinality() == cluster.shape().groups();
  }

  /** {@code retries} are the orders that the archive may have lost, and that are still sent. */
  void attempt(List<Order> retries) {
    List<PrimaryReport> primaries = primaries();
    if (manner == Manner.ONLY_FENCED) {
      cluster.shape().providers().stream()
          .filter(Provider::isFenced)
          .forEach(it -> send(new ReleaseOrder(it.destination(), false, false, true), primaries));
      return;
    } else if (isToldToRestore || primaries.isEmpty()) {
      return;
    }
    String refusal = send(new ReleaseOrder(null, false, false, false), primaries);
    if (refusal.isEmpty()) {
      if (!hasGivenWord) {
        losses.onUnwittingRelease();
      }
    } else if (isIntact
        && !refusal.contains("--without-receivers")
        && !(hasGoneBack && refusal.contains("restore again"))) {
      history.fail(new Violation("a sound archive's release needs no word", refusal));
    } else if (refusal.contains("restore again")) {
      world.reached(Rare.RECEIVER_STOPPED_A_RELEASE);
      isToldToRestore = true;
    } else if ((retries.isEmpty() || manner == Manner.HASTY)
        && send(new ReleaseOrder(null, true, true, false), primaries).isEmpty()) {
      hasGivenWord = true;
      retries.forEach(losses::onEarlyRelease);
      retries.forEach(_ -> world.reached(Rare.RELEASED_BEFORE_A_RETRY));
    }
  }

  /** Returns why the release is refused, or nothing. */
  private String send(ReleaseOrder order, List<PrimaryReport> primaries) {
    try {
      order.check(primaries, primaries.size() == cluster.shape().groups());
    } catch (Problem.Raised refusal) {
      world.trace(() -> "the release is refused: " + refusal.getMessage());
      return String.valueOf(refusal.getMessage());
    }
    world.trace(() -> order + " goes to " + primaries.stream().map(PrimaryReport::group).toList());
    for (PrimaryReport primary : primaries) {
      cluster.askPrimaries(
          primary.group(),
          new GroupRequest.Release(order.destination()),
          reply -> {
            if (reply instanceof GroupReply.Effects && order.destination() == null) {
              released.set(primary.group());
            }
          });
    }
    return "";
  }

  List<PrimaryReport> primaries() {
    Map<Integer, PrimaryReport> latest = new TreeMap<>();
    cluster.machines().stream()
        .flatMap(machine -> Cluster.statusOf(machine).stream())
        .flatMap(status -> Stream.ofNullable(status.report()))
        .filter(PrimaryReport::opened)
        .sorted(Comparator.comparingLong(PrimaryReport::view))
        .forEach(report -> latest.put(report.group(), report));
    return List.copyOf(latest.values());
  }
}
