package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.Worker;
import dev.semel.primary.request.GroupReply;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A primary tells each run where its input comes from, and who reads what it writes. */
class CarriedValuesTest {
  private static final ZonedDateTime DUE =
      ZonedDateTime.parse("2027-01-01T00:00+01:00[Europe/Berlin]");

  record Renewal(ZonedDateTime due, @Nullable String note) {}

  private final TestGroup group = new TestGroup(1);
  private final HeldWorker worker = new HeldWorker("remote");
  private final Renewal renewal = new Renewal(DUE, null);
  private final Renewal withOffset = new Renewal(DUE.withFixedOffsetZone(), null);
  private Renewal reply = renewal;
  private final List<Object> arrived = new ArrayList<>();

  private final Application app =
      new Application() {
        @Override
        public String name() {
          return "shop";
        }

        @Override
        public void register(Registry registry, Settings settings) {
          registry.command(
              "start",
              String.class,
              (tx, target) -> {
                tx.schedule("later", Duration.ofMillis(1), "take", renewal);
                tx.emit(Effect.send(target, "bob", "take", renewal).then("taken"));
                return 0;
              });
          registry.command(
              "take",
              Renewal.class,
              (_, got) -> {
                arrived.add(got);
                return reply;
              });
          registry.outcome("taken", (_, outcome) -> arrived.add(outcome.body(Renewal.class)));
          registry.command(
              "scanned", byte[].class, (tx, _) -> arrived.add(tx.eventId().orElseThrow()));
          registry.command(
              "purge",
              byte[].class,
              (tx, _) -> {
                tx.purge();
                return 0;
              });
        }
      };

  @BeforeEach
  void start() {
    group.applications = List.of(app, worker);
    group.post = (batch, _) -> group.tasks().add(() -> group.primary.receive(0, batch));
    group.newView().runSeconds(1);
  }

  @Test
  void aTimerAMessageAndAReplyArriveEqual() {
    reply = withOffset;
    group.ask(group.command("start", "\"shop\""));
    group.runSeconds(2);
    assertThat(arrived).containsExactlyInAnyOrder(renewal, renewal, withOffset);
  }

  @Test
  void aReplyWithARegionKeepsItsMessageWaitingUntilItHasNone() {
    group.ask(group.command("start", "\"shop\""));
    group.runSeconds(2);
    assertThat(arrived).containsOnly(renewal);

    reply = withOffset;
    group.runSeconds(30);
    assertThat(arrived).containsOnlyOnce(withOffset);
  }

  @Test
  void aWorkerGetsTimesWithNoZoneId() {
    group.ask(group.command("start", "\"remote\""));
    group.runSeconds(1);
    HeldWorker.Asked message = worker.asked.remove();
    message.ran(
        List.of(),
        tx -> {
          tx.emit(Effect.send("shop", "cy", "take", renewal).then("taken"));
          return 0;
        });
    group.runSeconds(1);
    var outcome = (Worker.OfOutcome) worker.asked.remove().question().task();
    assertThat(
            List.of(
                ((Worker.OfCommand) message.question().task()).input(),
                outcome.outcome().body(byte[].class)))
        .allSatisfy(json -> assertThat(json).asString(UTF_8).contains("+01:00\""));
  }

  @Test
  void eventsWhoseFieldsJoinToOneIdEachRunOnce() {
    List.of("3.1", "1.3", "3.1", "1.3").forEach(parts -> deliver("A-1-2", parts));
    // A node of an earlier release sends no parts, before or after the upgrade of the primary.
    deliver("A-1-2", "");
    List.of("", "1.1").forEach(parts -> deliver("B-1", parts));
    group.ask(group.command("purge", "0"));
    group.checkpoint();
    group.runSeconds(5);
    List.of("3.1", "1.3", "2.2").forEach(parts -> deliver("A-1-2", parts));
    assertThat(arrived).containsExactly("A-1-2", "A-1-2#1.3", "B-1", "A-1-2#2.2");
  }

  private void deliver(String id, String parts) {
    var reply =
        group.submit(TestGroup.command(id, "scanned", "0", 0).asEvent().withEventParts(parts));
    group.runSeconds(1);
    assertThat(reply.getNow(null)).as("%s %s", id, parts).isInstanceOf(GroupReply.Done.class);
  }
}
