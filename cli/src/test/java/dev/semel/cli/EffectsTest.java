package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.api.Harness;
import dev.semel.cli.api.OnHarness;
import dev.semel.http.HttpRequest;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.map.StatusJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code semel effects} and {@code semel destinations}. */
class EffectsTest extends OnHarness {
  /**
   * A node that an earlier test restarted soon gets groups back, and a new primary judges open
   * effects afresh. A node that stays short of processor time gets none, so the wait has an end.
   */
  @BeforeEach
  void awaitBalance() throws Exception {
    long giveUpNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    nodes.cluster.await(
        status -> {
          LongSummaryStatistics led =
              status.answers().keySet().stream().mapToLong(status::ledBy).summaryStatistics();
          return status.healthy()
              && (led.getMax() - led.getMin() <= 1 || System.nanoTime() - giveUpNanos > 0);
        });
  }

  @Test
  void anUnknownEffectIsListedShownAndResolvedOnce(@TempDir Path folder) throws Exception {
    String id = nodes.emit("resolved%1B", "it", "/lost-once");
    awaitDecidable(id);

    assertThat(semel("effects", "list", "--stuck").succeeded().out())
        .contains(id, "/lost-once", "unknown", "500")
        .doesNotContain("\033");
    semel("effects", "resolve", id).exitedWith(2);
    Path saved = Files.writeString(folder.resolve("answer"), "\uFEFF{\"why\": \"ø\"}\r\n");
    assertThat(
            semel("effects", "resolve", id, "--refused", "--body", "@absent").exitedWith(2).err())
        .contains("absent: there is no such file");
    assertThat(semel("effects", "resolve", id, "--refused").exitedWith(2).err())
        .contains("--refused --expect unknown");
    semel(
            "effects",
            "resolve",
            id,
            "--refused",
            "--expect=unknown",
            "--status=402",
            "--body",
            "@" + saved)
        .succeeded();

    assertThat(nodes.get(2, "/v1/apps/outbox/resolved%1B/outcome?name=it").bodyText())
        .contains("refused", "402", "{\"why\":\"ø\"}");
    assertThat(semel("effects", "resolve", id, "--succeeded").exitedWith(2).err()).contains(id);
    assertThat(semel("effects", "list").succeeded().out()).doesNotContain(id);
    assertThat(nodes.calls).containsOnlyOnce("/lost-once");
  }

  @Test
  void aSuccessWhoseAnswerIsReadIsResolvedOnlyWithAWordOnItsBody() throws Exception {
    String chain =
        "{'effects':[{'destination':'sms','path':'/lost-read','then':[{'name':'next',"
            + "'destination':'sms','path':'/after/{id}','fill':{'path.id':'id'}}]}]}";
    List<String> ids = new ArrayList<>();
    for (String key : List.of("given", "none")) {
      HttpRequest request = nodes.command("/v1/apps/outbox/" + key + "/transact", chain);
      ids.add(Harness.json(nodes.send(1, true, request)).at("/effects/0").asText());
      awaitDecidable(ids.getLast());
    }
    String id = ids.getFirst();

    assertThat(semel("effects", "show", id).succeeded().out())
        .contains(id + " --succeeded --body @FILE", "--no-body");
    assertThat(semel("effects", "resolve", id, "--succeeded").exitedWith(2).err())
        .contains("may read the answer", "--body", "--no-body");
    assertThat(
            semel("effects", "resolve", id, "--succeeded", "--no-body", "--body={}")
                .exitedWith(2)
                .err())
        .contains("not both");
    String resolve = "/v1/effects/" + id + "/resolve?outcome=succeeded";
    HttpRequest bare = HttpRequest.post(resolve, nodes.asOperator(), new byte[0]);
    assertThat(nodes.send(nodes.primaryOf("given"), false, bare).bodyText()).contains("body=none");

    semel("effects", "resolve", id, "--succeeded", "--body={\"id\":\"a1\"}").succeeded();
    semel("effects", "resolve", ids.getLast(), "--succeeded", "--no-body").succeeded();

    eventually(() -> assertThat(nodes.calls).contains("/after/a1"));
    eventually(
        () ->
            assertThat(nodes.get(2, "/v1/apps/outbox/none/outcome?name=next").bodyText())
                .contains("withdrawn"));
  }

  @Test
  void aListIsResolvedEffectByEffectAndAMistypedOneChangesNothing(@TempDir Path folder)
      throws Exception {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      ids.add(nodes.emit("many-" + i, "it", "/lost-many"));
    }
    for (String id : ids) {
      awaitDecidable(id);
    }
    String saved = "\uFEFF\"%s\",\r\n%s\r\n\r\n".formatted(ids.get(0), ids.get(1));
    String list = "@" + Files.writeString(folder.resolve("ids.csv"), saved);

    assertThat(semel("effects", "resolve", list, "42", "--succeeded").exitedWith(2).err())
        .contains("looks like");
    assertThat(json("effects", "show", list).findValuesAsText("state"))
        .containsExactly("unknown", "unknown");
    assertThat(semel("effects", "resolve", list, "--succeeded").succeeded().out())
        .contains("Done for 2 of 2");
    assertThat(
            semel("effects", "resolve", list, ids.get(2), "--refused", "--expect=unknown")
                .exitedWith(2)
                .out())
        .contains("Done for 1 of 3", "Failed for [" + ids.get(0));

    for (int i = 0; i < 3; i++) {
      assertThat(nodes.get(2, "/v1/apps/outbox/many-" + i + "/outcome?name=it").bodyText())
          .contains(i < 2 ? "succeeded" : "refused")
          .doesNotContain("{}");
    }
    assertThat(Collections.frequency(nodes.calls, "/lost-many")).isEqualTo(3);
  }

  @Test
  void onlyRepeatSendsAnUnknownEffectAgainAndOnlyOnceForEachLook() throws Exception {
    String id = nodes.emit("retried", "it", "/lost-twice");
    awaitDecidable(id);

    assertThat(semel("effects", "retry", id).exitedWith(2).err())
        .contains("is unknown", "MAY HAVE ACTED", "semel effects repeat " + id);
    assertThat(json("effects", "show", id).get("repeats").asInt()).isZero();
    assertThat(json("effects", "repeat", id).get("mayHaveActed").asBoolean()).isTrue();

    eventually(() -> assertThat(Collections.frequency(nodes.calls, "/lost-twice")).isEqualTo(2));
    awaitDecidable(id);
    assertThat(semel("effects", "repeat", id).exitedWith(2).err())
        .contains("semel effects repeat " + id + " --repeats 1");
    semel("effects", "resolve", id, "--refused", "--expect=unknown").exitedWith(2);
    assertThat(Collections.frequency(nodes.calls, "/lost-twice")).isEqualTo(2);
    String resolve = "/v1/effects/" + id + "/resolve?outcome=succeeded&repeats=1";
    HttpRequest request = HttpRequest.post(resolve, nodes.asOperator(), new byte[0]);
    int backup = nodes.backupOf("retried");
    // A change is forwarded only once, and a restarted node's first TLS handshake may be too slow.
    awaitAnswer(backup, "/v1/effects/" + id);
    assertThat(nodes.send(backup, false, request).bodyText()).contains("closed");
  }

  @Test
  void aPauseHoldsEffectsThroughAFailOverUntilItIsResumed() throws Exception {
    assertThat(semel("destinations", "pause", "sms").succeeded().out()).contains("4 of 4");
    List<String> ids =
        List.of(
            nodes.emit("held", "a", "/ok"),
            nodes.emit("held", "b", "/ok"),
            nodes.emit("held", "c", "/ok"));
    nodes.cluster.start(nodes.primaryOf("held"));
    nodes.cluster.await(ClusterStatus::healthy);

    assertThat(semel("effects", "show", ids.get(0)).succeeded().out()).contains("paused");
    JsonNode page = json("effects", "list", "--after=" + ids.get(0), "--limit=1");
    assertThat(page.findValuesAsText("id")).containsExactly(ids.get(1));
    assertThat(page.get("more").asBoolean()).isTrue();
    assertThat(semel("effects", "resolve", ids.get(0), "--succeeded").exitedWith(2).err())
        .contains("is waiting", "has not acted", "--refused --expect waiting");
    assertThat(nodes.calls).doesNotContain("/ok");

    assertThat(json("destinations", "resume", "sms").get("groups")).hasSize(4);
    eventually(() -> assertThat(Collections.frequency(nodes.calls, "/ok")).isEqualTo(3));
  }

  @Test
  void aRefusedMessageIsListedAndDiscarded(@TempDir Path folder) throws Exception {
    String message = "{'key': 'KEY', 'transact': {'expectedVersion': 0}}";
    String effects =
        Stream.of("m1", "m2", "m3", "m3")
            .map(key -> message.replace("KEY", key))
            .toList()
            .toString();
    HttpRequest command =
        nodes.command(
            "/v1/apps/outbox/sender/transact?wait=settled",
            ("{'effects': " + effects + "}").replace('\'', '"'));
    assertThat(nodes.send(1, false, command).status()).isEqualTo(200);
    assertThat(nodes.get(2, "/v1/apps/outbox/m3/version").bodyText()).contains("\"version\":1");

    assertThat(semel("messages", "list").succeeded().out())
        .contains("1 refused", "outbox/sender", "outbox/m3/transact", "the version is 1, not 0");
    String id = semel("messages", "list", "--state=refused", "--ids").succeeded().out().strip();
    String list = "@" + Files.writeString(folder.resolve("ids"), id);
    assertThat(semel("messages", "cancel", id).exitedWith(2).err()).contains("no stuck message");
    assertThat(semel("messages", "list", "--state=lost").exitedWith(2).err())
        .contains("outcome-pending");
    assertThat(semel("messages", "discard", list, "--expect=refused").succeeded().out())
        .contains("Done for 1 of 1 messages");
    assertThat(semel("messages", "list").succeeded().out()).contains("No such messages");
  }

  @Test
  void mistakesAreNamedAndExitWith2() {
    assertThat(semel("destinations", "pause", "smss").exitedWith(2).err()).contains("smss");
    assertThat(semel("effects", "list", "--destination=smss").exitedWith(2).err()).contains("smss");
    assertThat(semel("effects", "list", "--group=4").exitedWith(2).err()).contains("0 to 3");
    assertThat(semel("destinations", "pause", "sms", "--group=4").exitedWith(2).err())
        .contains("0 to 3");
    assertThat(semel("destinations", "--group=4", "pause", "sms").exitedWith(2).err())
        .contains("0 to 3");
    assertThat(semel("effects", "list", "--limit=0").exitedWith(2).err()).contains("1 to 1000");
    assertThat(semel("effects", "show", "42").exitedWith(2).err()).contains("looks like");
    String absent = "000000000000-0-1-1";
    semel("effects", "show", absent).exitedWith(2);
    assertThat(semel("effects", "discard", absent).exitedWith(2).err()).contains("--expect");
    assertThat(semel("effects", "discard", absent, "--expect=stuck").exitedWith(2).err())
        .contains("outcome-pending");
    assertThat(semel("effects", "repeat", absent, "--repeats=-1").exitedWith(2).err())
        .contains("repeats must be");
    String large = "--body=" + "x".repeat((64 << 10) + 1);
    assertThat(semel("effects", "resolve", absent, "--refused", large).exitedWith(2).err())
        .contains("65536 bytes");
    assertThat(semel("destinations", "clear-alarm", "smss", "--alarm=the").exitedWith(2).err())
        .contains("smss");
    semel("destinations", "clear-alarm", "sms", "--alarm= ").exitedWith(2);
    assertThat(semel("destinations", "discard-refusals", "smss").exitedWith(2).err())
        .contains("smss");
  }

  @Test
  void groupsWithoutAMajorityAreNamedAndExitWith1() throws Exception {
    nodes.cluster.node(1).kill();
    nodes.cluster.node(2).kill();
    try {
      assertThat(semel("effects", "list").exitedWith(1).out()).contains("Failed in groups [0");
      JsonNode listed = json(semel("effects", "list", "--json").exitedWith(1));
      assertThat(listed.get("failures").fieldNames())
          .toIterable()
          .containsExactly("0", "1", "2", "3");
      assertThat(semel("destinations", "resume", "sms").exitedWith(1).out()).contains("0 of 4");
    } finally {
      nodes.cluster.start(1);
      nodes.cluster.start(2);
      nodes.cluster.await(ClusterStatus::healthy);
    }
  }

  private void awaitState(String id, String state) {
    eventually(
        () -> assertThat(json("effects", "show", id).get("state").asText()).isEqualTo(state));
  }

  private Run semel(String... arguments) {
    return Run.on(nodes.cluster, arguments);
  }

  private JsonNode json(String... arguments) {
    String[] all = Arrays.copyOf(arguments, arguments.length + 1);
    all[arguments.length] = "--json";
    return json(semel(all).succeeded());
  }

  private static JsonNode json(Run run) {
    return StatusJson.read(run.out().getBytes(UTF_8), JsonNode.class);
  }

  /** Waits until the effect is unknown, and the service can no longer be working on its call. */
  private void awaitDecidable(String id) throws Exception {
    awaitState(id, "unknown");
    eventually(
        () ->
            assertThat(json("effects", "show", id).get("detail").asText())
                .doesNotContain("may still be working"));
  }
}
