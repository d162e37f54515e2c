package dev.semel.lab.chaos;

import dev.semel.lab.faults.Faults;
import dev.semel.lab.services.Conditions;
import dev.semel.lab.services.Service;
import dev.semel.node.admin.Survey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Rounds of one to three faults at once, chosen by the seed. A round ends with every group whole,
 * and spoils at most two disks, so no group has more than two members that await a swap.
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
  public void play(Drill drill) throws Exception {
    List<Fault> deck = new ArrayList<>();
    for (int round = drill.sized(16, 3); round > 0; round--) {
      List<Fault> hand = new ArrayList<>();
      for (int count = drill.random.nextInt(1, 4); count > 0; count--) {
        if (deck.isEmpty()) {
          deck.addAll(List.of(Fault.values()));
          deck.addAll(Collections.nCopies(MAX_BAD_DISKS - 1, Fault.BAD_DISK));
          Collections.shuffle(deck, drill.random);
        }
        hand.add(deck.removeLast());
      }
      playRound(drill, hand);
    }
    drill.claims.atLeast("faults struck", struck.size(), 3, "kinds: " + struck);
  }

  /**
   * A disk is spoiled first, since that needs a working cluster; its node returns while the others
   * last.
   */
  private void playRound(Drill drill, List<Fault> hand) throws Exception {
    List<Integer> spoiled = new ArrayList<>();
    while (hand.remove(Fault.BAD_DISK) && spoiled.size() < MAX_BAD_DISKS) {
      spoiled.add(pick(drill, drill.nodes.running()));
      pick(drill, List.of(Spoilage.values())).befall(drill, spoiled.getLast());
      struck.add(Fault.BAD_DISK);
    }
    for (Fault fault : hand) {
      if (!drill.nodes.running().isEmpty()) {
        strike(
            drill,
            fault,
            pick(drill, drill.nodes.running()),
            pick(drill, List.of(Service.values())));
        struck.add(fault);
        Thread.sleep(drill.random.nextInt(drill.sized(3000, 500)));
      }
    }
    for (int node : spoiled) {
      drill.nodes.start(node);
    }
    drill.hold(drill.random.nextInt(1, 6));

    drill.stage.mark("healed");
    drill.stage.pace(1);
    drill.outside.heal();
    drill.nodes.healAll();
    drill.await(
        "every spoiled disk is noticed, and its node swapped in",
        survey -> survey.healthy() && drill.nodes.changedIdentity(survey).containsAll(spoiled));
    Survey whole = drill.awaitWhole();
    spoiled.forEach(node -> drill.nodes.acceptIdentity(whole, node));
    drill.hold(3);
  }

  private static void strike(Drill drill, Fault fault, int node, Service service) throws Exception {
    Nodes nodes = drill.nodes;
    Random random = drill.random;
    if (fault != Fault.POWER_CUT) {
      drill.stage.mark(fault + " (node " + node + ", " + service.destination() + ")");
    }
    switch (fault) {
      case KILL -> nodes.kill(node);
      case STOP -> nodes.stop(node);
      case PAUSE -> nodes.pause(node);
      case SPLIT -> {
        List<Integer> side = List.of(node, pick(drill, nodes.all()));
        nodes.link((from, to) -> side.contains(from) == side.contains(to));
      }
      case LOSSY_LINKS -> nodes.link((_, _) -> random.nextInt(3) > 0);
      case SLOW_DISK -> nodes.afflict(node, faults -> faults.syncMillis = Faults.SLOW_SYNC_MILLIS);
      case STALLED_DISK -> nodes.afflict(node, faults -> faults.syncMillis = Faults.STALLED);
      case FULL_DISK -> {
        nodes.afflict(node, faults -> faults.freeBytes = 0);
        nodes.awaitExit(node);
      }
      case CLOCK_JUMP -> {
        long millis =
            Duration.ofDays(random.nextInt(1, 40)).toMillis() * (random.nextBoolean() ? 1 : -1);
        nodes.afflict(node, faults -> faults.wallClockAheadMillis = millis);
      }
      case NO_ROUTE -> nodes.afflict(node, faults -> faults.cutOffFrom.add(service.destination()));
      case LOST_FENCES -> {
        nodes.afflict(nodes.all(), (_, faults) -> faults.losesFences = true);
        nodes.kill(node);
      }
      case OUTAGE, SERVICE_CRASH, HELD_REPLIES -> strikeService(drill, fault, service);
      case SURGE -> drill.stage.pace(3);
      case POWER_CUT -> PowerCut.strike(drill);
      case BAD_DISK -> {}
    }
  }

  private static void strikeService(Drill drill, Fault fault, Service service) throws Exception {
    drill.outside.heal();
    if (fault == Fault.HELD_REPLIES) {
      drill.outside.set(service, "holdReplies", true);
      return;
    }
    if (fault == Fault.SERVICE_CRASH) {
      drill.outside.crash(service);
    } else {
      drill.outside.set(
          service, "outage", pick(drill, List.of(Conditions.Outage.values()).subList(1, 4)));
    }
  }

  private static <T> T pick(Drill drill, List<T> choices) {
    return choices.get(drill.random.nextInt(choices.size()));
  }
}
