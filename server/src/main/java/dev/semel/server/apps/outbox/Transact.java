package dev.semel.server.apps.outbox;

import dev.semel.app.HandlerLimits;
import dev.semel.app.json.Unicode;
import dev.semel.app.json.Verbatim;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The input of {@code transact}.
 *
 * @param expectedVersion the version that the key must have, 0 if it is new; null for any
 */
public record Transact(
    @Nullable Long expectedVersion,
    @Nullable Boolean purge,
    @Nullable Map<String, Verbatim> put,
    @Nullable List<String> delete,
    @Nullable List<ChainedCall> effects,
    @Nullable Map<String, Scheduled> schedule,
    @Nullable List<String> unschedule,
    @Nullable List<String> cancel) {
  /**
   * Nested effects count too, so that handling an outcome never emits more effects than one
   * handler's run may.
   */
  private static final int MAX_EFFECTS = 64;

  private static final int MAX_NAME_LENGTH = 64;

  public Transact {
    put = Objects.requireNonNullElse(put, Map.of());
    put.keySet().forEach(Transact::checkName);
    for (String name : orNone(delete)) {
      checkName(name);
      require(!put.containsKey(name), "the record " + name + " is both put and deleted");
    }
    schedule = Objects.requireNonNullElse(schedule, Map.of());
    schedule.keySet().forEach(Transact::checkName);
    for (String name : orNone(unschedule)) {
      checkName(name);
      require(
          !schedule.containsKey(name), "the timer " + name + " is both scheduled and unscheduled");
    }
    require(
        schedule.size() + orNone(unschedule).size() <= HandlerLimits.TIMERS_PER_HANDLER,
        "at most " + HandlerLimits.TIMERS_PER_HANDLER + " timers, scheduled or unscheduled");
    orNone(cancel).forEach(Transact::checkName);
    require(orNone(cancel).size() <= MAX_EFFECTS, "at most " + MAX_EFFECTS + " names to cancel");
    require(
        orNone(effects).stream().noneMatch(ChainedCall::isFilled),
        "only an effect in a then or an otherwise has an answer to fill from");
    List<ChainedCall> all = ChainedCall.withFollowers(orNone(effects));
    require(all.size() <= MAX_EFFECTS, "at most " + MAX_EFFECTS + " effects, nested ones included");
    require(
        all.stream()
            .skip(orNone(effects).size())
            .allMatch(it -> it.once() == null || it.name() != null),
        "an effect with once in a then or an otherwise needs a name, whose outcome tells if another effect took the action first");
    Set<String> names = new HashSet<>();
    Set<String> onceNames = new HashSet<>();
    // These rules are not in ChainedCall, which must still bind the calls that release 1.0.0
    // stored.
    for (ChainedCall call : all) {
      if (call.name() != null) {
        checkName(call.name());
      }
      if (call.isFilled()) {
        require(
            call.name() != null,
            "an effect with a fill needs a name, whose outcome tells if the answer did not fit");
        var _ = Fills.sample(call);
      }
      call.checkText();
      require(
          call.once() == null || onceNames.add(call.once()),
          "two effects have the once name " + call.once());
      require(
          call.name() == null || names.add(call.name()), "two effects are named " + call.name());
    }
  }

  Map<String, Verbatim> puts() {
    return Objects.requireNonNull(put);
  }

  boolean purges() {
    return Boolean.TRUE.equals(purge);
  }

  List<String> deletes() {
    return orNone(delete);
  }

  Map<String, Scheduled> scheduled() {
    return Objects.requireNonNull(schedule);
  }

  List<String> unscheduled() {
    return orNone(unschedule);
  }

  List<String> cancelled() {
    return orNone(cancel);
  }

  List<ChainedCall> calls() {
    return orNone(effects);
  }

  /** How many records, timers and effects it names. A run pays for its key with each. */
  int names() {
    return puts().size()
        + Set.copyOf(deletes()).size()
        + scheduled().size()
        + unscheduled().size()
        + Set.copyOf(cancelled()).size()
        + (int) ChainedCall.withFollowers(calls()).stream().filter(it -> it.name() != null).count();
  }

  public static <T> List<T> orNone(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }

  static void checkName(String name) {
    require(
        !name.isEmpty() && name.codePointCount(0, name.length()) <= MAX_NAME_LENGTH,
        "a name must have 1 to " + MAX_NAME_LENGTH + " characters");
    require(Unicode.isWellFormed(name), "a name has half of a surrogate pair");
  }

  public static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }
}
