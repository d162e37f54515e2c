package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.engine.FakeServices.Service;
import dev.semel.engine.restore.Finding;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** An archived group with one destination, and the steps of the operator who restores it. */
abstract class RestoreFixture {
  final TestGroup group = new TestGroup(1);
  final Scripted app = new Scripted(group);
  final Service pay = group.services.get("pay");

  void start(DestinationKind kind) {
    group.isArchived = true;
    group.startWithPay(kind);
  }

  TestRestore archive() {
    return new TestRestore(group, log());
  }

  List<Entry> log() {
    return List.copyOf(group.log.subList(0, group.commit));
  }

  /** The present time, after which a quiet second passes. */
  long moment() {
    long millis = group.wallMillis;
    group.runSeconds(1);
    return millis;
  }

  void resume() {
    group.release();
    group.ask(new GroupRequest.SetTimersPaused(false));
    group.runSeconds(60);
  }

  static Effect call(int body) {
    return Effect.call("pay", "/book", body);
  }

  GroupRequest.Command command(Consumer<Transaction> handler) {
    return app.command(
        tx -> {
          handler.accept(tx);
          return 0;
        });
  }

  GroupRequest.Command timer(int seconds, Consumer<Transaction> handler) {
    int input = Integer.parseInt(new String(command(handler).body(), UTF_8));
    return command(tx -> tx.schedule("t", Duration.ofSeconds(seconds), "run", input));
  }

  EffectId theUnknown() {
    return reportOfTheUnknown().id();
  }

  EffectReport reportOfTheUnknown() {
    GroupReply reply = group.ask(new GroupRequest.ListEffects(null, true, null, 10));
    List<EffectReport> stuck = ((GroupReply.Effects) reply).effects();
    assertThat(stuck).map(EffectReport::state).containsExactly(EffectReport.State.UNKNOWN);
    return stuck.getFirst();
  }

  void repeatTheUnknown() {
    group.ask(new GroupRequest.RepeatEffect(theUnknown(), 0));
    group.runSeconds(5);
  }

  void resolveTheUnknownAsSucceeded() {
    group.ask(
        new GroupRequest.ResolveEffect(
            theUnknown(), FakeServices.OK, EffectReport.State.UNKNOWN, 0));
    group.runSeconds(5);
  }

  static String describe(Finding it) {
    return it.id().sequence() + " " + it.kind() + " " + new String(it.row().intent().body(), UTF_8);
  }
}
