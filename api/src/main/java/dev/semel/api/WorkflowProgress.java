package dev.semel.api;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a key's workflow has come, whatever stages the present code declares. The library of
 * feature level 12 neither reads nor writes this record, and may have moved the key on since.
 *
 * @param input the digest of the input, which tells this run of the workflow from a later one
 * @param stage the one that began last
 * @param items those of that stage, which a {@code step} has none of; or null if the library of
 *     level 12 began it
 * @param failedIn the state to which that stage's refusal has led, or null
 * @param isFinal whether something has happened that cannot be undone
 * @param planned the stages that were declared when that one began
 * @param passed those that have ended, or that were added behind the key. None begins again.
 */
record WorkflowProgress(
    String input,
    String stage,
    @Nullable List<StoredItem> items,
    @Nullable String failedIn,
    boolean isFinal,
    List<String> planned,
    List<String> passed) {

  /** That of a key which is about to begin its first stage. */
  static WorkflowProgress before(String input, List<String> declared) {
    return new WorkflowProgress(input, "", null, null, false, declared, List.of());
  }

  WorkflowProgress in(String next, @Nullable List<StoredItem> itsItems, boolean isFinalStage) {
    return new WorkflowProgress(
        input, next, itsItems, null, isFinal || isFinalStage, planned, passed);
  }

  WorkflowProgress failedIn(String state) {
    return new WorkflowProgress(input, stage, items, state, isFinal, planned, passed);
  }

  /** The stages that it has yet to pass, and that the code lacks. */
  Stream<String> missingAhead(List<String> declared) {
    return planned.stream().filter(it -> !passed.contains(it) && !declared.contains(it));
  }

  /** Follows the library of level 12, which goes through the stages as they are declared. */
  WorkflowProgress caughtUpTo(String present, boolean isFinalStage, List<String> declared) {
    if (passed.contains(present)) {
      return before(input, declared).caughtUpTo(present, isFinalStage, declared); // A later run.
    }
    Set<String> behind = new LinkedHashSet<>(passed);
    if (!stage.isEmpty()) {
      behind.add(stage);
    }
    int end = declared.indexOf(present);
    behind.addAll(declared.subList(Math.min(declared.indexOf(stage) + 1, end), end));
    return new WorkflowProgress(
        input, present, null, null, isFinal || isFinalStage, planned, List.copyOf(behind));
  }

  /**
   * Ends its stage. A stage that was not planned is passed over if a passed one follows it.
   *
   * @param hasValue whether a wait's value has come early
   * @throws IllegalStateException if a new stage may be a missing one under another name, and would
   *     then run twice or never
   */
  WorkflowProgress pass(List<String> declared, Predicate<String> hasValue) {
    Set<String> behind = new LinkedHashSet<>(passed);
    behind.add(stage);
    int last = behind.stream().mapToInt(declared::indexOf).max().orElseThrow();
    List<String> added =
        declared.stream().filter(it -> !planned.contains(it) && !behind.contains(it)).toList();
    for (String other : added) {
      boolean isBehind = declared.indexOf(other) < last;
      for (String old : planned) {
        if (!declared.contains(old)
            && (behind.contains(old) ? !isBehind : isBehind || hasValue.test(old))) {
          throw new IllegalStateException(
              "the new stage %s may be this key's stage %s under another name; declare %s again"
                  .formatted(other, old, old));
        }
      }
      if (isBehind) {
        behind.add(other);
      }
    }
    return new WorkflowProgress(input, stage, null, null, isFinal, declared, List.copyOf(behind));
  }
}
