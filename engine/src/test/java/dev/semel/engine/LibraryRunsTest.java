package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A flow waits for its library's runs, so nothing may use one up. */
class LibraryRunsTest implements Application {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private boolean isMended;
  private Signal<String> signal;
  private Sequence events;

  LibraryRunsTest() {
    group.applications = List.of(this);
    group.newView();
  }

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    app.register(registry, settings);
    signal =
        Signal.declare(
            registry,
            "scan",
            String.class,
            Set.of("pay"),
            (_, _) -> {},
            tx -> tx.emit(call("late").once(isMended ? "late" : "taken")));
    events =
        Sequence.declare(registry, "events", (_, _) -> Objects.checkIndex(0, isMended ? 1 : 0));
  }

  @Test
  void aTimeoutThatEmitsATakenNameIsStuckUntilItIsMended() {
    app.run(tx -> tx.emit(call("first").once("taken")));
    app.run(tx -> signal.await(tx, Duration.ofSeconds(1)));
    group.runSeconds(3);

    isMended = true;
    group.runSeconds(10);

    assertThat(group.services.get("pay").actions).containsExactly("first", "late");
  }

  @Test
  void anOutcomeThatASequenceAwaitsCannotBeDiscarded() {
    app.run(tx -> events.emit(tx, call("first")));
    app.run(tx -> events.emit(tx, call("second")));
    group.runSeconds(3);
    EffectId first = EffectId.parse("000000c0ffee-0-1-1");

    var reply = group.ask(new GroupRequest.DiscardEffect(first, State.OUTCOME_PENDING));
    isMended = true;
    group.runSeconds(10);

    assertThat(group.services.get("pay").actions).containsExactly("first", "second");
    assertThat(reply).asString().contains("deploy");
  }

  private static Effect call(String what) {
    return Effect.call("pay", "/charges", what.getBytes(UTF_8));
  }
}
