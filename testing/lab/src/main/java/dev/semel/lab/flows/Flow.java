package dev.semel.lab.flows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.server.map.StatusJson;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One order, as its customer, its courier and the partner see it. Thread-safe. */
final class Flow {
  private static final byte[] NO_INPUT = "{}".getBytes(UTF_8);

  final String key;
  final String item;
  private final int count;
  private final boolean declined;

  // How long the customer and the courier take, or null for ever.
  private final @Nullable Duration payDelay;
  private final @Nullable Duration courierDelay;

  private final long placedNanos = System.nanoTime();
  private final Map<String, FlowAudit.Act> actsByKey = new ConcurrentHashMap<>();

  /** The commands that have been answered, in order, and whether each was last accepted. */
  private final Map<String, Boolean> answers = new LinkedHashMap<>();

  Flow(String key, String item, RandomGenerator random) {
    this.key = key;
    this.item = item;
    count = random.nextInt(1, 4);
    declined = random.nextDouble() < 0.03;
    payDelay = drawDelay(random);
    courierDelay = drawDelay(random);
  }

  /** A tenth never come, and a fifth come so close to the time-out that they race with it. */
  private static @Nullable Duration drawDelay(RandomGenerator random) {
    int roll = random.nextInt(10);
    long millis = Grocer.TIMEOUT.toMillis();
    return roll == 0
        ? null
        : Duration.ofMillis(
            roll <= 2 ? millis + random.nextInt(-50, 100) : random.nextLong(millis));
  }

  /** Plays the customer. */
  void order(SemelClient client) throws InterruptedException {
    send(client, "place");
    if (payDelay != null) {
      Thread.sleep(payDelay);
      send(client, "pay");
    }
  }

  /** Plays the courier. */
  void deliver(Courier courier) throws InterruptedException {
    if (courierDelay != null) {
      Thread.sleep(courierDelay);
      report(courier);
    }
  }

  private synchronized void report(Courier courier) throws InterruptedException {
    answers.put("delivered", courier.report(key));
  }

  /** Records a call, and returns whether its key is new. */
  boolean act(String idempotencyKey, String path) {
    return actsByKey.putIfAbsent(idempotencyKey, new FlowAudit.Act(path, System.nanoTime()))
        == null;
  }

  /** The status that the partner gave under this key, if it has acted on it. */
  Optional<Integer> answerTo(String idempotencyKey) {
    return Optional.ofNullable(actsByKey.get(idempotencyKey)).map(act -> statusOf(act.path()));
  }

  int statusOf(String path) {
    return declined && path.equals("/charge") ? 402 : 200;
  }

  /** Sends again what has been answered, as a client must after a restore. */
  synchronized void repeat(SemelClient client, Courier courier) throws InterruptedException {
    for (String command : List.copyOf(answers.keySet())) {
      if (command.equals("delivered")) {
        report(courier);
      } else {
        send(client, command);
      }
    }
  }

  synchronized FlowAudit.Trace trace(SemelClient client) throws InterruptedException {
    String state = Patient.read(client, Call.query(Grocer.NAME, key, "state")).replace("\"", "");
    return new FlowAudit.Trace(
        key,
        item,
        count,
        placedNanos,
        answers.getOrDefault("pay", false),
        declined,
        answers.getOrDefault("delivered", false),
        List.copyOf(actsByKey.values()),
        state);
  }

  private synchronized void send(SemelClient client, String command) throws InterruptedException {
    byte[] body =
        command.equals("place") ? StatusJson.write(new Grocer.Basket(item, count)) : NO_INPUT;
    answers.put(
        command,
        Patient.ask(client, Call.command(Grocer.NAME, key, command, command, body)).status()
            == 200);
  }
}
