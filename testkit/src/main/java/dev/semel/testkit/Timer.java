package dev.semel.testkit;

import dev.semel.app.Decision.TimerChange;
import dev.semel.app.json.ValueJson;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** A timer that a handler has scheduled, and that has not fired. */
public final class Timer {
  private final String key;
  private final Instant due;
  final TimerChange<Store.Name> change;
  final Set<Store.Name> kept;
  private final Chain chain;

  Timer(
      String key, Instant due, TimerChange<Store.Name> change, Set<Store.Name> kept, Chain chain) {
    this.key = key;
    this.due = due;
    this.change = change;
    this.kept = kept;
    this.chain = chain;
  }

  /** Those that a node would have stored with it: none, if its chain had too many. */
  List<String> rememberedNames() {
    return chain.names().stream().map(Store.Name::record).toList();
  }

  public String key() {
    return key;
  }

  public String name() {
    return change.name();
  }

  public Instant due() {
    return due;
  }

  public String command() {
    return change.command();
  }

  /** Its command's input. */
  public <T> T input(Class<T> type) {
    return ValueJson.readCarried(change.input().clone(), type);
  }

  @Override
  public String toString() {
    return "timer " + name() + " of " + key + ": " + command() + " at " + due();
  }
}
