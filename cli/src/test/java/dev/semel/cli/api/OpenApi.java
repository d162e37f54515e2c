package dev.semel.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.yaml.snakeyaml.Yaml;

/** The published OpenAPI file, as a judge of real responses. */
final class OpenApi {
  static final Path FILE = Path.of("../docs/openapi.yaml");
  static final JsonNode SPEC = read();

  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private OpenApi() {}

  /** A request that the file does not describe must get a problem document. */
  static void check(HttpRequest request, HttpResponse response) {
    JsonNode responses =
        SPEC.get("paths").properties().stream()
            .filter(path -> request.path().matches(path.getKey().replaceAll("\\{\\w+}", "[^/]+")))
            .map(Map.Entry::getValue)
            .map(path -> path.path(request.method().toLowerCase(Locale.ROOT)).path("responses"))
            .findFirst()
            .orElse(SPEC.path("none"));
    JsonNode described = responses.path(Integer.toString(response.status()));
    if (described.isMissingNode()) {
      described = SPEC.at("/components/responses/Problem");
    } else if (described.has("$ref")) {
      described = SPEC.at(described.get("$ref").asText().substring(1));
    }
    String type = response.headers().get("content-type").replaceFirst(";.*", "");
    JsonNode schema = described.path("content").path(type).path("schema");
    assertThat(schema.isObject()).as("%s is described for %s", type, request.path()).isTrue();
    if (type.matches(".*[/+]json")) {
      ObjectNode rooted = schema.<ObjectNode>deepCopy().set("components", SPEC.get("components"));
      assertThat(SCHEMAS.getSchema(rooted).validate(Harness.json(response)))
          .as(response.bodyText())
          .isEmpty();
    }
  }

  private static JsonNode read() {
    try {
      return new ObjectMapper().valueToTree(new Yaml().load(Files.readString(FILE)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
