package dev.semel.simulator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.History;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.restore.Order.State;
import dev.semel.simulator.service.ProviderLedger;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The clients and the operator of one history. They act on no answer once it has a successor. */
final class Users {
  private final World world;
  private final History history;
  private final Cluster cluster;
  private final ProviderLedger ledger;
  private final List<Order> orders;

  /** Whether every restore so far was to the end of an archive that lacked no call. */
  private final boolean isExact;

  private final Consumer<EffectId> onRepeat;
  private final IntConsumer onForked;
  private boolean superseded;

  /** The groups that have answered a command or a query since this was cleared. */
  final BitSet answered = new BitSet();

  Users(
      World world,
      History history,
      Cluster cluster,
      ProviderLedger ledger,
      List<Order> orders,
      boolean retries,
      boolean isExact,
      Consumer<EffectId> onRepeat,
      IntConsumer onForked) {
    this.world = world;
    this.history = history;
    this.cluster = cluster;
    this.ledger = ledger;
    this.orders = orders;
    this.isExact = isExact;
    this.onRepeat = onRepeat;
    this.onForked = onForked;

    orders.forEach(
        order -> order.state = order.mayBeLost && !retries ? State.READING : State.SENDING);
  }

  void supersede() {
    superseded = true;
  }

  /** Sends each unfinished order's next request. */
  void pollOrders() {
    for (Order order : orders) {
      String key = Integer.toString(order.number);
      int group = order.groupAmong(cluster.shape().groups());
      if (order.state == State.SENDING) {
        byte[] body = key.getBytes(UTF_8);
        ask(
            group,
            new GroupRequest.Command(OrderApp.NAME, key, OrderApp.PLACE, key, body, 0),
            reply -> onPlaced(order, reply));
      } else if (order.state == State.READING && order.isNamed && !order.wasCancelled) {
        order.wasCancelled = true;
        ask(
            group,
            new GroupRequest.Command(
                OrderApp.NAME, key, OrderApp.CANCEL, "cancel", key.getBytes(UTF_8), 0),
            _ -> {});
      } else if (order.state == State.READING) {
        ask(
            group,
            new GroupRequest.Query(OrderApp.NAME, key, OrderApp.OUTCOMES, Map.of()),
            reply -> onRead(order, reply));
      }
    }
  }

  /** Resumes the timers, and settles unknown effects from the services' records. */
  void operate() {
    for (int each = 0; each < cluster.shape().groups(); each++) {
      ask(each, new GroupRequest.SetTimersPaused(false), _ -> {});
      ask(
          each,
          new GroupRequest.ListEffects(null, true, null, 1000),
          reply -> {
            if (reply instanceof GroupReply.Effects listed) {
              listed.effects().stream()
                  .filter(it -> it.state() == EffectReport.State.UNKNOWN)
                  .forEach(this::settle);
            }
          });
    }
  }

  private void onPlaced(Order order, GroupReply reply) {
    if (reply instanceof GroupReply.Done done && order.state == State.SENDING) {
      order.state = done.status() == 200 ? State.READING : State.DROPPED;
      if (order.state == State.DROPPED) {
        world.reached(Rare.DROPPED_COMMAND_REFUSED);
        require(
            order.earliestCutMillis < Long.MAX_VALUE,
            "order " + order.number + " got " + done.status());
      }
    }
  }

  private void onRead(Order order, GroupReply reply) {
    if (reply instanceof GroupReply.Done done && order.state == State.READING) {
      order.outcomes = new String(done.body(), UTF_8).replace("\"", "");
      if (done.status() != 200 && order.mayBeLost) {
        order.state = State.LOST;
      } else if (done.status() == 200 && order.outcomes.length() == order.calls.size()) {
        order.state = State.SETTLED;
      }
    }
  }

  private void settle(EffectReport effect) {
    int intent = EmittedEffect.numberIn(effect.path());
    boolean isProvable = isExact || orders.stream().anyMatch(it -> it.mustBeProved(intent));
    require(!isProvable || !Provider.named(effect.destination()).isFenced(), effect.toString());
    ProviderLedger.Finding found = ledger.lookUp(intent);
    boolean done = found == ProviderLedger.Finding.DONE;
    if (found != ProviderLedger.Finding.UNDER_WAY) {
      ServiceAnswer answer = new ServiceAnswer(done, done ? 200 : 402, new byte[0]);
      boolean repeats =
          found == ProviderLedger.Finding.NOTHING
              && !effect.detail().contains("the receiver has closed it");
      if (repeats) {
        onRepeat.accept(effect.id());
      }
      ask(
          effect.id().group(),
          repeats
              ? new GroupRequest.RepeatEffect(effect.id(), effect.repeats())
              : new GroupRequest.ResolveEffect(
                  effect.id(), answer, effect.state(), effect.repeats()),
          _ -> {});
    }
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      history.fail(new Violation("a restore holds or drops only what it must", otherwise));
    }
  }

  /** Asks every node that takes itself for the group's primary. */
  void ask(int group, GroupRequest request, Consumer<GroupReply> then) {
    cluster.askPrimaries(
        group,
        request,
        reply -> {
          if (!superseded) {
            if (reply.equals(ArchiveGate.FORKED)) {
              onForked.accept(group);
            } else if (reply instanceof GroupReply.Done) {
              answered.set(group);
            }
            then.accept(reply);
          }
        });
  }
}
