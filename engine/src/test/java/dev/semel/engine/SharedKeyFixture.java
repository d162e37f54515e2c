package dev.semel.engine;

import dev.semel.api.Effect;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Emits calls with chosen keys to a provider that keeps a key for 100 s. */
abstract class SharedKeyFixture {
  final TestGroup group = new TestGroup(1);
  final Scripted app = new Scripted(group);
  final FakeServices.Service pay = group.services.get("pay");
  final Map<String, String> heard = new TreeMap<>();
  long account = 1;

  void start() {
    ReplyRules rules =
        ReplyRules.HTTP_STATUS.withRules(
            List.of(
                new ReplyRules.Rule(ReplyRules.Match.status(409), ReplyRules.Meaning.DUPLICATE),
                new ReplyRules.Rule(ReplyRules.Match.status(400), ReplyRules.Meaning.REFUSED)));
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(100))
                .withTimeout(Duration.ofSeconds(1))
                .withReplies(rules)
                .withAccount(() -> account));
    app.onOutcome =
        (_, outcome) ->
            heard.put(
                outcome.context(),
                outcome.withdrawn() ? "withdrawn" : outcome.succeeded() ? "done" : "refused");
    group.newView();
  }

  EffectId emit(String name) {
    return emit(name, "key", "body");
  }

  EffectId emit(String name, String key, String body) {
    var reply =
        app.run(
            tx ->
                tx.emit(
                    Effect.call("pay", "", body)
                        .withIdempotencyKey(key)
                        .named(name)
                        .then(Scripted.OUTCOME, name)));
    group.runSeconds(1);
    return ((GroupReply.Done) reply).effects().getFirst();
  }

  void cancel(String... names) {
    app.run(tx -> List.of(names).forEach(tx::cancel));
    group.runSeconds(2);
  }

  void pause(boolean paused) {
    group.ask(new GroupRequest.SetPaused("pay", paused));
    group.runSeconds(2);
  }

  /** One with a handler would keep the rows of this group, which also has the claim. */
  void emitWithNoHandler() {
    app.run(tx -> tx.emit(Effect.call("pay", "", "body").withIdempotencyKey("key")));
    group.runSeconds(1);
  }

  void cancelASecond() {
    pause(true);
    emit("second");
    cancel("second");
    pause(false);
  }
}
