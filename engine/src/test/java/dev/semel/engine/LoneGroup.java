package dev.semel.engine;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.request.GroupReply;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/** A cluster of one group, whose timers and messages run handlers that a test writes in place. */
final class LoneGroup {
  final TestGroup group = new TestGroup(1);
  final Scripted app = new Scripted(group);

  /** Whether the batches that the group sends itself arrive. */
  boolean hearsItself = true;

  LoneGroup() {
    group.post =
        (batch, _) -> {
          if (hearsItself) {
            group.tasks().add(() -> group.primary.receive(0, batch));
          }
        };
  }

  private static Function<Transaction, Object> replyingZero(Consumer<Transaction> handler) {
    return tx -> {
      handler.accept(tx);
      return 0;
    };
  }

  GroupReply run(String key, Consumer<Transaction> handler) {
    return group.ask(app.command(key, replyingZero(handler)));
  }

  /** The input with which the command "run" runs this handler. */
  byte[] input(Consumer<Transaction> handler) {
    return app.command(replyingZero(handler)).body();
  }

  Effect message(String key, Consumer<Transaction> handler) {
    return Effect.send("shop", key, "run", input(handler));
  }

  MessageCounts messages() {
    return group.primary.report().messages();
  }

  /** With two checkpoints a second. */
  void runSeconds(int seconds) {
    for (int i = 0; i < 2 * seconds; i++) {
      group.run(Duration.ofMillis(500));
      group.checkpoint();
    }
  }
}
