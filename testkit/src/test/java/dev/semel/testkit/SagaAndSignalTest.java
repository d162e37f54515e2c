package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Saga;
import dev.semel.api.Settings;
import dev.semel.api.Signal;
import dev.semel.api.State;
import dev.semel.api.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An order that takes three steps at once, books, and then awaits its delivery. */
class SagaAndSignalTest implements Application {
  private static final State ORDER = new State("order", "new");

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    Saga saga =
        Saga.declare(registry, "order", (tx, refused) -> ORDER.enter(tx, "undone" + refused));
    Signal<String> delivery =
        Signal.declare(
            registry,
            "delivery",
            String.class,
            Set.of("bank"),
            (tx, by) -> {
              saga.commit(tx);
              ORDER.enter(tx, "signed by " + by);
            },
            tx -> undo(saga, tx));
    Saga.Step book =
        saga.step(
            "book",
            (_, _) -> Effect.call("bank", "/undo/book", 0).once("unbook"),
            (tx, booked) -> {
              if (booked.succeeded()) {
                delivery.await(tx, Duration.ofDays(3));
              } else {
                undo(saga, tx);
              }
            });
    Saga.Step hold =
        saga.step(
            "hold",
            (_, held) -> Effect.call("bank", "/undo/" + held.context(), 0),
            (tx, held) -> {
              if (!held.succeeded()) {
                undo(saga, tx);
              } else if (saga.openSteps(tx) == 0) {
                book.start(tx, Effect.call("bank", "/book", 0));
              }
            });
    registry.command(
        "place",
        byte[].class,
        Set.of("bank"),
        (tx, _) -> {
          List.of("a", "b", "c")
              .forEach(it -> hold.start(tx, Effect.call("bank", "/" + it, 0), it));
          return ORDER.enter(tx, "open");
        });
    registry.command("scan", String.class, delivery::give);
    registry.command(
        "cancel",
        byte[].class,
        Set.of("bank"),
        (tx, _) -> {
          if (ORDER.of(tx).equals("open")) {
            delivery.cancel(tx);
            undo(saga, tx);
          }
          return true;
        });
    registry.command(
        "unbook",
        byte[].class,
        Set.of("bank"),
        (tx, _) -> {
          tx.emit(Effect.call("bank", "/undo/book", 0).once("unbook"));
          return true;
        });
    registry.query("state", (key, _) -> ORDER.of(key));
    registry.query("names", (key, _) -> key.names("~saga", null, 10));
  }

  private static void undo(Saga saga, Transaction tx) {
    ORDER.enter(tx, "undoing");
    saga.undo(tx);
  }

  @Test
  void inEveryOrderOfEventsEachSuccessIsKeptOrUndoneLatestFirst() {
    Set<String> endings = new HashSet<>();
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      Sandbox shop = new Sandbox(this, "bank");
      List<String> done = new ArrayList<>();
      List<String> undone = new ArrayList<>();
      List<String> refused = new ArrayList<>();
      shop.command("k", "place", "{}");
      while (!shop.calls().isEmpty() || !shop.timers().isEmpty()) {
        switch (random.nextInt(16)) {
          case 0 -> shop.command("k", "cancel", "{}");
          case 1, 2 -> shop.command("k", "scan", "\"Ada\"");
          case 3 -> shop.advance(Duration.ofDays(4));
          default -> answerOne(shop, random, done, undone, refused);
        }
      }

      String state = shop.query("k", "state").as(String.class);
      endings.add(state.replaceAll("\\[.+]", "[some]"));
      if (state.equals("signed by Ada")) {
        assertThat(done).as("seed " + seed).hasSize(4);
        assertThat(undone).as("seed " + seed).isEmpty();
      } else {
        assertThat(state).as("seed " + seed).isEqualTo("undone" + refused);
        assertThat(undone).as("seed " + seed).isEqualTo(done.reversed());
      }
      assertThat(shop.query("k", "names").as(String[].class)).isEmpty();
    }
    assertThat(endings).containsOnly("signed by Ada", "undone[]", "undone[some]");
  }

  @Test
  void aValueThatComesEarlyEndsTheWaitAtOnce() {
    Sandbox shop = new Sandbox(this, "bank");
    shop.command("k", "place", "{}");

    assertThat(shop.command("k", "scan", "\"Ada\"").as(Boolean.class)).isFalse();
    shop.command("k", "scan", "\"Bo\"");
    shop.settle(Call::succeed);

    assertThat(shop.query("k", "state").as(String.class)).isEqualTo("signed by Ada");
    assertThat(shop.timers()).isEmpty();
  }

  @Test
  void anUndoWhoseNameIsTakenIsReportedAndNotSent() {
    Sandbox shop = new Sandbox(this, "bank");
    shop.command("k", "place", "{}");
    shop.command("k", "unbook", "{}");
    shop.settle(Call::succeed);

    shop.command("k", "cancel", "{}");

    assertThat(shop.settle(Call::succeed))
        .extracting(Call::path)
        .containsExactly("/undo/c", "/undo/b", "/undo/a");
    assertThat(shop.query("k", "state").as(String.class)).isEqualTo("undone[book]");
  }

  private static void answerOne(
      Sandbox shop, Random random, List<String> done, List<String> undone, List<String> refused) {
    if (shop.calls().isEmpty()) {
      return;
    }
    Call call = shop.calls().get(random.nextInt(shop.calls().size()));
    String what = call.path().substring(call.path().lastIndexOf('/') + 1);
    boolean isUndo = call.path().startsWith("/undo");
    if (isUndo) {
      assertThat(shop.calls()).hasSize(1);
      undone.add(what);
    }
    if (call.isCancelled() && random.nextBoolean()) {
      call.withdraw();
    } else if (random.nextInt(10) > 0) {
      done.addAll(isUndo ? List.of() : List.of(what));
      call.succeed();
    } else {
      refused.addAll(isUndo ? List.of(what.equals("book") ? what : "hold") : List.of());
      call.refuse(402);
    }
  }
}
