package dev.semel.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives an application's keys a history, and lists them by state. Both commit with each run's own
 * decision. Declare every handler on the registry that {@link #on} returns:
 *
 * <pre>{@code
 * registry = new Tracking().history(Duration.ofDays(90)).list(ORDER, "shipping").on(registry);
 * }</pre>
 */
public final class Tracking {
  private static final int USUAL_ANSWER_BYTES = 200;
  private static final int MOST_ANSWER_BYTES = 4096;
  private static final int LONGEST_STATE = 200;
  private static final int MOST_FLOWS = 16;

  private final Map<String, List<String>> listed = new LinkedHashMap<>();
  private @Nullable Duration lifetime;
  private Predicate<String> keys = key -> true;
  private int answerBytes = USUAL_ANSWER_BYTES;

  /** The reply of the query {@link ReservedNames#TRACKING}. */
  record Kept(boolean history, List<String> lists) {}

  /**
   * Keeps a line for each run that commits, for at least this long or until a purge. A join has a
   * line for each outcome. A line's time is {@link Transaction#roughNow}, so a history never holds
   * a run back.
   */
  public Tracking history(Duration lineLifetime) {
    return history(lineLifetime, key -> true);
  }

  /** The same for some keys, so that a busy one such as an item's stock can be left out. */
  public Tracking history(Duration lineLifetime, Predicate<String> ofKeys) {
    if (lineLifetime.isNegative() || lineLifetime.isZero()) {
      throw new IllegalArgumentException("a history's lifetime must be above zero");
    }
    lifetime = lineLifetime;
    keys = ofKeys;
    return this;
  }

  /** How much of each answer a history keeps, in place of the first 200 bytes. */
  public Tracking answerBytes(int bytes) {
    if (bytes < 0 || bytes > MOST_ANSWER_BYTES) {
      throw new IllegalArgumentException("answerBytes must be from 0 to " + MOST_ANSWER_BYTES);
    }
    answerBytes = bytes;
    return this;
  }

  /** Lists the keys that are in these states, each with the time at which it entered. */
  public Tracking list(State flow, String... states) {
    for (String state : states) {
      if (state.isEmpty() || state.contains("/") || state.startsWith("~")) {
        throw new IllegalArgumentException(
            "the state '" + state + "' cannot be listed: it is empty, has a / or starts with ~");
      } else if (state.length() > LONGEST_STATE) {
        throw new IllegalArgumentException(
            "a listed state has at most " + LONGEST_STATE + " characters");
      } else if (!listed.containsKey(flow.name()) && listed.size() == MOST_FLOWS) {
        throw new IllegalArgumentException("at most " + MOST_FLOWS + " flows can be listed");
      } else if (listed.values().stream().anyMatch(it -> it.contains(state))) {
        throw new IllegalArgumentException("the state " + state + " is listed twice");
      }
      listed.computeIfAbsent(flow.name(), name -> new ArrayList<>()).add(state);
    }
    return this;
  }

  /** Returns a registry whose handlers are tracked. Later changes to this object do not count. */
  public Registry on(Registry registry) {
    KeyHistory history = lifetime == null ? null : new KeyHistory(lifetime, keys, answerBytes);
    StateLists lists = new StateLists(listed);
    registry.command("~relist", byte[].class, (tx, ignored) -> lists.update(tx, null));
    registry.query(
        ReservedNames.TRACKING,
        (key, ignored) ->
            new Kept(
                history != null
                    && (key.key().equals(ReservedNames.ANY_KEY) || history.keys().test(key.key())),
                lists.states()));
    return new Tracked(registry, history, lists);
  }

  private record Tracked(Registry registry, @Nullable KeyHistory history, StateLists lists)
      implements Registry {
    @Override
    public <I> void command(
        String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler) {
      registry.command(name, input, destinations, tracked(name, handler));
    }

    @Override
    public <I> void internal(
        String name, Class<I> input, Set<String> destinations, CommandHandler<I> handler) {
      registry.internal(name, input, destinations, tracked(name, handler));
    }

    private <I> CommandHandler<I> tracked(String name, CommandHandler<I> handler) {
      return (tx, given) -> {
        TrackedRun run = new TrackedRun(tx, history, lists);
        Object reply = handler.handle(run, given);
        run.end(name, null);
        return reply;
      };
    }

    @Override
    public void outcome(String name, OutcomeHandler handler) {
      registry.outcome(
          name,
          (tx, outcome) -> {
            TrackedRun run = new TrackedRun(tx, history, lists);
            handler.handle(run, outcome);
            run.end(name, outcome);
          });
    }

    @Override
    public void query(String name, QueryHandler handler) {
      registry.query(name, handler);
    }

    @Override
    public Set<String> destinations() {
      return registry.destinations();
    }
  }
}
