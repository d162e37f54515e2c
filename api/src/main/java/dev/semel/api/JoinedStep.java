package dev.semel.api;

import java.util.Map;

/**
 * The outcome of a saga's step in a join, whose effect's context also holds the step's name and the
 * origin of its undo. Which run stores that undo depends on timing, so its origin is drawn when the
 * step starts.
 */
record JoinedStep(Outcome answer, String stepName, String origin, String context)
    implements Outcome {
  static String context(String stepName, String origin, String context) {
    return origin + " " + stepName.length() + " " + stepName + context;
  }

  static JoinedStep of(Outcome outcome) {
    String[] parts = outcome.context().split(" ", 3);
    int length = Integer.parseInt(parts[1]);
    return new JoinedStep(
        outcome, parts[2].substring(0, length), parts[0], parts[2].substring(length));
  }

  @Override
  public boolean succeeded() {
    return answer.succeeded();
  }

  @Override
  public boolean withdrawn() {
    return answer.withdrawn();
  }

  @Override
  public int status() {
    return answer.status();
  }

  @Override
  public <T> T body(Class<T> type) {
    return answer.body(type);
  }

  @Override
  public Map<String, String> headers() {
    return answer.headers();
  }

  @Override
  public boolean truncated() {
    return answer.truncated();
  }

  @Override
  public int index() {
    return answer.index();
  }
}
