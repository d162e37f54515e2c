package dev.semel.simulator.fault;

import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.FrameInspector;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.vsr.message.Message;
import java.util.List;

/**
 * Cuts off one new primary after another, each within its first few messages, and lets the one
 * before back in. That leaves logs with rival tails, which random partitions almost never do.
 */
final class IsolateEachPrimary implements Cluster.Tap {
  private final FaultContext context;
  private final int group;
  private Runnable release = () -> {};
  private long view;
  private int preparesToGo;

  private IsolateEachPrimary(FaultContext context) {
    this.context = context;
    this.group = context.prng.nextInt(context.cluster.shape().groups());
  }

  static void begin(FaultContext context, Machine first) {
    IsolateEachPrimary fault = new IsolateEachPrimary(context);
    fault.cutOff(first);
    Runnable untap = context.cluster.tap(fault);
    context.after(
        context.prng.millis(1_500, 4_000),
        () -> {
          untap.run();
          fault.release.run();
        });
  }

  @Override
  public void onPart(Machine from, Machine to, FrameInspector.Part part) {
    if (part.group() != group || !(part.message() instanceof Message.Prepare prepare)) {
      return;
    }
    if (prepare.view() > view) {
      view = prepare.view();
      preparesToGo = (int) context.prng.scaled(1, 40);
    }
    if (prepare.view() == view && --preparesToGo == 0) {
      cutOff(from);
    }
  }

  private void cutOff(Machine primary) {
    List<Machine> side = context.around(primary, context.prng.oneOf(1, 1, 2));
    release.run();
    release = context.cluster.network().add(Hazard.cut(context.between(side)));
  }
}
