package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The libraries of the API on real nodes. */
class LibrariesTest extends BazaarTest {
  private static final List<String> STATES = List.of("held", "failed", "done");
  private static final int ROUNDS = 9;

  @Test
  void historiesListsAndTheOrderOfEventsAreExactThroughKills() throws Exception {
    Random random = new Random(1);
    Map<String, List<String>> moves = new TreeMap<>();
    for (int round = 0; round < ROUNDS; round++) {
      List<CompletableFuture<?>> open = new ArrayList<>();
      for (int number = 0; number < 150; number++) {
        String state = STATES.get(random.nextInt(STATES.size()));
        moves.computeIfAbsent("order-" + number, _ -> new ArrayList<>()).add(state);
        open.add(run("order-" + number, "move", state));
      }
      if (round % 3 == 1) {
        open.getFirst().join();
        cluster.start(round / 3 + 1);
      }
      open.forEach(CompletableFuture::join);
      if (round % 3 == 2) {
        cluster.await(ClusterStatus::healthy);
      }
    }

    List<String> events = IntStream.rangeClosed(1, ROUNDS).mapToObj(it -> "/events/" + it).toList();
    eventually(() -> moves.keySet().forEach(key -> assertThat(actions.get(key)).hasSize(ROUNDS)));
    assertThat(actions.values()).containsOnly(events);
    for (String state : List.of("held", "failed")) {
      List<String> keys =
          moves.keySet().stream().filter(it -> moves.get(it).getLast().equals(state)).toList();
      eventually(() -> assertThat(keysIn(state)).containsExactlyInAnyOrderElementsOf(keys));
    }
    for (String key : moves.keySet().stream().limit(20).toList()) {
      eventually(() -> assertThat(history(key)).hasSize(2 * ROUNDS));
      assertThat(history(key))
          .filteredOn(it -> it.startsWith("move client"))
          .extracting(it -> it.replaceFirst(".*order -> ", ""))
          .isEqualTo(moves.get(key));
    }
  }

  @Test
  void aRepairRunsOnceOnEachListedKeyAndAPurgeErasesItsTraces() throws Exception {
    List<String> keys = List.of("old", " two\nlines\" ", "zoë/😀", "@at");
    for (String key : keys) {
      run(key, "move", "failed").join();
      Thread.sleep(20);
    }
    run("fine", "move", "held").join();
    eventually(() -> assertThat(keysIn("failed")).isEqualTo(keys));
    assertThat(
            asSupport("keys", "list", "bazaar", "--state=failed", "--older-than=1h").path("keys"))
        .isEmpty();
    assertThat(
            asSupport("keys", "list", "bazaar", "--state=failed", "--limit=3")
                .path("more")
                .asBoolean())
        .isTrue();
    Path file =
        Files.writeString(
            folder.resolve("keys"),
            Run.on(cluster, "keys", "list", "bazaar", "--state=failed", "--keys")
                .succeeded()
                .out());

    assertThat(
            Run.on(cluster, "send", "bazaar", "capture", "@" + file, "--id=1", "--as=support")
                .exitedWith(1)
                .out())
        .contains("lacks the right");
    Run.on(cluster, "send", "bazaar", "capture", "old", "--id=1", "--as=ann").succeeded();
    assertThat(
            Run.on(cluster, "send", "bazaar", "capture", "@" + file, "fine", "--id=1", "--as=ann")
                .exitedWith(3)
                .out())
        .contains("4 ran it, 1 refused", "the order is held");
    eventually(() -> assertThat(keysIn("failed")).isEmpty());
    run("late", "move", "failed").join();
    eventually(() -> assertThat(keysIn("failed")).hasSize(1));
    assertThat(
            Run.on(cluster, "send", "bazaar", "capture", "--state=failed", "--id=1", "--as=ann")
                .succeeded()
                .out())
        .contains("1 ran it");

    for (String key : keys) {
      eventually(() -> assertThat(history(key)).hasSize(5));
      assertThat(actions.get(key)).containsExactlyInAnyOrder("/events/1", "/captures");
    }
    assertThat(history("old"))
        .filteredOn(it -> !it.startsWith("~sequence"))
        .extracting(it -> it.replaceFirst(" at .*", ""))
        .containsExactly(
            "move client calls bus /events/1; order -> failed",
            "capture client calls bus /captures; order -> capturing",
            "captured succeeded sets the timer close to run close",
            "close timer order -> paid");
    assertThat(Run.on(cluster, "key", "history", "bazaar", "old").succeeded().out())
        .contains("captured \"again\"", "succeeded 200", "the answer was " + ANSWER);

    run("fine", "forget", "").join();
    assertThat(history("fine")).isEmpty();
    eventually(() -> assertThat(keysIn("held")).isEmpty());
  }

  @Test
  void aRepeatedSendGetsPastKeysThatHaveTheirFinalAnswers() {
    List<String> keys = IntStream.range(0, 25).mapToObj(it -> "sent-" + it).toList();
    send(keys.subList(0, 12), "\"held\"").succeeded();
    keys.subList(0, 12).forEach(key -> run(key, "forget", "").join());
    send(keys.subList(12, 24), "\"done\"").succeeded();

    assertThat(send(keys, "\"held\"").exitedWith(3).out())
        .contains("1 ran it, 12 refused", "12 had answered before they were purged");
  }

  private Run send(List<String> keys, String input) {
    Stream<String> fixed = Stream.of("send", "bazaar", "move", "--id=2", "--input=" + input);
    return Run.on(cluster, Stream.concat(fixed, keys.stream()).toArray(String[]::new));
  }

  @Test
  void theStatusNamesARefusedMessageAndTheLogARefusedTimersKey() throws Exception {
    run("subscription-1", "nag", "").join();

    eventually(
        () -> {
          assertThat(Run.on(cluster, "status").out())
              .contains("semel messages list --state refused");
          assertThat(cluster.node(1).output() + cluster.node(2).output() + cluster.node(3).output())
              .contains("the timer nag of bazaar/subscription-1", "409: the order is new");
        });
  }

  @Test
  void sagasSignalsAndSchedulesGoOnThroughAKill() throws Exception {
    assertThat(run("ann", "subscribe", "0 6 * * MONDAY").join().refusal()).contains("MONDAY");
    assertThat(run("ann", "subscribe", "* * * * *").join().status()).isEqualTo(200);
    List<String> early = IntStream.range(0, 50).mapToObj(it -> "early-" + it).toList();
    List<String> never = IntStream.range(0, 50).mapToObj(it -> "never-" + it).toList();
    early.stream().map(it -> run(it, "scan", "held")).toList().forEach(CompletableFuture::join);
    var booked =
        Stream.concat(early.stream(), never.stream()).map(it -> run(it, "book", "")).toList();
    booked.getFirst().join();
    cluster.start(1);

    eventually(() -> assertThat(keysIn("held")).containsExactlyInAnyOrderElementsOf(early));
    eventually(() -> assertThat(keysIn("failed")).containsExactlyInAnyOrderElementsOf(never));
    assertThat(early).map(actions::get).containsOnly(List.of("/hold", "/book"));
    assertThat(never)
        .map(actions::get)
        .containsOnly(List.of("/hold", "/book", "/unbook", "/release"));
    eventually(
        () -> {
          JsonNode key = asSupport("key", "show", "bazaar", "ann");
          assertThat(key.path("messages").toString()).contains("refused", "the order is new");
          assertThat(key.path("timers").findValuesAsText("name"))
              .containsExactly("~schedule/renewal");
        });
  }

  @Test
  void joinsGoOnThroughAKill() throws Exception {
    List<String> quoted = IntStream.range(0, 50).mapToObj(it -> "quoted-" + it).toList();
    List<String> trips = IntStream.range(0, 50).mapToObj(it -> "trip-" + it).toList();
    var started =
        Stream.concat(
                quoted.stream().map(it -> run(it, "quote", "")),
                trips.stream().map(it -> run(it, "reserve", "")))
            .toList();
    started.getFirst().join();
    cluster.start(1);

    eventually(() -> assertThat(keysIn("failed")).containsExactlyInAnyOrderElementsOf(trips));
    for (String key : trips) {
      assertThat(actions.get(key).subList(0, 2)).containsExactlyInAnyOrder("/hold", "/book");
      assertThat(actions.get(key)).hasSize(4).endsWith("/unbook", "/release");
    }
    for (String key : quoted) {
      eventually(
          () ->
              assertThat(actions.get(key))
                  .containsExactlyInAnyOrder("/a", "/b", "/quoted/q0-200/q1-409/q2-200"));
    }
  }

  @Test
  void aWaitingCallThatADroppedHistoryMadeIsNotMadeAgainByANewCommandsChain() throws Exception {
    operate("timers", "pause");
    run("order", "remind", "").join();
    run("trip", "book", "").join();
    eventually(() -> assertThat(timersOf("trip")).hasSize(1));
    Thread.sleep(500);
    Instant time = Instant.now();
    Thread.sleep(500);
    operate("timers", "resume");
    List<String> undone = List.of("/hold", "/book", "/unbook", "/release");
    eventually(
        () -> assertThat(actions).isEqualTo(Map.of("order", List.of("/reminder"), "trip", undone)));
    // Each call waits for the archive, so once this one is made, the archive has the others' ends.
    run("last", "move", "held").join();
    eventually(() -> assertThat(actions).containsKey("last"));

    restoreAt(time);
    run("trip", "cancel", "").join();
    eventually(() -> assertThat(unknown("path")).containsExactly("/unbook"));
    operate("effects", "resolve", unknown("id").getFirst(), "--succeeded", "--no-body");
    // The reminder's timer fires again, and now its call must wait behind a new one.
    operate("destinations", "pause", "bus");
    run("order", "move", "held").join();
    operate("timers", "resume");
    eventually(() -> assertThat(timersOf("order")).isEmpty());
    operate("destinations", "resume", "bus");

    eventually(
        () ->
            assertThat(unknown("path"))
                .as("with the actions %s", actions)
                .containsExactlyInAnyOrder("/release", "/reminder"));
    assertThat(actions.get("trip")).isEqualTo(undone);
    assertThat(actions.get("order")).containsExactly("/reminder", "/events/1");
  }

  @Test
  void listsAgreeWithTheirKeysAfterAnArchiveHasLostOneNodesUploads() throws Exception {
    List<String> keys = IntStream.range(0, 60).mapToObj(it -> "order-" + it).toList();
    moveAndArchive(keys, "held", 1);
    List<Path> before = archivedStreams();
    moveAndArchive(keys, "failed", 2);
    stopCluster();
    List<Path> later = archivedStreams().stream().filter(it -> !before.contains(it)).toList();
    Map<Path, List<Path>> byStream = later.stream().collect(groupingBy(Path::getParent));
    for (Path lost : Collections.max(byStream.values(), Comparator.comparingInt(List::size))) {
      Files.delete(lost);
    }

    restore("--incomplete");

    Map<String, List<String>> byState = keys.stream().collect(groupingBy(this::stateOf));
    assertThat(byState).containsOnlyKeys("held", "failed");
    byState.forEach(
        (state, own) -> assertThat(keysIn(state)).containsExactlyInAnyOrderElementsOf(own));
  }

  @Test
  void aMisspeltApplicationOrStateIsRefusedWithItsCause() {
    assertThat(Run.on(cluster, "keys", "list", "bazaar", "--state=hled").exitedWith(2).err())
        .contains("bazaar does not list the state hled", "failed, held");
    assertThat(Run.on(cluster, "keys", "list", "bazar", "--state=held").exitedWith(2).err())
        .contains("no application is named bazar");
    assertThat(Run.on(cluster, "key", "history", "bazar", "order").exitedWith(2).err())
        .contains("no application is named bazar");
    assertThat(Run.on(cluster, "key", "history", "outbox", "order").exitedWith(2).err())
        .contains("outbox keeps no history");
    assertThat(keysIn("held")).isEmpty();
    assertThat(history("order")).isEmpty();
  }

  /** Each call waits for the archive, so once it is made, the archive has its move. */
  private void moveAndArchive(List<String> keys, String state, int moves) {
    keys.stream().map(it -> run(it, "move", state)).toList().forEach(CompletableFuture::join);
    eventually(() -> keys.forEach(key -> assertThat(actions.get(key)).hasSize(moves)));
    eventually(() -> assertThat(keysIn(state)).hasSameSizeAs(keys));
  }

  private List<Path> archivedStreams() throws IOException {
    try (Stream<Path> all = Files.walk(folder.resolve("archive"))) {
      return all.filter(it -> it.toString().contains("/streams/") && Files.isRegularFile(it))
          .toList();
    }
  }

  private String stateOf(String key) {
    return asSupport("key", "show", "bazaar", key).findParents("name").stream()
        .filter(it -> it.path("name").asText().equals("order"))
        .map(it -> it.path("value").path("text").asText().replace("\"", ""))
        .findAny()
        .orElseThrow();
  }

  private JsonNode timersOf(String key) {
    return asSupport("key", "show", "bazaar", key).path("timers");
  }

  private List<String> unknown(String field) {
    String out = Run.on(cluster, "effects", "list", "--json").succeeded().out();
    return StatusJson.read(out.getBytes(UTF_8), JsonNode.class).findParents("state").stream()
        .filter(it -> it.path("state").asText().equals("unknown"))
        .map(it -> it.path(field).asText())
        .toList();
  }

  private List<String> history(String key) {
    return asSupport("key", "history", "bazaar", key)
        .path("runs")
        .valueStream()
        .map(
            run ->
                String.join(
                    " ",
                    run.path("ran").asText(),
                    run.path("cause").asText(),
                    String.join(
                        "; ", run.path("did").valueStream().map(JsonNode::asText).toList())))
        .toList();
  }
}
