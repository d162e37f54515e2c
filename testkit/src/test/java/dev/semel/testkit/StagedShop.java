package dev.semel.testkit;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.State;
import dev.semel.api.Transaction;
import dev.semel.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** The workflow that a {@code deploy} of {@code workflow-cases.txt} declares. */
record StagedShop(List<String> parts, Random random) implements Application {
  record Basket(List<String> items) {}

  private static final State ORDER = new State("order", "new");
  private static final Set<String> CALLS = Set.of("bank");
  private static final String PROGRESS = "~workflow/order/~progress";

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry app, Settings settings) {
    Workflow<Basket> order = Workflow.declare(app, ORDER, Basket.class, CALLS, "done", "stuck");
    parts.forEach(part -> declare(app, order, part));
    app.command("place", Basket.class, CALLS, order::start);
    app.command("cancel", byte[].class, CALLS, (tx, _) -> order.cancel(tx));
    app.command("retry", byte[].class, CALLS, (tx, _) -> order.retry(tx));
    app.command("enter", String.class, ORDER::enter);
    app.command("vouch", byte[].class, (tx, _) -> put(tx, "~workflow/order/~same-order", true));
    app.command(
        "rewind",
        byte[].class,
        (tx, json) -> {
          tx.delete(PROGRESS);
          return json.length > "{}".length() && put(tx, PROGRESS, json);
        });
    app.query("progress", (it, _) -> it.get(PROGRESS, byte[].class).orElse(new byte[0]));
    app.query("state", (records, _) -> ORDER.of(records));
  }

  private void declare(Registry app, Workflow<Basket> order, String part) {
    String[] words = part.split("[:>]", -1);
    List<String> nameAndOmitted = List.of(words[1].split("-", -1));
    String name = nameAndOmitted.getFirst();
    BiFunction<Transaction, String, Effect> undo =
        (tx, path) ->
            call(
                order.resultOf(tx, name, String.class).orElse("").equals(path)
                    ? "un" + path
                    : "wrong");
    switch (words[0]) {
      case "wait" ->
          app.command(
              "give-" + name,
              Boolean.class,
              CALLS,
              order.await(name, Boolean.class, Duration.ofDays(1))::give);
      case "step" -> {
        if (words.length > 2) {
          order.step(name, (_, _) -> call(name), words[2]);
        } else {
          order.step(name, (_, _) -> call(name), (tx, _) -> undo.apply(tx, name));
        }
      }
      case "each", "list" -> {
        var items = itemsWithout(nameAndOmitted.stream().skip(1).toList(), words[0].equals("each"));
        Workflow.Action<String> action = (_, it) -> call(name + "/" + it);
        if (words.length > 2) {
          order.each(name, items, action, words[2]);
        } else {
          order.each(name, items, action, (tx, it) -> undo.apply(tx, name + "/" + it));
        }
      }
      case "cancels" -> onEntered(order, name, order::cancel);
      case "purges" -> onEntered(order, name, Transaction::purge);
      default -> throw new IllegalArgumentException(part);
    }
  }

  private Function<Basket, List<String>> itemsWithout(List<String> omitted, boolean shuffles) {
    if (omitted.isEmpty() && !shuffles) {
      return Basket::items;
    }
    return basket -> {
      List<String> items = new ArrayList<>(basket.items);
      items.removeAll(omitted);
      if (shuffles) {
        Collections.shuffle(items, random);
      }
      return items;
    };
  }

  private static void onEntered(Workflow<?> order, String state, Consumer<Transaction> action) {
    order.onEntered(
        (tx, entered) -> {
          if (entered.equals(state)) {
            action.accept(tx);
          }
        });
  }

  private static boolean put(Transaction tx, String name, Object value) {
    tx.put(name, value);
    return true;
  }

  private static Effect call(String path) {
    return Effect.call("bank", "/" + path, 0);
  }
}
