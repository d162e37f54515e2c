package dev.semel.engine.json;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The objects that a run has put under other names than it read them from, and whose unknown fields
 * have not been fetched. Most are copies, which never need them.
 *
 * @param <S> a record that lends objects
 */
final class Loans<S> {
  private final Map<String, Map<S, List<WrittenObject>>> byBorrower = new HashMap<>();
  private final Map<S, Set<String>> borrowers = new HashMap<>();

  void add(String borrower, S lender, List<WrittenObject> objects) {
    byBorrower.computeIfAbsent(borrower, _ -> new LinkedHashMap<>()).put(lender, objects);
    borrowers.computeIfAbsent(lender, _ -> new LinkedHashSet<>()).add(borrower);
  }

  List<S> lendersTo(String borrower) {
    return List.copyOf(byBorrower.getOrDefault(borrower, Map.of()).keySet());
  }

  List<String> borrowersFrom(S lender) {
    return List.copyOf(borrowers.getOrDefault(lender, Set.of()));
  }

  /** Ends a loan that is open, and returns its objects. */
  List<WrittenObject> remove(String borrower, S lender) {
    requireNonNull(borrowers.get(lender)).remove(borrower);
    return requireNonNull(requireNonNull(byBorrower.get(borrower)).remove(lender));
  }
}
