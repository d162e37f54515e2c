package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import dev.semel.api.State;
import dev.semel.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WorkflowTest implements Application {
  record Basket(List<String> items) {}

  private static final State ORDER = new State("order", "new");
  private static final Set<String> CALLS = Set.of("bank");

  private final List<String> states = new ArrayList<>();
  private Consumer<Workflow<Basket>> moreStages = _ -> {};
  private final Sandbox shop = new Sandbox(this, "bank");

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry app, Settings settings) {
    Workflow<Basket> order = Workflow.declare(app, ORDER, Basket.class, CALLS, "paid", "stuck");
    order.step(
        "holding",
        (_, _) -> call("hold"),
        (tx, _) -> call("void/" + order.resultOf(tx, "holding", Integer.class).orElseThrow()));
    order.each(
        "taking", Basket::items, (_, it) -> call("take/" + it), (_, it) -> call("put/" + it));
    Signal<String> scan = order.await("shipping", String.class, Duration.ofDays(3));
    order.each("paying", Basket::items, (_, it) -> call("pay/" + it), "unpaid");
    moreStages.accept(order);
    order.onEntered((_, state) -> states.add(state));
    app.command("place", Basket.class, CALLS, order::start);
    app.command("scan", String.class, CALLS, scan::give);
    app.command("cancel", byte[].class, CALLS, (tx, _) -> order.cancel(tx));
    app.command("retry", byte[].class, CALLS, (tx, _) -> order.retry(tx));
  }

  @Test
  void aFinalStageCannotBeCancelledAndRetriesOnlyWhatWasRefused() {
    shop.command("k", "scan", "\"early\"");
    place("a", "b", "c");
    succeed("take/c", "take/a", "take/b", "pay/a");
    shop.call("bank", "/pay/b").refuse(402);
    assertRefused("retry", "paying");
    assertRefused("cancel", "paying");
    succeed("pay/c");
    assertRefused("cancel", "unpaid");

    shop.command("k", "retry", "0");
    succeed("pay/b");

    assertThat(shop.calls()).isEmpty();
    assertThat(states)
        .containsExactly("holding", "taking", "shipping", "paying", "unpaid", "paying", "paid");
    assertRefused("retry", "paid");
  }

  @Test
  void aRefusedItemUndoesTheOthersEvenIfTheyAnswerLater() {
    place("a", "b", "c");
    succeed("take/a");
    shop.call("bank", "/take/b").refuse(409);
    succeed("take/c", "put/c", "put/a", "void/7");

    assertThat(shop.calls()).isEmpty();
    assertThat(states).containsExactly("holding", "taking", "cancelling", "cancelled");
  }

  @Test
  void aWaitThatTimesOutUndoesAllAndARefusedUndoIsNotCalledCancelled() {
    place();
    shop.advance(Duration.ofDays(4));
    shop.command("k", "scan", "\"late\"");
    shop.call("bank", "/void/7").refuse(402);

    assertThat(shop.calls()).isEmpty();
    assertThat(states).containsExactly("holding", "taking", "shipping", "cancelling", "stuck");
    assertRefused("retry", "stuck");
  }

  @Test
  void aCancelledWaitTakesNoSignal() {
    place();
    shop.command("k", "cancel", "0");
    shop.command("k", "scan", "\"late\"");
    succeed("void/7");

    assertThat(shop.timers()).isEmpty();
    assertThat(states).endsWith("shipping", "cancelling", "cancelled");
  }

  @Test
  void aListenerDoesNotHearOfAStageThatAnEarlierOneHasCancelled() {
    moreStages =
        order ->
            order.onEntered(
                (tx, state) -> {
                  if (state.equals("holding")) {
                    var _ = order.cancel(tx);
                  }
                });
    new Sandbox(this, "bank").command("k", "place", new Basket(List.of()));

    assertThat(states).containsExactly("cancelling", "cancelled");
  }

  @Test
  void stagesThatCannotWorkAreRefusedAtTheirDeclaration() {
    moreStages = order -> order.await("waiting", String.class, Duration.ofDays(1));
    assertThatThrownBy(() -> new Sandbox(this, "bank")).hasStackTraceContaining("before the final");
    moreStages = order -> order.step("paid", (_, _) -> call("x"), "unpaid");
    assertThatThrownBy(() -> new Sandbox(this, "bank")).hasStackTraceContaining("state of its own");
  }

  private void place(String... items) {
    shop.command("k", "place", new Basket(List.of(items)));
    shop.call("bank", "/hold").succeed(200, 7);
  }

  private void succeed(String... paths) {
    for (String path : paths) {
      shop.call("bank", "/" + path).succeed();
    }
  }

  private void assertRefused(String command, String state) {
    assertThatThrownBy(() -> shop.command("k", command, "0"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("the order is " + state);
  }

  private static Effect call(String path) {
    return Effect.call("bank", "/" + path, 0);
  }
}
