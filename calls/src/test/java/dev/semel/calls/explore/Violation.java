package dev.semel.calls.explore;

/** A promise that a run has broken. */
final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  static final String ACTS_ONCE = "a service decides a call at most once";
  static final String TRUE_OUTCOME = "an outcome is true";
  static final String TRUE_WITHDRAWAL = "a withdrawn call has never acted, and was cancelled";
  static final String NO_CALL_AFTER_END = "no call starts after its terms end, unless one may have";
  static final String TRUE_REPORT = "a call that is shown as not having acted has not";
  static final String NO_OPERATOR = "no more is asked of an operator than the faults call for";
  static final String ENDS = "every state ends once the faults do";

  Violation(String promise) {
    super(promise);
  }

  static void unless(boolean holds, String promise) {
    if (!holds) {
      throw new Violation(promise);
    }
  }
}
