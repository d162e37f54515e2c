package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Sequence;
import dev.semel.api.Settings;
import dev.semel.format.FeatureLevel;
import dev.semel.format.destination.DestinationKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A chain emits other commands' stored calls, and its ledger has those of dropped commands. */
class QueuedAfterARestoreTest extends RestoreFixture implements Application {
  private final List<String> heard = new ArrayList<>();
  private Sequence payouts;
  private boolean isHandlerBroken;

  QueuedAfterARestoreTest() {
    group.applications = List.of(this);
  }

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    app.register(registry, settings);
    payouts =
        Sequence.declare(
            registry,
            "payouts",
            (tx, outcome) -> {
              Refusal.conflictIf(isHandlerBroken, "a bug");
              heard.add(outcome.context() + " " + outcome.succeeded());
              if (!outcome.context().equals("kept")) {
                tx.emit(call(7));
              }
            });
    registry.outcome("quoted", (tx, _) -> payouts.emit(tx, call(5), "follow-on"));
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aNewCallAndItsFollowOnAreSentThoughDroppedOnesWereEqual(DestinationKind kind) {
    start(kind);
    pay.down = true;
    app.run(tx -> payouts.emit(tx, call(1), "kept"));
    long millis = moment();
    app.run(tx -> payouts.emit(tx, call(5), "dropped"));
    pay.down = false;
    group.runSeconds(30);
    assertThat(pay.calls).endsWith("1", "5", "7");

    // The handler waits, as it would behind a backlog.
    isHandlerBroken = true;
    archive().at(millis).run();
    app.run(tx -> payouts.emit(tx, call(5), "new"));
    isHandlerBroken = false;
    pay.calls.clear();
    resume();

    assertThat(heard).endsWith("new true");
    assertThat(pay.calls).containsExactly("5", "7");
    assertThat(group.unknownEffects()).isZero();
  }

  /** It waited behind an equal call of a dropped command, which was declined. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.FEWER_CHOICES, FeatureLevel.HIGHEST})
  void aKeptCommandsCallTakesOnlyItsOwnOutcome(int archivedLevel) {
    group.featureLevel = archivedLevel;
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.down = true;
    app.run(tx -> payouts.emit(tx, call(1), "kept"));
    app.run(tx -> tx.emit(call(2).then("quoted")));
    long millis = moment();
    app.run(tx -> payouts.emit(tx, call(5), "dropped"));
    isHandlerBroken = true;
    pay.down = false;
    group.runSeconds(30);
    pay.instead = _ -> heard.size() == 1 ? FakeServices.response(402, "{}") : null;
    isHandlerBroken = false;
    group.runSeconds(60);
    assertThat(heard).containsExactly("kept true", "dropped false", "follow-on true");

    isHandlerBroken = true;
    archive().at(millis).run();
    group.runSeconds(5);
    isHandlerBroken = false;
    heard.clear();
    resume();

    assertThat(heard).containsExactly("kept true", "follow-on true");
  }
}
