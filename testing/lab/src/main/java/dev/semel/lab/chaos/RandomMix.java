package dev.semel.lab.chaos;

import dev.semel.lab.faults.Faults;
import dev.semel.lab.services.Conditions;
import dev.semel.lab.services.Service;
import dev.semel.server.admin.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Rounds of one to three faults at once, chosen by the seed. A round ends with every group whole,
 * and corrupts at most two disks, so no group has more than two members that wait to be replaced.
 */
final class RandomMix implements Scenario {
  private static final int MAX_BAD_DISKS = 2;

  private enum Fault {
    KILL,
    STOP,
    PAUSE,
    SPLIT,
    LOSSY_LINKS,
    SLOW_DISK,
    STALLED_DISK,
    FULL_DISK,
    BAD_DISK,
    CLOCK_JUMP,
    NO_ROUTE,
    LOST_FENCES,
    OUTAGE,
    SERVICE_CRASH,
    HELD_REPLIES,
    SURGE,
    POWER_CUT
  }

  private final Set<Fault> struck = EnumSet.noneOf(Fault.class);

  @Override
  public void play(ScenarioContext context) throws Exception {
    List<Fault> deck = new ArrayList<>();
    for (int round = context.sized(16, 3); round > 0; round--) {
      List<Fault> hand = new ArrayList<>();
      for (int count = context.random.nextInt(1, 4); count > 0; count--) {
        if (deck.isEmpty()) {
          deck.addAll(List.of(Fault.values()));
          deck.addAll(Collections.nCopies(MAX_BAD_DISKS - 1, Fault.BAD_DISK));
          Collections.shuffle(deck, context.random);
        }
        hand.add(deck.removeLast());
      }
      playRound(context, hand);
    }
    context.claims.atLeast("faults struck", struck.size(), 3, "kinds: " + struck);
  }

  /**
   * Disks are corrupted first, since that needs a working cluster. Their nodes return while the
   * other faults last.
   */
  private void playRound(ScenarioContext context, List<Fault> hand) throws Exception {
    List<Integer> corrupted = new ArrayList<>();
    while (hand.remove(Fault.BAD_DISK) && corrupted.size() < MAX_BAD_DISKS) {
      corrupted.add(pick(context, context.nodes.running()));
      pick(context, List.of(DiskCorruption.values())).applyTo(context, corrupted.getLast());
      struck.add(Fault.BAD_DISK);
    }
    for (Fault fault : hand) {
      if (!context.nodes.running().isEmpty()) {
        strike(
            context,
            fault,
            pick(context, context.nodes.running()),
            pick(context, List.of(Service.values())));
        struck.add(fault);
        Thread.sleep(context.random.nextInt(context.sized(3000, 500)));
      }
    }
    for (int node : corrupted) {
      context.nodes.start(node);
    }
    context.hold(context.random.nextInt(1, 6));

    context.trial.mark("healed");
    context.trial.pace(1);
    context.services.heal();
    context.nodes.healAll();
    context.await(
        "every bad disk is noticed, and its node is a member again",
        clusterStatus ->
            clusterStatus.healthy()
                && context.nodes.changedIdentity(clusterStatus).containsAll(corrupted));
    ClusterStatus whole = context.awaitWhole();
    corrupted.forEach(node -> context.nodes.acceptIdentity(whole, node));
    context.hold(3);
  }

  private static void strike(ScenarioContext context, Fault fault, int node, Service service)
      throws Exception {
    Nodes nodes = context.nodes;
    Random random = context.random;
    if (fault != Fault.POWER_CUT) {
      context.trial.mark(fault + " (node " + node + ", " + service.destination() + ")");
    }
    switch (fault) {
      case KILL -> nodes.kill(node);
      case STOP -> nodes.stop(node);
      case PAUSE -> nodes.pause(node);
      case SPLIT -> {
        List<Integer> side = List.of(node, pick(context, nodes.all()));
        nodes.link((from, to) -> side.contains(from) == side.contains(to));
      }
      case LOSSY_LINKS -> nodes.link((_, _) -> random.nextInt(3) > 0);
      case SLOW_DISK -> nodes.inject(node, faults -> faults.syncMillis = Faults.SLOW_SYNC_MILLIS);
      case STALLED_DISK -> nodes.inject(node, faults -> faults.syncMillis = Faults.STALLED);
      case FULL_DISK -> {
        nodes.inject(node, RandomMix::runOutOfSpace);
        nodes.awaitExit(node);
      }
      case CLOCK_JUMP -> {
        long millis =
            Duration.ofDays(random.nextInt(1, 40)).toMillis() * (random.nextBoolean() ? 1 : -1);
        nodes.inject(node, faults -> faults.wallClockAheadMillis = millis);
      }
      case NO_ROUTE -> nodes.inject(node, faults -> faults.cutOffFrom.add(service.destination()));
      case LOST_FENCES -> {
        nodes.inject(nodes.all(), (_, faults) -> faults.losesFences = true);
        nodes.kill(node);
      }
      case OUTAGE, SERVICE_CRASH, HELD_REPLIES -> strikeService(context, fault, service);
      case SURGE -> context.trial.pace(3);
      case POWER_CUT -> PowerCut.strike(context);
      case BAD_DISK -> {}
    }
  }

  /** A node learns of a full disk from a write, and makes none while a sync is stalled. */
  private static void runOutOfSpace(Faults faults) {
    faults.freeBytes = 0;
    faults.syncMillis = Math.min(faults.syncMillis, Faults.SLOW_SYNC_MILLIS);
  }

  private static void strikeService(ScenarioContext context, Fault fault, Service service)
      throws Exception {
    context.services.heal();
    if (fault == Fault.HELD_REPLIES) {
      context.services.set(service, "holdReplies", true);
      return;
    }
    if (fault == Fault.SERVICE_CRASH) {
      context.services.crash(service);
    } else {
      context.services.set(
          service, "outage", pick(context, List.of(Conditions.Outage.values()).subList(1, 4)));
    }
  }

  private static <T> T pick(ScenarioContext context, List<T> choices) {
    return choices.get(context.random.nextInt(choices.size()));
  }
}
