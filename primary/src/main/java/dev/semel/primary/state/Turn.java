package dev.semel.primary.state;

import dev.semel.base.Invariant;
import java.util.ArrayDeque;

/**
 * The part of a loop's turn in which one primary runs handlers. A handler may never return. Its
 * thread is then abandoned, and the loop takes the turn again in a new one. So code that must do
 * something after a handler's run keeps that step here, and not on its stack. Such a step runs no
 * handler.
 */
public final class Turn {
  /** The innermost comes first. */
  private final ArrayDeque<Runnable> owedSteps = new ArrayDeque<>();

  private boolean underWay;

  /** Does the work, unless the last turn was cut short. Then it only finishes that one. */
  public void take(Runnable work) {
    if (underWay) {
      finish();
      return;
    }
    underWay = true;
    try {
      work.run();
    } catch (RuntimeException | Error failure) {
      owedSteps.clear();
      underWay = false;
      throw failure;
    }
    underWay = false;
  }

  /** Does what the abandoned thread left undone, if there is anything. */
  public void finish() {
    underWay = false;
    while (!owedSteps.isEmpty()) {
      owedSteps.pop().run();
    }
  }

  /** Whether a handler may be run now. */
  public boolean isUnderWay() {
    return underWay;
  }

  /** Does work that runs handlers, and then the last step, even if one of them sticks. */
  public void run(Runnable work, Runnable lastStep) {
    owe(lastStep);
    work.run();
    owedSteps.pop().run();
  }

  /** Call it before a handler runs. If that sticks, the new thread runs {@code ifStuck}. */
  public void enterHandler(Runnable ifStuck) {
    owe(ifStuck);
  }

  /** Call it when that handler has ended, and was not left behind. */
  public void leaveHandler() {
    owedSteps.pop();
  }

  private void owe(Runnable step) {
    Invariant.check(underWay, "handlers run only where the loop can go on without their thread");
    owedSteps.push(step);
  }
}
