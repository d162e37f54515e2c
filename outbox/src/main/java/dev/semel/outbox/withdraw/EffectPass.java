package dev.semel.outbox.withdraw;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.page.EffectScan;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.rows.Rows;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Changes those of a group's effects, in memory or stored, that a test picks. No index finds a
 * key's calls, so all the purges that wait share one such pass. It sees the effects that are open
 * at its start.
 */
public final class EffectPass {

  /** It is also asked on reader threads. */
  public interface Test {
    boolean picks(int destination, long sequence, EffectRow row);
  }

  /** Changes one effect, if it is still open, and then runs {@code then}. */
  public interface Action {
    void apply(int destination, long sequence, Runnable then);
  }

  /** Starts passes. */
  public record Factory(Rows rows, PrimaryPorts ports, DecisionLog log, CancellableEffects queues) {

    /** {@code onRead} hears when a read of the store has let the pass go on. */
    public EffectPass start(Test test, Action action, Runnable onRead) {
      return new EffectPass(this, test, action, onRead);
    }
  }

  record Target(int destination, long sequence) {}

  private final Factory group;
  private final Test test;
  private final Action action;
  private final Runnable onRead;
  private final ArrayDeque<Target> targets = new ArrayDeque<>();
  private byte @Nullable [] cursor = EffectScan.start();
  private int underWay;

  private EffectPass(Factory group, Test test, Action action, Runnable onRead) {
    this.group = group;
    this.test = test;
    this.action = action;
    this.onRead = onRead;
    group
        .queues
        .inMemory(it -> test.picks(it.destination(), it.sequence(), it.row()))
        .filter(it -> test.picks(it.destination(), it.sequence, it.row()))
        .forEach(it -> targets.add(new Target(it.destination(), it.sequence)));
  }

  /** Takes its next steps, and returns whether it has ended. Call it only between two decisions. */
  public boolean advance() {
    while (!targets.isEmpty() && underWay < CancellableEffects.AT_ONCE && group.log.hasRoom()) {
      Target target = targets.remove();
      underWay++;
      action.apply(target.destination, target.sequence, () -> underWay--);
    }
    if (!targets.isEmpty() || underWay > 0) {
      return false;
    } else if (cursor != null) {
      read(cursor);
      return false;
    }
    return true;
  }

  private void read(byte[] from) {
    underWay++;
    group.ports.background(
        () -> EffectScan.read(group.rows, from, this::pick),
        page -> {
          targets.addAll(page.found());
          cursor = page.next();
          underWay--;
          onRead.run();
        });
  }

  private @Nullable Target pick(int destination, long sequence, EffectRow row) {
    return test.picks(destination, sequence, row) ? new Target(destination, sequence) : null;
  }
}
