package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Machine;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** Sends commands to every group in turn at a steady rate, and follows redirects. */
final class ScriptedLoad {
  private static final byte[] BODY = "1".getBytes(UTF_8);

  /** What became of the commands that ended in one run. */
  static final class Tally {
    int done;
    int refused;
    long longestWaitNanos;
  }

  private final ScriptedCluster semel;
  private final int[] primaries;
  private Tally tally = new Tally();
  private IntUnaryOperator groupOf;
  private int perSecond;
  private int sent;

  ScriptedLoad(ScriptedCluster semel, int perSecond) {
    this.semel = semel;
    this.perSecond = perSecond;
    primaries = new int[semel.cluster.assignment().groups().size()];
    groupOf = command -> command % primaries.length;
    Arrays.setAll(primaries, group -> semel.primary(group).node());
    sendNext();
  }

  void setRate(int newPerSecond) {
    perSecond = newPerSecond;
  }

  void sendOnlyTo(int group) {
    groupOf = _ -> group;
  }

  Tally run(long nanos) {
    tally = new Tally();
    semel.run(nanos);
    return tally;
  }

  private void sendNext() {
    GroupRequest command =
        new GroupRequest.Command("ballast", "key", "count", "load " + sent, BODY, 0);
    send(groupOf.applyAsInt(sent++), command, semel.world.now());
    semel.world.after(SECOND / perSecond, this::sendNext);
  }

  private void send(int group, GroupRequest command, long beganNanos) {
    Machine machine = semel.cluster.machine(primaries[group]);
    Consumer<GroupReply> then = reply -> onReply(group, command, beganNanos, reply);
    if (!machine.withHandler(host -> host.submit(group, command, then))) {
      int next = machine.node() % semel.cluster.machines().size() + 1;
      then.accept(new GroupReply.NotPrimary(next));
    }
  }

  private void onReply(int group, GroupRequest command, long beganNanos, GroupReply reply) {
    if (reply instanceof GroupReply.NotPrimary(int node)) {
      primaries[group] = node == GroupReply.NotPrimary.UNKNOWN ? primaries[group] : node;
      semel.world.after(MILLI, () -> send(group, command, beganNanos));
    } else if (reply instanceof GroupReply.Done) {
      tally.done++;
      tally.longestWaitNanos = Math.max(tally.longestWaitNanos, semel.world.now() - beganNanos);
    } else {
      tally.refused++;
    }
  }
}
