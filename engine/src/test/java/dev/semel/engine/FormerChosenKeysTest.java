package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.app.WriteSet;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Calls that an earlier release accepted with a chosen key, and that are emitted only now. */
class FormerChosenKeysTest extends RestoreFixture {
  private final List<Boolean> heard = new ArrayList<>();

  FormerChosenKeysTest() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    app.onOutcome = (_, outcome) -> heard.add(outcome.succeeded());
    app.run(tx -> ((WriteSet<?>) tx).emit(call(450).then(Scripted.OUTCOME), "order-7"));
    group.runSeconds(40);
  }

  @Test
  void itKeepsItsKeyAndSaysWhyItWaits() {
    group.newView().runSeconds(40);

    EffectReport report = reportOfTheUnknown();
    assertThat(report.idempotencyKey()).isEqualTo("order-7");
    assertThat(report.detail()).contains("its handler chose its idempotency key");
    assertThat(pay.calls).isEmpty();
  }

  @Test
  void itCannotBeRepeatedBecauseAnEqualCallMayHaveSucceeded() {
    assertThat(reportOfTheUnknown().repeatable()).isFalse();
    assertThat(group.ask(new GroupRequest.RepeatEffect(theUnknown(), 0)))
        .isInstanceOfSatisfying(
            GroupReply.Failure.class,
            it -> assertThat(it.detail()).contains("resolve this effect"));
    group.runSeconds(5);
    assertThat(pay.calls).isEmpty();
  }

  @Test
  void anOperatorResolvesIt() {
    resolveTheUnknownAsSucceeded();

    assertThat(heard).containsExactly(true);
    assertThat(group.openEffects()).isZero();
  }
}
