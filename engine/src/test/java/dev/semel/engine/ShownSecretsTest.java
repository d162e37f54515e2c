package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Tracking;
import dev.semel.format.AppKey;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A service quotes the request's credential in its answer. */
class ShownSecretsTest implements Application {
  private static final String SECRET = "sk_0123456789";

  private final TestGroup group = new TestGroup(1);
  private boolean fails;

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry plain, Settings settings) {
    Registry registry = new Tracking().history(Duration.ofDays(1)).on(plain);
    registry.command(
        "call",
        Integer.class,
        Set.of("pay"),
        (tx, _) -> {
          tx.emit(Effect.call("pay", "/", 1).then("heard"));
          return 0;
        });
    registry.outcome(
        "heard",
        (_, outcome) -> {
          if (fails) {
            throw new IllegalStateException(new String(outcome.body(byte[].class), UTF_8));
          }
        });
  }

  private void call() {
    group.applications = List.of(this);
    group.services.mask = it -> new String(it, UTF_8).replace(SECRET, "***").getBytes(UTF_8);
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    group.services.get("pay").instead =
        _ ->
            FakeServices.response(
                402, "{\"error\":\"not " + SECRET + "\"}", "idempotent-replayed", "true");
    group.ask(new GroupRequest.Command("shop", "ann", "call", "k", "1".getBytes(UTF_8), 0));
    group.runSeconds(3);
  }

  @Test
  void theKeysHistoryHidesIt() {
    call();

    GroupReply reply =
        group.ask(new GroupRequest.ListRecords(AppKey.of("shop", "ann"), "", null, 100));

    assertThat(((GroupReply.RecordList) reply).records())
        .map(it -> new String(it.value(), UTF_8))
        .anyMatch(it -> it.contains("not ***"))
        .noneMatch(it -> it.contains(SECRET));
  }

  @Test
  void theFeedHidesIt() {
    call();
    List<RecordReport> exported = new ArrayList<>();
    String cursor = "";
    for (int pages = 0; pages < 6; pages++) {
      var page = (GroupReply.Changes) group.ask(new GroupRequest.ReadChanges("", cursor));
      exported.addAll(page.records());
      cursor = page.cursor();
      group.checkpoint();
    }

    assertThat(exported)
        .map(it -> new String(it.value(), UTF_8))
        .anyMatch(it -> it.contains("not ***"))
        .noneMatch(it -> it.contains(SECRET));
  }

  @Test
  void aFailedHandlersDetailHidesIt() {
    fails = true;
    call();

    assertThat(group.ask(new GroupRequest.ListEffects(null, false, null, 9)))
        .asString()
        .contains("not ***")
        .doesNotContain(SECRET);
  }
}
