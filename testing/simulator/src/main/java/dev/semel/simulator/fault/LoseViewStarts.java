package dev.semel.simulator.fault;

import dev.semel.host.port.Network;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.FrameInspector;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.workload.Clients;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings a majority to hold old entries that a later view then replaces.
 *
 * <p>A primary is cut off during a burst of requests, so it alone holds a long tail. The next few
 * primaries lose every frame with their view-start entry, and each is cut off in its turn while the
 * one before is let back in. The first of them thus holds a rival to the tail. The second inherits
 * the tail and spreads as much of it as the send window separates from its view-start entry. The
 * third prefers the rival, whose view is higher.
 *
 * <p>Frames that raise the commit number are lost too. A backup that had heard of a wrong commit
 * would refuse the rival, and the mistake would show as a passing stall or not at all.
 */
final class LoseViewStarts implements Cluster.Tap {
  private record Frame(int from, int to, long step) {}

  private final FaultContext context;
  private final Clients clients;
  private final int group;
  private Runnable release = () -> {};
  private long view = -1;
  private long firstCommit;
  private int viewsToGo;
  private boolean ended;
  private @Nullable Frame doomed;

  private LoseViewStarts(FaultContext context, Clients clients) {
    this.context = context;
    this.clients = clients;
    this.group = context.prng.nextInt(context.cluster.shape().groups());
    this.viewsToGo = context.prng.oneOf(2, 2, 3, 4);
  }

  static void begin(FaultContext context, Clients clients) {
    LoseViewStarts fault = new LoseViewStarts(context, clients);
    Runnable untap = context.cluster.tap(fault);
    Runnable stopLosing = context.cluster.network().add(Hazard.cut(fault::isDoomed));
    context.after(
        context.prng.millis(2_500, 5_000),
        () -> {
          fault.ended = true;
          untap.run();
          stopLosing.run();
          fault.release.run();
        });
  }

  @Override
  public void onPart(Machine from, Machine to, FrameInspector.Part part) {
    if (part.group() != group || !(part.message() instanceof Message.Prepare prepare)) {
      return;
    }
    if (view < 0) {
      clients.burst(context.prng.between(20, 100));
      cutOff(from);
    } else if (prepare.view() > view && --viewsToGo >= 0) {
      context.after(context.prng.nextLong(100, 400) * World.MILLI, () -> cutOff(from));
    }
    if (prepare.view() > view) {
      view = prepare.view();
      firstCommit = prepare.commit();
    }
    if (viewsToGo >= 0 && (startsView(prepare) || prepare.commit() > firstCommit)) {
      doomed = new Frame(from.node(), to.node(), context.world.steps());
    }
  }

  private static boolean startsView(Message.Prepare prepare) {
    return prepare.entries().stream()
        .anyMatch(entry -> entry.kind() == Entry.Kind.VIEW_START && entry.view() == prepare.view());
  }

  /** A tap sees a frame just before the network does, in the same step. */
  private boolean isDoomed(int from, int to, int channel) {
    return channel != Network.HEARTBEAT_CHANNEL
        && new Frame(from, to, context.world.steps()).equals(doomed);
  }

  private void cutOff(Machine primary) {
    if (!ended) {
      release.run();
      release = context.cluster.network().add(Hazard.cut(context.between(List.of(primary))));
    }
  }
}
