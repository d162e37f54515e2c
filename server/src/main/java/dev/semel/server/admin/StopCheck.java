package dev.semel.server.admin;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Judges whether a group that serves would go on doing so without some of its members.
 *
 * @param leaders the nodes that could take it over
 */
record StopCheck(Map<Integer, NodeStatus> answers, Set<Integer> leaders) {
  Optional<String> whyNot(
      int group, List<Integer> members, List<Integer> sound, Collection<Integer> stopping) {
    Set<Integer> missing = new TreeSet<>(stopping);
    members.stream()
        .filter(it -> !sound.contains(it) || !answerOf(it).takesCommands())
        .forEach(missing::add);
    if (2 * missing.size() >= members.size()) {
      return Optional.of(
          "group %d would have no majority without nodes %s, which stop, are down, lag, or have a slow or full disk"
              .formatted(group, missing));
    }
    List<Integer> staying = members.stream().filter(it -> !missing.contains(it)).sorted().toList();
    List<Integer> heirs = staying.stream().filter(leaders::contains).toList();
    if (heirs.isEmpty()) {
      return Optional.of("no other member of group %d is ready to lead it".formatted(group));
    }
    return heirs.stream().anyMatch(heir -> 2 * reachedBy(heir, staying) > members.size())
        ? Optional.empty()
        : Optional.of(
            "links between nodes %s are broken, so none that could lead group %d would reach a majority"
                .formatted(staying, group));
  }

  /** A primary needs a link in both directions to each backup. Backups need none to each other. */
  private long reachedBy(int node, List<Integer> others) {
    return others.stream()
        .filter(it -> answerOf(node).hears(it) && answerOf(it).hears(node))
        .count();
  }

  private NodeStatus answerOf(int node) {
    return requireNonNull(answers.get(node));
  }
}
