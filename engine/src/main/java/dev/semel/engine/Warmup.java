package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.base.Invariant;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Limits;
import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes a made-up group through commands, effects, a take-over and reads, all in memory.
 *
 * <p>A backup runs none of this code, and its first run in a process is spent loading and linking
 * classes. Without a warm-up, the clients of a node's first primary would wait for that.
 */
public final class Warmup {
  private static final String NAME = "warmup";
  private static final int KEYS = 20;
  private static final byte[] BASKET =
      "{\"note\":\"ring twice\",\"gift\":true,\"lines\":[{\"item\":\"tea\",\"cents\":250}]}"
          .getBytes(UTF_8);

  record Line(String item, long cents) {}

  record Basket(String note, boolean gift, List<Line> lines) {}

  private Warmup() {}

  /** It touches nothing outside itself, so any thread may run it. */
  public static void run() {
    Engine engine =
        new Engine(
            List.of(new Shop()), Map.of(), List.of(Destination.fenced(NAME)), Limits.DEFAULT);
    InMemoryGroup group = new InMemoryGroup();
    List<GroupReply> replies = new ArrayList<>();

    GroupEngine first = group.elect(engine);
    group.holdOutcomes();
    for (int key = 0; key < KEYS; key++) {
      first.submit(
          new GroupRequest.Command(NAME, "k" + key, "buy", "once", BASKET, 0), replies::add);
      group.runUntilIdle();
    }
    first.quiesce();
    first.close();

    GroupEngine second = group.elect(engine);
    for (int key = 0; key < KEYS; key++) {
      second.submit(new GroupRequest.Query(NAME, "k" + key, "paid", Map.of()), replies::add);
      group.runUntilIdle();
    }
    second.close();

    long served =
        replies.stream()
            .filter(reply -> reply instanceof GroupReply.Done done && done.status() == 200)
            .count();
    Invariant.check(served == 2 * KEYS, "every warm-up request is served");
  }

  private static final class Shop implements Application {
    @Override
    public String name() {
      return NAME;
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command("buy", Basket.class, Set.of(NAME), Shop::buy);
      registry.outcome(
          "charged",
          (transaction, outcome) -> {
            transaction.put("paid", transaction.get("basket", Basket.class).orElseThrow());
            transaction.emit(Effect.call(NAME, "/deliver", outcome.context()));
          });
      registry.query("paid", (records, _) -> records.get("paid", Basket.class).orElseThrow());
    }

    private static Basket buy(Transaction transaction, Basket basket) {
      transaction.put("basket", basket, Duration.ofDays(1));
      transaction.emit(Effect.call(NAME, "/charge", basket).then("charged", basket.note()));
      return basket;
    }
  }
}
