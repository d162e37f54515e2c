package dev.semel.engine;

import dev.semel.api.Application;
import dev.semel.api.CommandHandler;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.app.json.ValueJson;
import dev.semel.base.KeyGroups;
import dev.semel.format.message.MessageState;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.MessageReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** Three groups that exchange messages, whose batches a test can lose, hold and repeat. */
abstract class ThreeGroups {
  static final int GROUPS = 3;

  record Batch(int from, int to, byte[] bytes) {}

  /** Sends the command to each of the keys. */
  record Send(List<String> keys, String command, String handler) {}

  final List<TestGroup> groups = new ArrayList<>();
  final List<Batch> travelling = new ArrayList<>();
  final List<Batch> delivered = new ArrayList<>();
  final Set<Integer> deaf = new HashSet<>();
  final Map<String, CommandHandler<Integer>> commands = new HashMap<>();
  boolean outcomesFail;
  int firstLevel = Engine.FEATURE_LEVEL;

  final Application app =
      new Application() {
        @Override
        public String name() {
          return "shop";
        }

        @Override
        public void register(Registry registry, Settings settings) {
          registry.command(
              "send",
              Send.class,
              Set.of(),
              (tx, send) -> {
                for (String key : send.keys()) {
                  Effect message = Effect.send("shop", key, send.command(), 1);
                  tx.emit(send.handler().isEmpty() ? message : message.then(send.handler(), key));
                }
                return 0;
              });
          registry.outcome(
              "heard",
              (tx, outcome) -> {
                if (outcomesFail) {
                  throw new IllegalStateException("a bug");
                }
                add(tx, "heard", 1);
                tx.put("status", outcome.status());
                tx.put("reply", outcome.succeeded() ? outcome.body(Integer.class) : -1);
                tx.put("kept", tx.get("brief", Integer.class).orElse(0));
              });
          registry.query(
              "get", (records, query) -> records.get(query.get("name"), Integer.class).orElse(0));
          declare(registry);
          commands.forEach(
              (name, handler) -> registry.command(name, Integer.class, Set.of("pay"), handler));
        }
      };

  @BeforeEach
  void createGroups() {
    commands.put("add", (tx, amount) -> add(tx, "sum", amount));
    commands.put(
        "refuse",
        (_, _) -> {
          throw Refusal.conflict("sold out");
        });
    commands.put(
        "pay",
        (tx, amount) -> {
          tx.emit(Effect.call("pay", "/charges", amount));
          return add(tx, "sum", amount);
        });
    for (int number = 0; number < GROUPS; number++) {
      TestGroup group = new TestGroup(number);
      group.number = number;
      group.groupCount = GROUPS;
      group.featureLevel = firstLevel;
      group.post = (batch, to) -> travelling.add(new Batch(group.number, to, batch));
      group.applications = List.of(app);
      group.limits = Limits.DEFAULT.withLittleMemory(4);
      groups.add(group);
    }
    newViews();
  }

  /** Adds a test's own declarations. */
  void declare(Registry registry) {}

  void runWithCheckpoints(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      run(100);
      groups.forEach(TestGroup::checkpoint);
    }
  }

  static Set<String> keysSentBy(TestGroup group) {
    return group.services.get("pay").sent.stream()
        .map(it -> ((EffectCall.ThirdParty) it).idempotencyKey())
        .collect(Collectors.toSet());
  }

  static int add(Transaction tx, String name, int amount) {
    int sum = tx.get(name, Integer.class).orElse(0) + amount;
    tx.put(name, sum);
    return sum;
  }

  /** Group 0 sends the command to a key in each of these groups. No time passes. */
  GroupReply send(String command, int... targets) {
    List<String> keys = IntStream.of(targets).mapToObj(ThreeGroups::keyIn).toList();
    CompletableFuture<GroupReply> reply =
        groups.get(0).submit(request(new Send(keys, command, "heard"), 0));
    run(0);
    return reply.getNow(null);
  }

  GroupRequest request(Send send, long settleMillis) {
    String idempotencyKey = "key" + groups.get(0).random.nextLong();
    return new GroupRequest.Command(
        "shop", keyIn(0), "send", idempotencyKey, ValueJson.writePlain(send), settleMillis);
  }

  int read(int group, String name) {
    return Integer.parseInt(
        TestGroup.body(
            groups
                .get(group)
                .ask(new GroupRequest.Query("shop", keyIn(group), "get", Map.of("name", name)))));
  }

  List<MessageReport> list(int group, MessageState state) {
    return ((GroupReply.MessageList)
            groups.get(group).ask(new GroupRequest.ListMessages(state, null, 100)))
        .messages();
  }

  MessageCounts counts(int group) {
    return groups.get(group).primary.report().messages();
  }

  void newViews() {
    groups.forEach(TestGroup::newView);
  }

  void run(int millis) {
    for (int passed = 0; ; passed += 10) {
      do {
        List<Batch> batches = travelling.stream().filter(it -> !deaf.contains(it.to)).toList();
        travelling.clear();
        delivered.addAll(batches);
        batches.forEach(it -> groups.get(it.to).primary.receive(it.from, it.bytes));
        groups.forEach(TestGroup::drain);
      } while (!travelling.isEmpty());
      if (passed >= millis) {
        return;
      }
      groups.forEach(TestGroup::tick);
    }
  }

  static String keyIn(int group) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "key" + i)
        .filter(key -> KeyGroups.groupOf(key, GROUPS) == group)
        .findFirst()
        .orElseThrow();
  }
}
