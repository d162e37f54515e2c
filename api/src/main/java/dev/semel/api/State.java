package dev.semel.api;

import java.util.List;

/**
 * The step that a key's flow has reached, kept as text in one permanent record.
 *
 * @param name the record's name, and the flow's in a refusal, as in "the order is paid"
 * @param initial the state of a key that lacks the record
 */
public record State(String name, String initial) {
  /** A transaction that notes changes of state. */
  interface Watcher {
    void onEntered(String flow, String state);
  }

  /** The key's present state. */
  public String of(Records records) {
    return records.get(name, String.class).orElse(initial);
  }

  /**
   * Returns the present state if it is one of these.
   *
   * @throws Refusal a conflict that names the state, if it is another
   */
  public String expect(Records records, String... allowed) {
    String state = of(records);
    Refusal.conflictIf(!List.of(allowed).contains(state), "the " + name + " is " + state);
    return state;
  }

  /** Stores a state and returns it, so that a command can reply with it. */
  public String enter(Transaction tx, String state) {
    tx.put(name, state);
    if (tx instanceof Watcher watcher) {
      watcher.onEntered(name, state);
    }
    return state;
  }
}
