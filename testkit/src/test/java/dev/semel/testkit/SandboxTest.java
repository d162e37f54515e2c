package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SandboxTest {
  record Note(String text, String handler) {}

  record Answer(String forwardTo) {}

  /** Keeps a note for a minute and calls the bank, whose answer names whom to call next. */
  private static final class Notes implements Application {
    Transaction leaked;

    @Override
    public String name() {
      return "notes";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command("write", Note.class, Set.of("bank"), Notes::write);
      registry.command(
          "remind",
          Note.class,
          Set.of("bank"),
          (tx, note) -> {
            tx.keep(note.text());
            tx.emit(Effect.call("bank", "/reminders", note).then(note.handler(), ""));
            return 0;
          });
      registry.query("read", (records, _) -> records.get("note", String.class).orElse("none"));
      registry.command(
          "name",
          Integer.class,
          Set.of(),
          (tx, length) -> {
            leaked = tx;
            tx.put("x".repeat(length), 0);
            return length;
          });
      registry.query("names", (records, _) -> records.names("x", "x", 2));
      registry.outcome("ignore", (_, _) -> {});
      registry.outcome(
          "describe",
          (tx, outcome) ->
              tx.put(
                  "note",
                  "%d succeeded=%b truncated=%b %s"
                      .formatted(
                          outcome.status(),
                          outcome.succeeded(),
                          outcome.truncated(),
                          new String(outcome.body(byte[].class), UTF_8))));
      registry.outcome(
          "forward",
          (tx, outcome) -> {
            tx.delete("note");
            tx.emit(Effect.call(outcome.body(Answer.class).forwardTo(), "/next", "{}"));
          });
    }

    private static Object write(Transaction tx, Note note) {
      tx.put("note", note.text(), Duration.ofMinutes(1));
      tx.emit(Effect.call("bank", "/notes", note).then(note.handler(), ""));
      if (note.text().isEmpty()) {
        throw Refusal.invalid("empty");
      }
      return note.text().repeat(2);
    }
  }

  private final Notes notes = new Notes();
  private final Sandbox semel = new Sandbox(notes, "bank", "mail");

  @Test
  void keysHaveTheirOwnRecords() {
    assertThat(semel.command("a", "write", new Note("hi", "forward")).json()).isEqualTo("\"hihi\"");
    assertThat(read("a") + " " + read("b")).isEqualTo("hi none");
  }

  @Test
  void aKeysRecordsCanBeListed() {
    List.of(5, 1, 4, 3).forEach(length -> semel.command("a", "name", length));
    semel.command("b", "name", 2);
    assertThat(semel.query("a", "names", Map.of()).json()).isEqualTo("[\"xxx\",\"xxxx\"]");
  }

  @Test
  void aRunThatFailsChangesNothing() {
    assertThatThrownBy(() -> semel.command("a", "write", new Note("", "forward")))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> semel.command("a", "write", "{\"text\":1}"))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> semel.command("a", "write", new Note("x".repeat(300_000), "forward")))
        .hasMessageContaining("at most");

    assertThat(read("a")).isEqualTo("none");
    assertThat(semel.calls()).isEmpty();
  }

  @Test
  void anOutcomeThatFailsLeavesItsCallOpenAndOneThatSucceedsClosesIt() {
    semel.command("a", "write", new Note("hi", "forward"));
    Call call = semel.call("bank", "/notes");

    assertThatThrownBy(() -> call.succeed(200, new Answer("fax")))
        .hasMessageContaining("no destination named fax");
    assertThat(read("a")).isEqualTo("hi");

    call.succeed(200, new Answer("bank"));
    assertThat(semel.calls()).hasToString("[bank /next]");
    assertThatThrownBy(call::succeed).hasMessageContaining("answered already");
  }

  @Test
  void anOutcomeHandlerMayCallADestinationThatItsCommandDidNotDeclare() {
    semel.command("a", "write", new Note("hi", "forward"));
    semel.call("bank", "/notes").succeed(200, new Answer("mail"));
    assertThat(semel.calls()).hasToString("[mail /next]");
  }

  @Test
  void anOutcomeHandlerIsToldWhetherItsAnswerWasCutShort() {
    assertThat(described(call -> call.refuseTruncated(402, "{\"err")))
        .isEqualTo("402 succeeded=false truncated=true {\"err");
    assertThat(described(call -> call.refuse(402, "{}")))
        .isEqualTo("402 succeeded=false truncated=false {}");
    assertThat(described(call -> call.succeedTruncated(201, "[1")))
        .isEqualTo("201 succeeded=true truncated=true [1");
    assertThat(semel.calls()).isEmpty();
  }

  @Test
  void anOutcomeWithoutItsHandlerWaits() {
    semel.command("a", "write", new Note("hi", "misspelt"));
    assertThatThrownBy(() -> semel.call("bank", "/notes").succeed())
        .hasMessage("notes has no outcome handler named misspelt");
    assertThat(semel.calls()).hasToString("[bank /notes]");
  }

  @Test
  void aRequestIsHeldToANodesLimits() {
    assertThatThrownBy(() -> read("")).hasMessage("a key has 1 to 1024 characters");
    assertThatThrownBy(() -> read("a\ud83d")).hasMessageContaining("surrogate");
    assertThatThrownBy(() -> semel.command("a", "write", new Note("x".repeat(300_000), "ignore")))
        .hasMessage("a command's body has at most 262144 bytes");
  }

  @Test
  void anOpenCallKeepsItsRecordsFromExpiring() {
    semel.command("a", "write", new Note("hi", "forward"));
    semel.advance(Duration.ofDays(1));
    assertThat(read("a")).isEqualTo("hi");
  }

  @Test
  void aLaterCallKeepsOnlyTheRecordThatItsRunNamed() {
    semel.command("a", "write", new Note("hi", "ignore"));
    semel.advance(Duration.ofDays(1));
    semel.command("a", "remind", new Note("note", "ignore"));
    semel.command("a", "remind", new Note("another", "ignore"));
    semel.calls().getFirst().succeed();
    assertThat(read("a")).isEqualTo("hi");
    semel.calls().getFirst().succeed();
    assertThat(read("a")).isEqualTo("none");
  }

  @Test
  void anOpenCallKeepsNothingOfAnotherKey() {
    semel.command("a", "write", new Note("hi", "forward"));
    semel.command("b", "write", new Note("ho", "ignore"));
    semel.calls().getLast().succeed();
    semel.advance(Duration.ofDays(1));
    assertThat(read("a") + " " + read("b")).isEqualTo("hi none");
  }

  @Test
  void aHandlerIsHeldToANodesRules() {
    assertThatThrownBy(() -> semel.command("a", "name", 2_000_000))
        .hasMessageContaining("at most 1048576 bytes");
    semel.command("a", "name", 1);
    assertThatThrownBy(() -> notes.leaked.delete("x"))
        .hasMessageContaining("after it has returned");
  }

  @Test
  void mistakesInTheTestAreNamed() {
    semel.command("a", "write", new Note("hi", "forward"));
    assertThatThrownBy(() -> semel.call("mail", "/")).hasMessageContaining("[bank /notes]");
    assertThatThrownBy(() -> semel.settle(call -> {})).hasMessageContaining("did not answer");
    assertThatThrownBy(
            () -> new Sandbox(new Notes()).command("a", "write", new Note("hi", "ignore")))
        .hasMessageContaining("no destination named bank");
    assertThatThrownBy(() -> new Sandbox(new Notes(), Map.of("colour", "red"), "bank"))
        .hasMessageContaining("colour");
  }

  private String described(Consumer<Call> answer) {
    semel.command("a", "write", new Note("hi", "describe"));
    answer.accept(semel.call("bank", "/notes"));
    return read("a");
  }

  private String read(String key) {
    return semel.query(key, "read").as(String.class);
  }
}
