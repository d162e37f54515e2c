package dev.semel.simulator.world;

import dev.semel.base.Invariant;
import java.util.Arrays;

/** A broken promise or invariant. It is an error so that no handler's catch block swallows it. */
public final class Violation extends Error {
  private static final long serialVersionUID = 1;

  private final String rule;

  public Violation(String rule, String evidence) {
    super(rule + ": " + evidence);
    this.rule = rule;
  }

  /** The violation that an unexpected throw amounts to. */
  public static Violation of(Throwable thrown) {
    if (thrown instanceof Violation violation) {
      return violation;
    }
    StackTraceElement[] stack = thrown.getStackTrace();
    String rule = thrown instanceof Invariant.Broken ? thrown.getMessage() : null;
    Violation violation =
        new Violation(
            rule == null ? "no node halts (" + thrown.getClass().getSimpleName() + ")" : rule,
            thrown + " at " + Arrays.asList(stack).subList(0, Math.min(4, stack.length)));
    violation.initCause(thrown);
    return violation;
  }

  /** What should have held, without the particulars of this run. */
  public String rule() {
    return rule;
  }
}
