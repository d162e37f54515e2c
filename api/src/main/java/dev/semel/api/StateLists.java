package dev.semel.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists keys by state. A key tells one of a few list keys what it enters and leaves, and that keeps
 * a record named {@code STATE/SINCE/KEY} for each entry.
 *
 * <p>Messages run exactly once but in any order, so a list key counts. A leaving that overtakes its
 * entering waits as a debt under another name, where no listing sees it.
 */
final class StateLists {
  /** A key's own note of its entries, as {@code STATE/SINCE} by the name of each state's record. */
  private static final String OWN = "~lists";

  private static final String CHANGE = ReservedNames.LIST_COMMAND;
  private static final String RELIST = "~relist";
  private static final String DEBT = "~/";

  record Entries(Map<String, String> entries) {}

  record Change(String key, List<String> enters, List<String> leaves) {}

  private final String app;
  private final Map<String, List<String>> listed = new HashMap<>();

  StateLists(String app, Map<String, List<String>> statesByRecord) {
    this.app = app;
    statesByRecord.forEach((name, states) -> listed.put(name, List.copyOf(states)));
  }

  void declareOn(Registry registry) {
    registry.internal(
        CHANGE,
        Change.class,
        (tx, change) -> {
          change.enters.forEach(entry -> count(tx, entry + "/" + change.key, 1));
          change.leaves.forEach(entry -> count(tx, entry + "/" + change.key, -1));
          return true;
        });
    registry.command(RELIST, byte[].class, (tx, ignored) -> update(tx, entriesOf(tx), false));
  }

  boolean watches(String recordName) {
    return listed.containsKey(recordName);
  }

  static Map<String, String> entriesOf(Records key) {
    return key.get(OWN, Entries.class).map(Entries::entries).orElse(Map.of());
  }

  /**
   * Brings the lists up to date with a key's states, and says whether that took a change.
   *
   * @param before its entries when the run began
   * @param isPurged whether the run has erased the note of those
   */
  boolean update(Transaction tx, Map<String, String> before, boolean isPurged) {
    Map<String, String> noted = isPurged ? Map.of() : before;
    Map<String, String> after = new HashMap<>();
    listed.forEach(
        (name, states) -> {
          String state = tx.get(name, String.class).orElse("");
          String entry = noted.getOrDefault(name, "");
          if (states.contains(state)) {
            after.put(name, entry.startsWith(state + "/") ? entry : entryFromNow(tx, state));
          }
        });
    if (after.isEmpty() && !noted.isEmpty()) {
      tx.delete(OWN);
    } else if (!after.equals(noted)) {
      tx.put(OWN, new Entries(after));
    }
    if (after.equals(before)) {
      return false;
    }
    int part = Math.floorMod(tx.key().hashCode(), ReservedNames.LIST_KEYS);
    Change change = new Change(tx.key(), onlyIn(after, before), onlyIn(before, after));
    tx.emit(Effect.send(app, ReservedNames.LIST_KEY + part, CHANGE, change));
    return true;
  }

  private static String entryFromNow(Transaction tx, String state) {
    return state + "/" + ReservedNames.stamp(tx.roughNow().toEpochMilli());
  }

  private static List<String> onlyIn(Map<String, String> some, Map<String, String> others) {
    return some.values().stream().filter(it -> !others.containsValue(it)).toList();
  }

  /** Takes one from the opposite side if that has any, and otherwise adds one to its own. */
  private static void count(Transaction tx, String entry, int sign) {
    String own = sign > 0 ? entry : DEBT + entry;
    String opposite = sign > 0 ? DEBT + entry : entry;
    int owed = tx.get(opposite, Integer.class).orElse(0);
    if (owed > 1) {
      tx.put(opposite, owed - 1);
    } else if (owed == 1) {
      tx.delete(opposite);
    } else {
      tx.put(own, tx.get(own, Integer.class).orElse(0) + 1);
    }
  }
}
