package dev.semel.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a key's {@linkplain ReservedNames#LISTS note of its lists} equal to its states. */
final class StateLists {
  private final Map<String, List<String>> listed = new LinkedHashMap<>();

  StateLists(Map<String, List<String>> statesByRecord) {
    statesByRecord.forEach((name, states) -> listed.put(name, List.copyOf(states)));
  }

  List<String> states() {
    return listed.values().stream().flatMap(List::stream).sorted().toList();
  }

  boolean watches(String recordName) {
    return listed.containsKey(recordName);
  }

  /**
   * Says whether the note has changed. An entry never expires, so its state's record is written
   * again: code that did not list it may have given it a lifetime.
   *
   * @param written a record that this run has written already
   */
  boolean update(Transaction tx, @Nullable String written) {
    String before = tx.get(ReservedNames.LISTS, String.class).orElse("");
    String after = "";
    for (Map.Entry<String, List<String>> flow : listed.entrySet()) {
      String state = tx.get(flow.getKey(), String.class).orElse("");
      if (flow.getValue().contains(state)) {
        after += entryFor(tx, state + "/", before);
        if (!flow.getKey().equals(written)) {
          tx.put(flow.getKey(), state);
        }
      }
    }
    if (after.equals(before)) {
      return false;
    } else if (after.isEmpty()) {
      tx.delete(ReservedNames.LISTS);
    } else {
      tx.put(ReservedNames.LISTS, after);
    }
    return true;
  }

  private static String entryFor(Transaction tx, String prefix, String note) {
    for (String entry : ReservedNames.entriesIn(note)) {
      if (entry.startsWith(prefix)) {
        return entry;
      }
    }
    return prefix + ReservedNames.stamp(tx.roughNow().toEpochMilli()) + "/";
  }
}
