package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.api.Effect;
import dev.semel.api.Transaction;
import dev.semel.engine.FrozenGroupsTest.FrozenEntry;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Limits;
import dev.semel.primary.request.GroupRequest;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Feature level 6 drew the keys of a timer's calls from its name. Build b3d71c79 wrote each log at
 * that level, and then charged two fees from timers in entries that are lost.
 */
class FrozenTimersTest {
  /** The log that is left, and the keys of the fees that the lost entries charged. */
  record Frozen(long wallMillis, List<FrozenEntry> log, List<String> keys) {}

  private static final File LOGS = new File("src/test/frozen/timers-of-level-6.json");

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final FakeServices.Service pay = group.services.get("pay");
  private final List<GroupRequest.Command> fees =
      Stream.of("1", "2").map(fee -> command(tx -> tx.emit(call("/fee", fee)))).toList();
  private final GroupRequest order = command(tx -> scheduleFees(tx, "fee"));

  FrozenTimersTest() {
    group.limits = Limits.DEFAULT.withStableNames(true);
    app.onOutcome = (tx, _) -> scheduleFees(tx, "at " + tx.now());
  }

  private static Effect call(String path, String body) {
    return Effect.call("pay", path, body.getBytes(UTF_8));
  }

  private GroupRequest.Command command(Consumer<Transaction> handler) {
    return app.command(
        tx -> {
          handler.accept(tx);
          return 0;
        });
  }

  private void scheduleFees(Transaction tx, String name) {
    for (int i = 0; i < fees.size(); i++) {
      tx.schedule(name + i, Duration.ofSeconds(1), "run", fees.get(i).body());
    }
  }

  private Frozen restore(String name) throws IOException {
    Frozen frozen =
        new ObjectMapper().readValue(LOGS, new TypeReference<Map<String, Frozen>>() {}).get(name);
    group.wallMillis = frozen.wallMillis();
    for (FrozenEntry entry : frozen.log()) {
      group.view = entry.view();
      group.commit = (int) group.append(entry.kind(), entry.body());
    }
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY).restore(frozen.log().size());
    pay.sent.clear();
    group.ask(new GroupRequest.SetTimersPaused(false));
    return frozen;
  }

  private List<String> keysOfFees() {
    group.runSeconds(10);
    return pay.sent.stream()
        .filter(it -> it.path().equals("/fee"))
        .map(it -> ((EffectCall.ThirdParty) it).idempotencyKey())
        .toList();
  }

  @Test
  void theTimersOfALostCommandsRetryDrawTheKeysOfItsFirstRun() throws IOException {
    Frozen frozen = restore("before the command");
    group.ask(order);

    assertThat(keysOfFees()).hasSize(2).containsExactlyInAnyOrderElementsOf(frozen.keys());
  }

  @Test
  void storedTimersKeepTheirKeys() throws IOException {
    Frozen frozen = restore("after the outcome");

    assertThat(keysOfFees()).hasSize(2).containsExactlyInAnyOrderElementsOf(frozen.keys());
    assertThat(group.unknownEffects()).isZero();
  }

  @Test
  void timersThatALostOutcomeHadNamedOtherwiseCallNothing() throws IOException {
    restore("before the outcome");

    assertThat(keysOfFees()).isEmpty();
    assertThat(group.unknownEffects()).isEqualTo(2);
  }
}
