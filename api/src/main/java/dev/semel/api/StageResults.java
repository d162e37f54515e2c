package dev.semel.api;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What has ended each state of a key's workflow: its input, a wait's value, or an answer. */
final class StageResults {
  /** The success whose undo is being made, which need not be the one that its stage keeps. */
  private record Undone(String state, Outcome success) {}

  private final String prefix;

  @SuppressWarnings("ThreadLocalUsage") // It is set only within one call.
  private final ThreadLocal<@Nullable Undone> undone = new ThreadLocal<>();

  StageResults(String prefix) {
    this.prefix = prefix;
  }

  void putValue(Transaction tx, String state, Object value) {
    tx.put(prefix + state, value);
  }

  <T> Optional<T> value(Records records, String state, Class<T> type) {
    return records.get(prefix + state, type);
  }

  /**
   * Notes a stage's first effect, since a message's reply is bound by other rules than a call's.
   */
  void expect(Transaction tx, String state, Effect first) {
    if (first.targetKey() != null) {
      tx.put(replyMark(state), true);
    }
  }

  /** Only the first item's is kept, since 32 answers could take 2 MiB. */
  void putAnswer(Transaction tx, String state, int place, Outcome success) {
    if (place == 0) {
      tx.put(prefix + state, success.body(byte[].class));
    }
  }

  <T> Optional<T> answer(Records records, String state, Class<T> type) {
    Undone own = undone.get();
    if (own != null && own.state.equals(state)) {
      return Optional.ofNullable(own.success.body(type));
    }
    return value(records, state, byte[].class)
        .map(json -> records.bind(json, kindOf(records, state), type));
  }

  /** Makes an undo, which sees this success as its stage's answer. */
  Effect undo(String state, Outcome success, Supplier<Effect> undo) {
    undone.set(new Undone(state, success));
    try {
      return undo.get();
    } finally {
      undone.remove();
    }
  }

  boolean has(Records records, String state) {
    return value(records, state, byte[].class).isPresent();
  }

  void forget(Transaction tx, String state) {
    tx.delete(prefix + state);
    tx.delete(replyMark(state));
  }

  private Records.Json kindOf(Records records, String state) {
    boolean isReply = records.get(replyMark(state), byte[].class).isPresent();
    return isReply ? Records.Json.REPLY : Records.Json.ANSWER;
  }

  private String replyMark(String state) {
    return prefix + "~reply/" + state;
  }
}
