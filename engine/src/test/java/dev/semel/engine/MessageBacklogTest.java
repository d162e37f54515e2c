package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.format.message.MessageState;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageBacklogTest {
  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;

  @Test
  void everyStuckMessageIsTriedAgainThoughThoseBeforeItFillTheWindow() {
    group.limits = group.limits.withLittleMemory(4);
    group.newView();
    Set<String> tried = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      Effect message =
          lone.message(
              "key" + i,
              tx -> {
                tried.add(tx.key());
                throw new IllegalStateException("a bug");
              });
      lone.run("ann", tx -> tx.emit(message));
    }
    tried.clear();
    lone.runSeconds(5);
    assertThat(tried).hasSize(20);
  }

  @Test
  void aShortListDoesNotReadTheClosedMessagesOneByOne() {
    group.newView();
    lone.hearsItself = false;
    Effect message = lone.message("bob", _ -> {});
    for (int i = 0; i < 10; i++) {
      lone.run("ann", tx -> IntStream.range(0, 50).forEach(_ -> tx.emit(message)));
    }
    group.checkpoint();
    lone.hearsItself = true;
    group.runSeconds(3);
    assertThat(lone.messages().waiting()).isZero();
    List<byte[]> scans = new ArrayList<>();
    group.rows.beforeScan = scans::add;
    group.ask(new GroupRequest.ListMessages(MessageState.WAITING, null, 1));
    assertThat(scans.size()).isBetween(1, 2);
  }

  @Test
  void aListWaitsUntilANewPrimaryHasCountedItsMessages() {
    group.newView();
    lone.hearsItself = false;
    Effect message = lone.message("bob", _ -> {});
    lone.run("ann", tx -> tx.emit(message));
    List<Runnable> reads = new ArrayList<>();
    group.heldReads = reads;
    group.newView(0);
    while (group.primary.attachment() == null && !reads.isEmpty()) {
      reads.removeFirst().run();
      group.drain();
    }
    group.heldReads = null;
    var reply = group.submit(new GroupRequest.ListMessages(MessageState.WAITING, null, 1));
    group.runSeconds(1);
    reads.forEach(Runnable::run);
    group.runSeconds(1);
    assertThat(((GroupReply.MessageList) reply.getNow(null)).counts().waiting()).isOne();
  }

  @Test
  void largeAnswersThatWaitForTheArchiveStayInTheBudgetAndAreAllHeard() {
    int budget = 8 << 20;
    group.limits = group.limits.withMemory(1 << 20, budget, 0);
    long[] archivedOp = {Long.MAX_VALUE};
    group.archive =
        () ->
            new ArchiveProgress(
                ArchiveProgress.Use.EFFECTS_WAIT,
                1,
                true,
                Math.min(group.commit, archivedOp[0]),
                false,
                false);
    group.newView();
    String reply = "x".repeat(60_000);
    Function<Transaction, Object> replies =
        _ -> {
          archivedOp[0] = Math.min(archivedOp[0], group.commit);
          return reply;
        };
    Effect message = Effect.send("shop", "bob", "run", lone.app.command(replies).body());
    lone.app.onOutcome =
        (tx, outcome) -> {
          assertThat(outcome.body(String.class)).isEqualTo(reply);
          tx.put("heard", tx.get("heard", Integer.class).orElse(0) + 1);
        };
    List<byte[]> batches = new ArrayList<>();
    var deliver = group.post;
    group.post = (batch, _) -> batches.add(batch);
    for (int i = 0; i < 100; i++) {
      lone.run(
          "ann",
          tx -> IntStream.range(0, 5).forEach(_ -> tx.emit(message.then(Scripted.OUTCOME, ""))));
    }
    for (byte[] batch : List.copyOf(batches)) {
      deliver.accept(batch, 0);
      group.run(Duration.ofMillis(10));
      group.checkpoint();
    }
    assertThat(lone.messages().receipts()).isGreaterThan(30);
    assertThat(group.engine.memoryBytes()).isLessThan(budget);

    // The archive is back, but every answer is lost, so the receipts stay.
    group.isArchived = true;
    lone.runSeconds(5);
    group.newView().runSeconds(1);
    assertThat(lone.messages().receipts()).isEqualTo(500);
    assertThat(group.engine.memoryBytes()).isLessThan(budget);

    group.post = deliver;
    lone.runSeconds(10);
    assertThat(lone.app.read("heard")).isEqualTo("500");
  }
}
