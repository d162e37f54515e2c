package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.api.Harness;
import dev.semel.cli.api.OnHarness;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyAndFeedTest extends OnHarness {
  @Test
  void aKeyShowsAllThatWaitsForItAndNoSecret() throws Exception {
    String key = "zoë/1?";
    transact(
        key,
        """
        {'put': {'order': {'cents': 12345678901234567890.10}},
         'effects': [{'destination': 'sms', 'path': '/lost', 'body': {'to': '555'}},
                     {'key': 'stock', 'transact': {'expectedVersion': 99}}],
         'schedule': {'remind': {'after': '1h', 'transact': {}}}}""");
    String target = "/v1/keys/outbox/" + RouteRequest.encode(key);

    eventually(
        () -> {
          JsonNode shown = Harness.json(nodes.get(nodes.backupOf(key), target));
          assertThat(shown.at("/effects/0/state").asText()).isEqualTo("unknown");
          assertThat(shown.at("/messages/0/state").asText()).isEqualTo("refused");
        });
    assertThat(Run.on(nodes.cluster, "key", "show", "outbox", key).succeeded().out())
        .contains(
            "12345678901234567890.10",
            "\"555\"",
            "HTTP 500",
            "luck with Bearer ***",
            "remind",
            "outbox/stock")
        .doesNotContain("4711\"", "sk_harness");
    assertThat(Run.on(nodes.cluster, "key", "show", "outbox", "zoë").succeeded().out())
        .contains("Nothing was found");
    assertThat(nodes.send(1, true, HttpRequest.get(target, nodes.asClient())).status())
        .isEqualTo(403);
  }

  @Test
  void theClustersOwnRecordsAreNotShown() throws Exception {
    for (String target :
        new String[] {"/v1/keys/semel/cluster", "/v1/keys/semel/cluster/records"}) {
      for (int node = 1; node <= 3; node++) {
        assertThat(nodes.get(node, target).status()).isEqualTo(404);
      }
    }
  }

  @Test
  void theOutboxListsRecordsPageByPage() throws Exception {
    transact("pages", "{'put': {'b1': 1, 'b2': [2], 'b3': 3, 'a': 0, 'c': 4}}");
    String target = "/v1/apps/outbox/pages/records?prefix=b&limit=2";

    assertThat(Harness.json(nodes.get(1, target)).get("result"))
        .hasToString(
            "{'version':1,'records':[{'name':'b1','value':1},{'name':'b2','value':[2]}],'more':true}"
                .replace('\'', '"'));
    JsonNode rest = Harness.json(nodes.get(2, target + "&after=b2")).get("result");
    assertThat(rest.findValuesAsText("name")).containsExactly("b3");
    assertThat(rest.get("more").asBoolean()).isFalse();
  }

  @Test
  void theFeedHasATokenOfItsOwn() throws Exception {
    Headers feed =
        Headers.of("authorization", "Bearer " + nodes.credentials.feedTokens().getFirst());
    for (int node = 1; node <= 3; node++) {
      assertThat(nodes.send(node, true, HttpRequest.get("/v1/groups/0/changes", feed)).status())
          .isEqualTo(200);
    }
    assertThat(
            nodes.send(1, true, HttpRequest.get("/v1/groups/0/changes", nodes.asClient())).status())
        .isEqualTo(403);
    assertThat(nodes.send(1, true, HttpRequest.get("/v1/apps/outbox/a/version", feed)).status())
        .isEqualTo(403);
  }

  @Test
  void anExportThatWasCutAnywhereGoesOnWithEachChangeOnce(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("all.jsonl");
    transact("first", "{'put': {'cursor': {'group':\r\n1, 'cursor': 'x'}, 'old': 1}}");
    export(file).succeeded();
    transact("first", "{'delete': ['old']}");
    transact("second", "{'put': {'new': 2}}");
    long before = Files.size(file);
    export(file).succeeded();
    byte[] whole = Files.readAllBytes(file);
    List<String> changes = changesIn(file);
    assertThat(changes)
        .anyMatch(it -> it.endsWith("\"first\",\"name\":\"rold\",\"deleted\":true}"))
        .anyMatch(it -> it.endsWith("\"second\",\"name\":\"rnew\",\"value\":2}"))
        .noneMatch(it -> it.contains("\"app\":\"semel\""));

    for (long length :
        List.of(before - 1, before + 30, (before + whole.length) / 2, whole.length - 2L)) {
      Files.write(file, Arrays.copyOf(whole, (int) length));
      export(file).succeeded();
      assertThat(changesIn(file)).containsExactlyInAnyOrderElementsOf(changes);
    }
    Path other = Files.writeString(folder.resolve("notes.txt"), "mine");
    export(other).exitedWith(2);
    assertThat(other).hasContent("mine");
  }

  private Run export(Path file) {
    return Run.on(nodes.cluster, "export", "--output", file.toString());
  }

  private static List<String> changesIn(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> StatusJson.read(line.getBytes(UTF_8), JsonNode.class).has("name"))
        .toList();
  }

  private void transact(String key, String json) throws IOException {
    HttpResponse response =
        nodes.send(
            1,
            true,
            nodes.command("/v1/apps/outbox/" + RouteRequest.encode(key) + "/transact", json));
    assertThat(response.status()).as(response.bodyText()).isEqualTo(200);
  }
}
