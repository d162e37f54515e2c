package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.app.NodeApplications.Installed;
import dev.semel.app.NodeApplications.Standing;
import dev.semel.app.Worker;
import dev.semel.format.Deployment;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerRunsTest {
  private final TestGroup group = new TestGroup(1);
  private final HeldWorker worker = new HeldWorker("shop");

  @BeforeEach
  void start() {
    group.applications = List.of(worker);
    group.newView();
  }

  @Test
  void aRunThatTimesOutRefusesNoOther() {
    List.of("slow", "slower").forEach(this::submitOn);
    worker.asked.remove().then().accept(new Worker.Unavailable("too slow"));
    group.drain();
    submitOn("quick");
    assertThat(worker.asked).map(it -> it.question().key()).containsExactly("slower", "quick");
  }

  @Test
  void aBadNameOfADiscardedRunFailsNothing() {
    group.submit(group.command("add", "1"));
    group.drain();
    while (!worker.asked.isEmpty()) {
      answer(worker.asked.remove());
    }
    var reply = group.submit(group.command("refund", "1"));
    group.drain();
    while (!worker.asked.isEmpty()) {
      HeldWorker.Asked next = worker.asked.remove();
      String name = next.question().records().containsKey("entry1") ? "refund" : "";
      next.then().accept(new Worker.Ran(List.of("entry1"), List.of(name), List.of(), _ -> 0));
      group.drain();
    }
    assertThat(reply.getNow(null)).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void aWorkerThatTookANameToBeFreeIsAskedAgain() {
    List<List<String>> shown = new ArrayList<>();
    for (int command = 0; command < 2; command++) {
      var reply = group.submit(group.command("refund", "1"));
      group.drain();
      while (!worker.asked.isEmpty()) {
        HeldWorker.Asked next = worker.asked.remove();
        List<String> emitted = next.question().emitted();
        shown.add(emitted);
        next.then()
            .accept(
                new Worker.Ran(
                    List.of(),
                    List.of("refund"),
                    List.of("pay"),
                    tx -> {
                      if (emitted.isEmpty()) {
                        tx.emit(Effect.call("pay", "", 1).once("refund"));
                      }
                      return 0;
                    }));
        group.drain();
      }
      assertThat(TestGroup.body(reply.join())).isEqualTo("0");
    }
    assertThat(shown).containsExactly(List.of(), List.of(), List.of("refund"));
  }

  @Test
  void aSequencesHandlerIsShownTheRecordsOfTheRunThatFoundItIdle() {
    var _ = group.submit(group.command("invoice", "1"));
    group.drain();
    worker
        .asked
        .remove()
        .ran(
            List.of(),
            tx -> {
              tx.put("invoice-7", 1);
              tx.actFor(tx.newOrigin());
              tx.emit(Effect.call("pay", "", 1).then("~sequence/events"));
              return 0;
            });
    group.runSeconds(1);

    assertThat(worker.asked.remove().question().records()).containsOnlyKeys("invoice-7");
  }

  @Test
  void aQueryThatCommandsKeepOvertakingTakesATurn() {
    for (int i = 0; i < 3; i++) {
      group.ask(group.command("add", "1"));
      while (!worker.asked.isEmpty()) {
        answer(worker.asked.remove());
      }
    }
    var latest = group.submit(TestGroup.get("latest"));
    for (int round = 0; round < 200 && !latest.isDone(); round++) {
      var _ = group.submit(group.command("add", "1"));
      group.drain();
      List<HeldWorker.Asked> open = new ArrayList<>(worker.asked);
      worker.asked.clear();
      open.sort(Comparator.comparing(it -> it.question().task() instanceof Worker.OfQuery));
      open.forEach(this::answer);
    }
    assertThat(latest.getNow(null)).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void anOutcomeWaitsForItsWorkerOrItsJarWithoutHavingFailed() {
    submitOn("ada");
    worker
        .asked
        .remove()
        .then()
        .accept(
            new Worker.Ran(
                List.of(),
                List.of(),
                List.of("pay"),
                tx -> {
                  tx.emit(Effect.call("pay", "", "tea").then("paid"));
                  return 0;
                }));
    group.runSeconds(1);
    worker.asked.remove().then().accept(new Worker.Unavailable("it is down"));
    group.drain();
    assertThat(details()).containsExactly("the outcome handler paid waits: it is down");

    var node = group.engine.applications();
    Deployment next =
        Deployment.NONE.next(List.of(new Deployment.Jar("a", "0".repeat(64), 1)), null);
    node.install(new Installed(next, Standing.COMMITTED, node.builtIn()));
    group.runSeconds(1);
    group.applications = List.of();
    group.newView().runSeconds(5);
    assertThat(details()).singleElement().asString().contains("waits: the primary has yet to load");
    assertThat(group.warnings).isEmpty();

    worker.asked.clear();
    group.applications = List.of(worker);
    group.newView().runSeconds(5);
    worker.asked.remove().ran(List.of(), _ -> 0);
    group.runSeconds(5);
    assertThat(details()).isEmpty();
    assertThat(worker.asked).isEmpty();
  }

  private List<String> details() {
    var listed =
        (GroupReply.Effects) group.ask(new GroupRequest.ListEffects(null, false, null, 10));
    return listed.effects().stream().map(it -> it.detail()).toList();
  }

  private void answer(HeldWorker.Asked run) {
    byte[] shown = run.question().records().get("count");
    int count = shown == null ? 0 : Integer.parseInt(new String(shown, UTF_8));
    if (run.question().task() instanceof Worker.OfQuery) {
      run.ran(List.of("count", "entry" + count), _ -> count);
    } else {
      run.ran(
          List.of("count"),
          tx -> {
            tx.put("count", count + 1);
            tx.put("entry" + (count + 1), 1);
            return count;
          });
    }
    group.drain();
  }

  private void submitOn(String key) {
    group.ask(new GroupRequest.Command("shop", key, "report", "1", new byte[0], 0));
  }
}
