package dev.semel.format.destination;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.destination.Hold.Scope;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The holds on one destination. Several can stand at once, and each ends by itself.
 *
 * @param reasons what an operator is told of each; never modified
 * @param scope the widest of their scopes, which is asked for before every call
 */
public record Holds(Map<Hold, String> reasons, Scope scope) {
  public static final Holds NONE = new Holds(Map.of(), Scope.NOTHING);

  private static final Hold[] HOLDS = Hold.values();

  public boolean has(Hold hold) {
    return reasons.containsKey(hold);
  }

  /** Whether a client may yet retry a command that a restore has lost. */
  public boolean awaitRetries() {
    return reasons.getOrDefault(Hold.RESTORE, "").startsWith(Hold.INCOMPLETE);
  }

  public boolean stop(Scope calls) {
    return scope.compareTo(calls) >= 0;
  }

  /** The reason for the gravest hold that is neither a pause nor an alarm, or null. */
  public @Nullable String whyHeld() {
    Map<Hold, String> others = without(hold -> hold == Hold.PAUSE || hold == Hold.ALARM).reasons;
    return others.keySet().stream().max(Comparator.naturalOrder()).map(others::get).orElse(null);
  }

  public Holds with(Hold hold, String why) {
    Map<Hold, String> next = copy();
    next.put(hold, why);
    return of(next);
  }

  public Holds without(Predicate<Hold> ended) {
    Map<Hold, String> next = copy();
    next.keySet().removeIf(ended);
    return of(next);
  }

  void writeTo(ByteWriter out) {
    out.list(
        List.copyOf(reasons.entrySet()),
        (each, item) -> item.int8(each.getKey().ordinal()).text(each.getValue()));
  }

  static Holds readFrom(ByteReader in) {
    Map<Hold, String> reasons = NONE.copy();
    in.list(item -> Map.entry(item.oneOf(HOLDS), item.text()))
        .forEach(each -> reasons.put(each.getKey(), each.getValue()));
    return of(reasons);
  }

  private Map<Hold, String> copy() {
    Map<Hold, String> copy = new EnumMap<>(Hold.class);
    copy.putAll(reasons);
    return copy;
  }

  private static Holds of(Map<Hold, String> reasons) {
    return new Holds(
        reasons,
        reasons.keySet().stream()
            .map(hold -> hold.scope)
            .max(Comparator.naturalOrder())
            .orElse(Scope.NOTHING));
  }
}
