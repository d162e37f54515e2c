package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.store.BadArchive;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads how take-overs have led from one history of an archive to the next. */
public final class HistoryLines {
  private HistoryLines() {}

  /** One history of a line. The first has no plan. */
  record Step(String history, @Nullable RestorePlan plan) {}

  /** The parent of each history that a take-over has begun. */
  public static Map<String, String> parents(Archive archive) throws IOException {
    Map<String, String> parents = new TreeMap<>();
    Deque<String> unasked = new ArrayDeque<>(possibleParents(archive));
    while (!unasked.isEmpty()) {
      String parent = unasked.remove();
      RestorePlan plan = RestorePlan.find(archive.vault(), RestorePlan.successorOf(parent));
      if (plan != null && parents.put(plan.map().cluster(), parent) == null) {
        unasked.add(plan.map().cluster());
      }
    }
    return parents;
  }

  /** A listing may lack the newest plans. */
  private static Set<String> possibleParents(Archive archive) throws IOException {
    Set<String> names = new TreeSet<>(archive.vault().list(RestorePlan.FOLDER));
    names.addAll(archive.histories());
    return names;
  }

  /** Whether a take-over has built any group of this history. */
  public static boolean wasRestored(Archive archive, String history) throws IOException {
    String starts = RestorePlan.startsOf(history);
    return archive.vault().has(starts + "/0") || !archive.vault().list(starts).isEmpty();
  }

  /** Reads all that restores have stored for later ones, and names each object at fault. */
  public static void verify(Archive archive, Consumer<String> faults) throws IOException {
    List<String> names = new ArrayList<>();
    for (String history : possibleParents(archive)) {
      names.add(RestorePlan.successorOf(history));
      String starts = RestorePlan.startsOf(history);
      archive.vault().list(starts).forEach(group -> names.add(starts + "/" + group));
    }
    archive
        .vault()
        .forEachGroup(names.size(), index -> faultOf(archive, names.get(index)))
        .forEach(fault -> fault.ifPresent(faults));
    try {
      checkPlans(archive);
    } catch (BadArchive fault) {
      faults.accept(String.valueOf(fault.getMessage()));
    }
  }

  private static Optional<String> faultOf(Archive archive, String name) throws IOException {
    try {
      var _ = archive.vault().find(name);
      return Optional.empty();
    } catch (BadArchive fault) {
      return Optional.ofNullable(fault.getMessage());
    }
  }

  /** Without its plan, a history would pass for another cluster, and its calls be made again. */
  private static void checkPlans(Archive archive) throws IOException {
    Map<String, String> parents = parents(archive);
    for (String history : archive.histories()) {
      if (!parents.containsKey(history) && wasRestored(archive, history)) {
        throw BadArchive.object(
            RestorePlan.successorOf("*"), "that began history " + history + " is missing");
      }
    }
  }

  /**
   * Refuses a take-over from a history that is named, if another has run since. A name says which
   * cluster is meant, and only a time asks for commands to be dropped.
   */
  static void checkNoneIsPassedOver(Archive archive, RestorePlan plan) throws IOException {
    String named = plan.request().history();
    Long atMillis = plan.request().atMillis();
    List<String> line = plan.map().ancestors();
    for (int at = line.size() - 1; named != null && at > line.indexOf(named); at--) {
      RestorePlan began =
          StatusJson.read(
              archive.vault().get(RestorePlan.successorOf(line.get(at - 1))), RestorePlan.class);
      if ((atMillis == null || began.wallMillis() <= atMillis)
          && !archive.history(line.get(at)).streams().isEmpty()) {
        throw new IllegalArgumentException(
            "this cluster has run as history %2$s since %3$s, and a take-over from %1$s would drop its commands. To keep them, give --history %2$s. Only --at goes back to an earlier time"
                .formatted(named, line.get(at), Instant.ofEpochMilli(began.wallMillis())));
      }
    }
  }

  /** A history and its successors. Plans outlast histories, so any of those may have expired. */
  static List<Step> lineFrom(Archive archive, String first) throws IOException {
    List<Step> line = new ArrayList<>(List.of(new Step(first, null)));
    for (RestorePlan plan;
        (plan = RestorePlan.find(archive.vault(), RestorePlan.successorOf(line.getLast().history)))
            != null; ) {
      line.add(new Step(plan.map().cluster(), plan));
    }
    return line;
  }

  /** Whether a history is this one, or take-overs have led from it to this one. */
  static boolean leadsTo(Archive archive, String first, String later) throws IOException {
    return lineFrom(archive, first).stream().anyMatch(it -> it.history.equals(later));
  }

  /** The unexpired histories of the cluster that is asked for, oldest first. */
  static List<Step> lineOf(Archive archive, String url, @Nullable String wanted)
      throws IOException {
    List<String> histories = archive.id() == 0 ? List.of() : archive.histories();
    List<List<Step>> lines = new ArrayList<>();
    List<String> successors = new ArrayList<>();
    for (String first : histories) {
      List<Step> line = lineFrom(archive, first);
      line.stream().skip(1).map(Step::history).forEach(successors::add);
      lines.add(line);
    }
    lines.removeIf(
        line ->
            successors.contains(line.getFirst().history)
                || (wanted != null && line.stream().noneMatch(it -> it.history.equals(wanted))));
    if (histories.isEmpty()) {
      throw new BadArchive("there is no archive at " + url + "; check [backup] url");
    } else if (lines.size() != 1) {
      throw new IllegalArgumentException(
          (lines.isEmpty()
                  ? "the archive has no history " + wanted
                  : "the archive holds several clusters")
              + "; name one of "
              + histories
              + " with --history");
    }
    if (archive.history(lines.getFirst().getLast().history).isSealed()) {
      checkPlans(archive);
    }
    return lines.getFirst();
  }
}
