package dev.semel.lab.chaos;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a scenario has to show, and whether it did. Each claim is printed as it is made. */
final class Claims {
  private final boolean brief;
  private final PrintWriter out;
  private final Map<String, Object> notes = new LinkedHashMap<>();
  private final List<String> failedClaims = new ArrayList<>();
  private String scenario = "";

  Claims(boolean brief, PrintWriter out) {
    this.brief = brief;
    this.out = out;
  }

  /** Names the scenario that the claims from now on belong to. */
  synchronized Claims about(String name) {
    scenario = name;
    return this;
  }

  boolean brief() {
    return brief;
  }

  synchronized void check(String claim, boolean holds, Object evidence) {
    note(claim, (holds ? "yes: " : "NO: ") + evidence);
    if (!holds) {
      failedClaims.add(scenario + ": " + claim);
    }
  }

  void atLeast(String claim, long value, long least, String unit) {
    check(claim, value >= least, "%,d %s (at least %,d)".formatted(value, unit, least));
  }

  void atMost(String claim, long value, long most, String unit) {
    check(claim, value <= most, "%,d %s (at most %,d)".formatted(value, unit, most));
  }

  /** A claim that depends on the machine's speed, so a short run only reports its figure. */
  void timed(String claim, long value, long most, String unit) {
    if (brief) {
      note(claim, "not judged: %,d %s".formatted(value, unit));
    } else {
      atMost(claim, value, most, unit);
    }
  }

  synchronized List<String> failedClaims() {
    return List.copyOf(failedClaims);
  }

  synchronized Map<String, Object> notes() {
    return new LinkedHashMap<>(notes);
  }

  private synchronized void note(String claim, String finding) {
    notes.merge(scenario + ": " + claim, finding, (earlier, later) -> earlier + "; " + later);
    out.println("       - " + claim + ": " + finding);
  }
}
