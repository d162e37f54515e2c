package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Transaction;
import dev.semel.format.AppKey;
import dev.semel.format.Fields;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.OnceName;
import dev.semel.primary.port.Destination;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class OnceTest extends OnceFixture {
  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aSecondEmissionIsRefusedWhileTheCallIsOpenAndAfterIt(DestinationKind kind) {
    start(kind);
    pay.down = true;
    assertThat(isTaken()).isFalse();
    assertThat(emit(refund(1))).isEqualTo(200);
    assertThat(emit(refund(1))).isEqualTo(409);
    pay.down = false;
    group.runSeconds(20);
    group.checkpoint();
    group.newView().runSeconds(1);

    assertThat(emit(refund(2))).isEqualTo(409);
    assertThat(isTaken()).isTrue();
    assertThat(pay.actions).containsExactly("1");
    assertThat(heard).containsExactly("refund 200");
  }

  @Test
  void aSecondEmissionFailsItsRunEvenIfItIsCaught() {
    start(DestinationKind.FENCED);
    int status =
        status(
            tx -> {
              tx.emit(refund(1));
              assertThatThrownBy(() -> tx.emit(refund(2))).hasMessageContaining("refund-81");
            });

    assertThat(status).isEqualTo(409);
    assertThat(isTaken()).isFalse();
    assertThat(pay.calls).isEmpty();
  }

  @Test
  void aNameAndItsProvidersKeyBelongToOneKey() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    for (String key : List.of("ann", "bob")) {
      group.ask(
          app.command(
              key,
              tx -> {
                tx.emit(refund(1));
                return 0;
              }));
    }
    emit(call(1).once("refund-82"));
    group.runSeconds(1);

    assertThat(keysSent())
        .hasSize(3)
        .doesNotHaveDuplicates()
        .allMatch(key -> key.matches("[0-9a-f-]{36}"));
  }

  @Test
  void aNameOutlastsAnUnknownCallAndExpiresOnlyAfterItHasClosed() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.losesReply = _ -> true;
    emit(bareRefund(1));
    outlastRetention();
    assertThat(emit(refund(1))).isEqualTo(409);

    resolveTheUnknownAsSucceeded();
    group.runSeconds(45);
    assertThat(emit(refund(1))).isEqualTo(409);
    assertThat(pay.actions).containsExactly("1");

    outlastRetention();
    assertThat(isTaken()).isFalse();
  }

  @Test
  void aNameLastsUntilItsProviderHasForgottenTheKey() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    group.destinations =
        List.of(Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1)));
    group.newView();
    emit(refund(1));
    outlastRetention();

    assertThat(heard).hasSize(1);
    assertThat(isTaken()).isTrue();
  }

  @Test
  void aDeclineAndItsDiscardingFreeNothing() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> FakeServices.response(402, "{}");
    emit(bareRefund(1));
    group.runSeconds(1);
    assertThat(emit(refund(1))).isEqualTo(409);

    // The kept refusal must not touch the row of a later call that has taken the name.
    outlastRetention();
    pay.instead = _ -> null;
    pay.down = true;
    assertThat(emit(bareRefund(2))).isEqualTo(200);
    var listed = (GroupReply.Effects) group.ask(new GroupRequest.ListEffects(null, true, null, 1));
    assertThat(
            group.ask(
                new GroupRequest.DiscardEffect(
                    listed.effects().getFirst().id(), EffectReport.State.REFUSED)))
        .isInstanceOf(GroupReply.Effects.class);
    outlastRetention();
    assertThat(isTaken()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aWithdrawalFreesTheName(DestinationKind kind) {
    start(kind);
    group.ask(new GroupRequest.SetPaused("pay", true));
    emit(refund(1).named("first"));
    app.run(tx -> tx.cancel("first"));
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(2);

    assertThat(emit(refund(2))).isEqualTo(200);
    group.runSeconds(2);
    assertThat(pay.actions).containsExactly("2");
  }

  @Test
  void aWithdrawnCallsHandlerMayEmitItsNameAgainAndThatHoldsIt() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    app.onOutcome = (tx, _) -> tx.emit(bareRefund(2));
    pay.down = true;
    emit(refund(1).named("first"));
    app.run(tx -> tx.cancel("first"));
    group.runSeconds(2);
    assertThat(emit(refund(3))).isEqualTo(409);

    pay.down = false;
    group.runSeconds(30);
    assertThat(pay.actions).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutcomeHandlerThatKeepsFailingDoesNotOutlastTheName(boolean asksFirst) {
    start(DestinationKind.AT_MOST_ONCE);
    emit(bareRefund(1));
    app.onOutcome =
        (tx, _) -> {
          if (asksFirst && tx.hasEmitted("refund-81")) {
            throw new IllegalStateException("a bug");
          }
          tx.emit(bareRefund(1));
        };
    emit(call(0).then(Scripted.OUTCOME));
    for (int round = 0; round < 3; round++) {
      outlastRetention();
    }

    assertThat(pay.actions).containsExactly("1", "0");
    assertThat(group.primary.report().pendingOutcomes()).isOne();
  }

  @Test
  void aRefusedEventThatIsDeliveredAgainDoesNotOutlastTheName() {
    start(DestinationKind.AT_MOST_ONCE);
    emit(refund(1));
    group.runSeconds(1);

    GroupRequest.Command event = command(tx -> tx.emit(refund(1))).asEvent();
    assertThat(((GroupReply.Done) group.ask(event)).status()).isEqualTo(409);
    outlastRetention();

    assertThat(((GroupReply.Done) group.ask(event)).status()).isEqualTo(409);
  }

  @Test
  void aPurgeKeepsTheName() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    emit(refund(1));
    group.runSeconds(1);
    app.run(Transaction::purge);
    group.checkpoint();
    group.runSeconds(10);

    assertThat(isTaken()).isTrue();
  }

  /** Stored rows and providers know these hashes. Neither holds any text. */
  @Test
  void whatIsHashedNeverChanges() {
    OnceName name = OnceName.of(AppKey.of("shop", "ann"), "refund-81");
    EffectRow row =
        new EffectRow(
            1, AppKey.of("shop", "ann"), new Intent("", "", "", new byte[0]), EffectProgress.PLAIN);
    EffectId id = new EffectId(1, 0, 1, 1);
    BiFunction<Long, String, String> keyOf =
        (secret, destination) ->
            row.withFields(name.addKeyTo(Fields.none(), secret, destination)).idempotencyKey(id);

    assertThat(HexFormat.of().formatHex(name.takenRow()) + " " + keyOf.apply(7L, "pay"))
        .isEqualTo("034697e7c16d33ad6a7481a90d635fce54bf00 c9cad7ec-aac0-4366-baea-0987beb9a689");
    assertThat(List.of(keyOf.apply(7L, "pay"), keyOf.apply(8L, "pay"), keyOf.apply(7L, "ship")))
        .doesNotHaveDuplicates();
  }
}
