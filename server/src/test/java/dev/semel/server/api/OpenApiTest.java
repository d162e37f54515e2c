package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.primary.report.Counters;
import dev.semel.server.admin.AddressChanges;
import dev.semel.server.admin.AdminRoutes;
import dev.semel.server.admin.Healer;
import dev.semel.server.admin.Readiness;
import dev.semel.server.admin.ReleaseRoutes;
import dev.semel.server.admin.TakeOverRoutes;
import dev.semel.server.deploy.DeploymentRoutes;
import dev.semel.server.intake.PeerRoutes;
import dev.semel.server.intake.WebhookRoutes;
import dev.semel.server.monitor.Monitor;
import dev.semel.server.monitor.TlsMetrics;
import dev.semel.server.security.TlsWatch;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

/** The published OpenAPI file. The tests of the command also hold real responses against it. */
class OpenApiTest {
  private static final Path FILE = Path.of("../docs/openapi.yaml");
  private static final JsonNode SPEC = read();
  private static final Set<String> PAGE =
      Set.of("GET /", "GET /status.css", "GET /status.js", "GET /page.js", "GET /key.js");

  @Test
  void isValid() throws Exception {
    var parsed = new OpenAPIV3Parser().readContents(Files.readString(FILE));

    assertThat(parsed.getMessages()).isEmpty();
    assertThat(parsed.getOpenAPI().getPaths()).isNotEmpty();
  }

  @Test
  void describesExactlyTheRoutesAndWhoMayUseThem() {
    Router router = new Router(Tokens.NONE);
    new Api(null, null).addTo(router);
    new WebhookRoutes(List.of(), null, null, null, null, null).addTo(router);
    PeerRoutes.publish(List.of(), router);
    new DeploymentRoutes(null, null, null).addTo(router);
    new ReleaseRoutes(null, null).addTo(router);
    new TakeOverRoutes(() -> null, () -> null).addTo(router);
    new AdminRoutes(null, null, null).addTo(router);
    new Readiness(null, null, null).addTo(router, null);
    new Healer(1, "", 0, null, null, null, null).addTo(router, null);
    new AddressChanges(null, null, null, null, null, null).addTo(router);

    new Monitor(
            () -> null,
            new Counters(),
            new TlsMetrics(new TlsWatch(), () -> Instant.MAX),
            Runnable::run)
        .watch(router, null);
    Map<String, Access> served = router.routes();
    served.keySet().removeAll(PAGE);

    Map<String, Access> described = new HashMap<>();
    for (var path : SPEC.get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        if (operation.getKey().equals("parameters")) {
          continue;
        }
        String method = operation.getKey().toUpperCase(Locale.ROOT);
        Access access = access(method, path.getKey(), operation.getValue().path("security"));
        if (path.getKey().matches("/v1/apps/outbox/\\{key}/[^/]+")) {
          // The built-in outbox is served by the routes of any application.
          assertThat(served)
              .as(path.getKey())
              .containsEntry(method + " /v1/apps/{app}/{key}/{name}", access);
        } else {
          described.put(method + " " + path.getKey(), access);
        }
      }
    }
    assertThat(described).containsExactlyInAnyOrderEntriesOf(served);
  }

  @Test
  void listsEveryProblem() {
    JsonNode codes = SPEC.at("/components/schemas/Problem/properties/code/enum");

    assertThat(codes.valueStream().map(JsonNode::asText).filter(it -> !it.equals("refused")))
        .containsExactlyElementsOf(Arrays.stream(Problem.values()).map(Problem::code).toList());
  }

  private static JsonNode read() {
    try {
      return ReplyJson.JSON.valueToTree(new Yaml().load(Files.readString(FILE)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Access access(String method, String path, JsonNode security) {
    if (security.isMissingNode()) {
      Access ofApp = method.equals("GET") ? Access.QUERY : Access.RUN;
      return path.startsWith("/v1/apps/") ? ofApp : Access.CLIENT;
    }
    switch (security.findPath("namedToken").path(0).asText()) {
      case "show" -> {
        return Access.SHOW;
      }
      case "repair" -> {
        return Access.REPAIR;
      }
      case "deploy" -> {
        Access ofJar = security.path(1).has("nodeToken") ? Access.DOWNLOAD : Access.UPLOAD;
        return path.startsWith("/v1/jars/") ? ofJar : Access.DEPLOY;
      }
      default -> {}
    }
    if (security.path(0).has("monitorToken")) {
      return Access.MONITOR;
    }
    if (security.path(0).has("feedToken")) {
      return Access.FEED;
    }
    if (security.path(1).has("nodeToken")) {
      return Access.NODE;
    }
    return security.path(0).has("operatorToken") ? Access.OPERATOR : Access.OPEN;
  }
}
