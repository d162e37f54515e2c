package dev.semel.simulator.workload;

import dev.semel.client.Keys;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.ClientCommand;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends new commands, repeats and misuses old ones, and reads, without waiting for earlier answers.
 */
public final class Clients {
  private static final int KEYS_A_GROUP = 3;
  private static final int TRIES = 6;

  private final World world;
  private final Prng prng;
  private final Catalogues catalogues;
  private final FakeClient client;
  private final JavaClient javaClient;

  /** The share of requests that go through the Java client. */
  private final double javaShare;

  private final List<String> keys = new ArrayList<>();
  private final List<ClientCommand> placed = new ArrayList<>();
  private final List<ClientCommand> events = new ArrayList<>();

  /** The final commands that have yet to succeed, which none could once a misuse had its key. */
  private final Set<ClientCommand> mustSucceed = new HashSet<>();

  private boolean stopped;
  private int finalRequestsDue;

  public Clients(World world, Catalogues catalogues, FakeClient client, JavaClient javaClient) {
    this.world = world;
    this.prng = world.prng();
    this.catalogues = catalogues;
    this.client = client;
    this.javaClient = javaClient;
    this.javaShare = prng.oneOf(0.0, 0.3, 0.9);
    for (int group = 0; group < client.groups(); group++) {
      int wanted = group;
      Stream.iterate(0, number -> number + 1)
          .map(number -> "k" + number)
          .filter(key -> Keys.groupOf(key, client.groups()) == wanted)
          .limit(KEYS_A_GROUP)
          .forEach(keys::add);
    }
  }

  public void start(double requestsPerSecond) {
    long gapNanos = (long) (prng.nextDouble(2) * World.SECOND / requestsPerSecond);
    world.after(
        gapNanos,
        () -> {
          if (!stopped) {
            request();
            start(requestsPerSecond);
          }
        });
  }

  /** Many requests within a few milliseconds. */
  public void burst(int requests) {
    for (int i = 0; i < requests; i++) {
      world.after(prng.nextLong(10 * World.MILLI), this::request);
    }
  }

  /** See {@link FakeClient#sendOnlyReadsTo}. */
  public Runnable sendOnlyReadsTo(int node) {
    return client.sendOnlyReadsTo(node);
  }

  public void readEveryKeyAt(int node) {
    keys.forEach(key -> client.readAt(node, groupOf(key), query(key)));
  }

  /**
   * Ends the load with one more command and then one more read for each key, which are retried
   * until they succeed.
   */
  public void finish() {
    stopped = true;
    for (String key : keys) {
      finalRequestsDue++;
      ClientCommand last = newCommand(key);
      mustSucceed.add(last);
      place(
          last,
          Integer.MAX_VALUE,
          () -> {
            mustSucceed.remove(last);
            read(key, Integer.MAX_VALUE, () -> finalRequestsDue--);
          });
    }
  }

  public boolean isFinished() {
    return stopped && finalRequestsDue == 0;
  }

  private void request() {
    String key = prng.pick(keys);
    int roll = prng.nextInt(100);
    if (roll % 10 == 0) {
      deliverEvent(key, roll < 40);
    }
    if (roll < 30) {
      read(key, TRIES, () -> {});
    } else if (roll < 85 || placed.isEmpty()) {
      place(newCommand(key), TRIES, () -> {});
    } else if (roll < 98) {
      place(prng.pick(placed), TRIES, () -> {});
    } else {
      ClientCommand old = prng.pick(placed);
      place(mustSucceed.contains(old) ? old : misuseOf(old), TRIES, () -> {});
    }
  }

  /** A provider's second delivery of an event has other bytes than its first. */
  private void deliverEvent(String key, boolean isNew) {
    ClientCommand delivery =
        isNew || events.isEmpty()
            ? catalogues.clientCommands().add(it -> new ClientCommand(it, key, "event-" + it))
            : misuseOf(prng.pick(events));
    events.add(delivery);
    byte[] body = ChainApp.json(catalogues.clientCommands().tag(delivery.number()));
    GroupRequest event =
        new GroupRequest.Command(
                ChainApp.NAME, delivery.key(), ChainApp.COMMAND, delivery.idempotencyKey(), body, 0)
            .asEvent();
    client.send(groupOf(delivery.key()), event, delivery, TRIES, _ -> {});
  }

  /** Another command with the same idempotency key. Whichever comes second is refused. */
  private ClientCommand misuseOf(ClientCommand old) {
    return catalogues
        .clientCommands()
        .add(number -> new ClientCommand(number, old.key(), old.idempotencyKey()));
  }

  private ClientCommand newCommand(String key) {
    placed.add(
        catalogues
            .clientCommands()
            .add(number -> new ClientCommand(number, key, "once-" + number)));
    return placed.getLast();
  }

  private void place(ClientCommand clientCommand, int tries, Runnable then) {
    byte[] body = ChainApp.json(catalogues.clientCommands().tag(clientCommand.number()));
    long settleMillis = prng.chance(0.1) ? prng.between(1, 300) : 0;
    GroupRequest command =
        new GroupRequest.Command(
            ChainApp.NAME,
            clientCommand.key(),
            ChainApp.COMMAND,
            clientCommand.idempotencyKey(),
            body,
            settleMillis);
    send(clientCommand.key(), command, clientCommand, tries, then);
  }

  private void read(String key, int tries, Runnable then) {
    send(key, query(key), null, tries, then);
  }

  private void send(
      String key,
      GroupRequest request,
      @Nullable ClientCommand clientCommand,
      int tries,
      Runnable then) {
    if (prng.chance(javaShare)) {
      // The Java client repeats a call by itself, so only one that must succeed is made again.
      int calls = tries == TRIES ? 1 : tries;
      javaClient.send(request, clientCommand, prng.chance(0.4), calls, then);
    } else {
      client.send(groupOf(key), request, clientCommand, tries, _ -> then.run());
    }
  }

  private static GroupRequest query(String key) {
    return new GroupRequest.Query(ChainApp.NAME, key, ChainApp.QUERY, Map.of());
  }

  private int groupOf(String key) {
    return Keys.groupOf(key, client.groups());
  }
}
