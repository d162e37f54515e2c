package dev.semel.simulator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.app.json.ValueJson;
import dev.semel.base.KeyGroups;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageState;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.MessageReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ChangeMessage;
import dev.semel.primary.request.GroupRequest.ChangeMessage.Verb;
import dev.semel.simulator.history.Catalogues;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The load of messages between keys: its clients, and an operator who cancels, repeats and
 * resolves.
 */
final class Errands {
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f", "g", "h");
  private static final int DEPTH = 3;

  final ErrandApp app;

  private final World world;
  private final Prng prng;
  private final History history;
  private final int groups;
  private final Supplier<EmittedEffect> newCall;
  private final List<Errand> all = new ArrayList<>();
  private final List<Errand> unacknowledged = new ArrayList<>();

  // What the latest history has last said of each key and each group.
  private final Map<String, Map<String, Integer>> notes = new TreeMap<>();
  private final Map<Integer, MessageCounts> counts = new TreeMap<>();

  /** Whether every archive that has been restored was complete. */
  private boolean complete = true;

  Errands(
      World world,
      History history,
      Catalogues catalogues,
      int groups,
      Supplier<EmittedEffect> newCall) {
    this.world = world;
    this.history = history;
    this.groups = groups;
    this.newCall = newCall;
    prng = world.prng();
    app = new ErrandApp(prng, catalogues, all, new MessagesOnce(history));
  }

  void add() {
    unacknowledged.add(draw(null, DEPTH));
  }

  /** Clients do not retry across a restore, since a command that was lost would then run again. */
  void onRestored(boolean wasComplete) {
    complete &= wasComplete;
    unacknowledged.clear();
  }

  void poll(Users users) {
    for (Errand errand : List.copyOf(unacknowledged)) {
      String number = Integer.toString(errand.number());
      users.ask(
          groupOf(errand.key()),
          new GroupRequest.Command(
              ErrandApp.NAME, errand.key(), MessagesOnce.RUN, number, number.getBytes(UTF_8), 0),
          reply ->
              unacknowledged.removeIf(
                  it -> it.number() == errand.number() && reply instanceof GroupReply.Done));
    }
    int group = prng.nextInt(groups);
    list(
        users,
        group,
        prng.oneOf(MessageState.STUCK, MessageState.UNKNOWN),
        list -> list.messages().forEach(it -> rule(users, it)));
  }

  /** Reads every key and group again, and returns what the last readings left to be done. */
  List<String> outstanding(Users users) {
    app.stopFailing();
    KEYS.forEach(key -> read(users, key, found -> notes.put(key, found)));
    IntStream.range(0, groups)
        .forEach(
            group ->
                list(users, group, MessageState.WAITING, list -> counts.put(group, list.counts())));
    if (notes.size() < KEYS.size() || counts.size() < groups || !unacknowledged.isEmpty()) {
      return List.of("a command or a read has had no answer");
    }
    Map<String, Integer> merged = new HashMap<>();
    notes.values().forEach(merged::putAll);
    return Stream.concat(
            all.stream()
                .filter(it -> complete && it.sender() == null)
                .flatMap(it -> MessagesOnce.mismatches(it, true, merged)),
            counts.values().stream()
                .filter(it -> !it.equals(MessageCounts.NONE))
                .map(MessageCounts::toString))
        .toList();
  }

  private void rule(Users users, MessageReport message) {
    MessageId id = MessageId.parse(message.id());
    Errand errand = all.get(Integer.parseInt(message.input()));
    if (MessageState.parse(message.state()) == MessageState.STUCK) {
      if (errand.isHeard() && prng.chance(0.3)) {
        change(users, new ChangeMessage(id, Verb.CANCEL, null), Rare.MESSAGE_CANCELLED);
      }
      return;
    } else if (complete) {
      history.fail(
          new Violation("a complete archive leaves no message unknown", message.toString()));
    }
    read(
        users,
        errand.key(),
        found -> {
          Integer run = found.get(MessagesOnce.RUN + errand.number());
          if (run == null) {
            change(users, new ChangeMessage(id, Verb.REPEAT, null), Rare.UNKNOWN_MESSAGE_SETTLED);
          } else {
            ServiceAnswer answer = new ServiceAnswer(true, 200, run.toString().getBytes(UTF_8));
            change(
                users, new ChangeMessage(id, Verb.RESOLVE, answer), Rare.UNKNOWN_MESSAGE_SETTLED);
          }
        });
  }

  private void change(Users users, ChangeMessage change, Rare branch) {
    users.ask(
        change.id().group(),
        change,
        reply -> {
          if (reply instanceof GroupReply.MessageList) {
            world.reached(branch);
          }
        });
  }

  private static void list(
      Users users, int group, MessageState state, Consumer<GroupReply.MessageList> then) {
    users.ask(
        group,
        new GroupRequest.ListMessages(state, null, 100),
        reply -> {
          if (reply instanceof GroupReply.MessageList list) {
            then.accept(list);
          }
        });
  }

  private void read(Users users, String key, Consumer<Map<String, Integer>> then) {
    users.ask(
        groupOf(key),
        new GroupRequest.Query(ErrandApp.NAME, key, ErrandApp.NOTES, Map.of()),
        reply -> {
          if (reply instanceof GroupReply.Done done) {
            then.accept(ValueJson.read(done.body(), ErrandApp.Notes.class).all());
          }
        });
  }

  private Errand draw(@Nullable String sender, int depth) {
    String key = prng.pick(KEYS);
    boolean isHeard = sender != null && prng.chance(0.8);
    EmittedEffect call = prng.chance(0.3) ? newCall.get() : null;
    List<Errand> sends =
        drawSome(key, depth, sender == null ? prng.between(1, 3) : prng.between(0, 1));
    List<Errand> afterCall = drawSome(key, depth, call == null ? 0 : prng.between(0, 1));
    List<Errand> afterAnswer = drawSome(sender, depth, isHeard ? prng.between(0, 1) : 0);
    all.add(new Errand(all.size(), sender, key, isHeard, sends, call, afterCall, afterAnswer));
    return all.getLast();
  }

  private List<Errand> drawSome(@Nullable String sender, int depth, int count) {
    return Stream.generate(() -> draw(sender, depth - 1)).limit(depth == 0 ? 0 : count).toList();
  }

  private int groupOf(String key) {
    return KeyGroups.groupOf(key, groups);
  }
}
