package dev.semel.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import dev.semel.api.State;
import dev.semel.api.Workflow;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The items and answers that a workflow keeps come back as they were, whatever their classes. */
class WorkflowValuesTest {
  record Share(String seller, long cents) {}

  record Masked(String iban) {
    @Override
    public String iban() {
      return "***";
    }
  }

  sealed interface Move {}

  record Charge(long cents) implements Move {}

  record Refund(long cents) implements Move {}

  /** Its JSON lacks what tells one from another. */
  static final class Opaque {
    public String getKind() {
      return "payout";
    }
  }

  record Hold(String id) {}

  record Seller(String name, Set<String> tags) {
    public boolean isLocal() {
      return true;
    }
  }

  record Basket(List<Seller> sellers) {}

  /** Its keys fail as under feature level 12, which stored no progress. */
  private record Market(String name) implements Application {
    @Override
    public void register(Registry app, Settings settings) {
      State state = new State("order", "new");
      var order = Workflow.declare(app, state, Basket.class, Set.of("bank"), "paid", "stuck");
      order.each("paying", Basket::sellers, (_, it) -> call("/pay/" + it.name), "unpaid");
      app.command("place", Basket.class, Set.of("bank"), order::start);
      app.command(
          "retry",
          byte[].class,
          Set.of("bank"),
          (tx, _) -> {
            tx.delete("~workflow/order/~progress");
            return order.retry(tx);
          });
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Applications have such records.
  record Label(String to, byte[] form) {}

  /** It is no record, so each comparison with a stored item writes its JSON. */
  static final class Counted {
    private final int number;
    private final AtomicInteger writes;

    Counted(int number, AtomicInteger writes) {
      this.number = number;
      this.writes = writes;
    }

    public int getNumber() {
      writes.incrementAndGet();
      return number;
    }
  }

  private record Shop(String name, Consumer<Workflow<Long>> stages) implements Application {
    @Override
    public void register(Registry app, Settings settings) {
      State state = new State("order", "new");
      var order = Workflow.declare(app, state, Long.class, Set.of("bank"), "paid", "stuck");
      stages.accept(order);
      app.command("place", Long.class, Set.of("bank"), order::start);
      app.command("retry", byte[].class, Set.of("bank"), (tx, _) -> order.retry(tx));
      app.command("cancel", byte[].class, Set.of("bank"), (tx, _) -> order.cancel(tx));
      app.query("state", (records, _) -> state.of(records));
    }
  }

  @Test
  void anItemThatNoJsonCanHoldIsFoundByItsValue() {
    var ann = Map.entry("ann", new LinkedHashSet<>(List.of(1L, 2L)));
    var bob = Map.entry("bob", Set.of(1L));
    var annAgain = Map.entry("ann", new LinkedHashSet<>(List.of(2L, 1L)));
    assertThat(retried(List.of(ann, bob), List.of(bob, annAgain))).isEqualTo(ann);

    ZonedDateTime utc = ZonedDateTime.parse("2027-01-01T00:00Z");
    List<List<?>> lookalikes =
        List.of(
            List.of(new Masked("GB1"), new Masked("GB2")),
            List.of(new Charge(5), new Refund(5)),
            List.of(List.of(1, 2), List.of(2, 1)),
            List.of(ZonedDateTime.parse("2027-01-01T00:00Z[Europe/London]"), utc));
    for (List<?> pair : lookalikes) {
      assertThat(retried(pair, pair.reversed())).isEqualTo(pair.getFirst());
    }
  }

  @Test
  void anItemThatIsNoLongerListedIsACopyOrFailsTheRun() {
    assertThat(retried(List.of(new Share("ann", 0)), List.of())).isEqualTo(new Share("ann", 0));
    var grouped = Map.entry(DayOfWeek.MONDAY, List.of(Set.of(1L), Map.of(2L, new Share("ann", 3))));
    assertThat(retried(List.of(grouped), List.of())).isEqualTo(grouped);
    for (Object item : List.of(new Masked("GB1"), Map.entry("ann", new Masked("GB1")))) {
      assertThatThrownBy(() -> retried(List.of(item), List.of(new Masked("GB2"))))
          .hasMessageContaining("no longer gives an item");
    }
  }

  @Test
  void itemsThatCannotBeToldApartAreRefusedBeforeAnyActs() {
    assertThatThrownBy(() -> retried(List.of(new Opaque(), new Opaque()), List.of()))
        .hasMessageContaining("look alike and are not equal");
  }

  @Test
  void itemsWithEqualArraysAreEqual() {
    List<Label> labels = Stream.generate(() -> new Label("ann", new byte[] {1})).limit(2).toList();
    assertThat(retried(labels, labels)).isSameAs(labels.getFirst());
    List<long[]> sums = List.of(new long[] {1}, new long[] {1});
    assertThat(retried(sums, List.of())).isEqualTo(new long[] {1});
    assertThatThrownBy(() -> retried(List.of(new byte[] {-1}), List.of()))
        .hasMessageContaining("no longer gives an item");
  }

  @Test
  void anUndoLooksAtOneItemIfTheOrderIsTheSame() {
    AtomicInteger writes = new AtomicInteger();
    List<Counted> items = IntStream.range(0, 32).mapToObj(it -> new Counted(it, writes)).toList();
    Sandbox shop =
        placed(it -> it.each("holding", _ -> items, (_, _) -> call("/h"), (_, _) -> call("/v")));
    writes.set(0);
    shop.settle(Call::succeed);
    assertThat(writes).hasValue(items.size());
  }

  @Test
  void undoingKeepsTheValueThatEndedAWait() {
    Sandbox shop =
        placed(
            order -> {
              Signal<String> bid = order.await("bidding", String.class, Duration.ofDays(1));
              order.step(
                  "charging",
                  (_, _) -> call("/charge"),
                  (tx, _) ->
                      call("/refund/" + order.resultOf(tx, "bidding", String.class).orElseThrow()));
              order.onEntered(
                  (tx, state) -> {
                    if (!state.startsWith("cancel")) {
                      bid.give(tx, state.equals("bidding") ? "ann" : "bob");
                    }
                  });
            });
    shop.command("k", "cancel", "0");
    assertThat(shop.settle(Call::succeed)).map(Call::path).endsWith("/refund/ann");
  }

  @Test
  void aFailureOfLevel12IsRetriedThoughItsItemsWriteOtherJson() {
    Sandbox market = new Sandbox(new Market("market"), "bank");
    String sellers = "{'sellers':[{'name':'ann','tags':['x']},{'name':'bob','tags':[]}]}";
    market.command("k", "place", sellers.replace('\'', '"').getBytes(UTF_8));
    market.call("bank", "/pay/ann").succeed();
    market.call("bank", "/pay/bob").refuse(402);
    market.command("k", "retry", "0");
    assertThat(market.calls()).map(Call::path).containsExactly("/pay/bob");
  }

  @Test
  void largeItemsDoNotUseUpTheRunsLimit() {
    List<String> items = IntStream.range(0, 32).mapToObj(it -> it + "x".repeat(100_000)).toList();
    assertThat(retried(items, items.reversed())).isEqualTo(items.getFirst());
  }

  @Test
  void anAnswerWithMoreFieldsThanItsClassCanBeStored() {
    Sandbox shop =
        placed(
            order -> {
              order.step("holding", (_, _) -> call("/hold"), (_, _) -> call("/void"));
              order.step(
                  "capturing",
                  (tx, _) -> {
                    Hold hold = order.resultOf(tx, "holding", Hold.class).orElseThrow();
                    tx.put("hold", hold);
                    return call("/capture/" + hold.id);
                  },
                  "unpaid");
            });
    shop.call("bank", "/hold").succeed(200, Map.of("id", "h1", "amount", 900));
    shop.call("bank", "/capture/h1").succeed();
    assertThat(shop.query("k", "state").as(String.class)).isEqualTo("paid");
  }

  @Test
  void thirtyTwoLongAnswersEachReachTheirOwnUndo() {
    List<Integer> places = IntStream.range(0, 32).boxed().toList();
    Sandbox shop =
        placed(
            order -> {
              order.each(
                  "holding",
                  _ -> places,
                  (_, it) -> call("/hold/" + it),
                  (tx, it) ->
                      call(
                          "/void/"
                              + it
                              + order.resultOf(tx, "holding", Hold.class).orElseThrow().id));
              order.await("shipping", Long.class, Duration.ofDays(1));
            });
    for (int it : places) {
      shop.call("bank", "/hold/" + it)
          .succeed(200, Map.of("id", "-" + it, "more", "x".repeat(60_000)));
    }
    shop.command("k", "cancel", "0");
    assertThat(shop.settle(Call::succeed))
        .map(Call::path)
        .isEqualTo(places.reversed().stream().map(it -> "/void/" + it + "-" + it).toList());
  }

  /** Refuses the first of some items, and returns the item that a retry gives to other code. */
  private static Object retried(List<?> first, List<?> later) {
    List<Object> given = new ArrayList<>();
    Workflow.Action<Object> pay =
        (_, item) -> {
          given.add(item);
          return call("/pay");
        };
    Sandbox shop = placed(order -> order.each("paying", _ -> List.copyOf(first), pay, "unpaid"));
    shop.calls().getFirst().refuse(402);
    shop.settle(Call::succeed);
    shop.deploy(new Shop("shop", it -> it.each("paying", _ -> List.copyOf(later), pay, "unpaid")));
    shop.command("k", "retry", "0");
    assertThat(given).hasSize(first.size() + 1);
    return given.getLast();
  }

  private static Sandbox placed(Consumer<Workflow<Long>> stages) {
    Sandbox shop = new Sandbox(new Shop("shop", stages), "bank");
    shop.command("k", "place", 1L);
    return shop;
  }

  private static Effect call(String path) {
    return Effect.call("bank", path, 0);
  }
}
