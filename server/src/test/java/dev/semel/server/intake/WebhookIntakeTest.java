package dev.semel.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.server.template.JsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookIntakeTest {
  @ParameterizedTest
  @ValueSource(strings = {"\\uFFFD", "\\uD800"})
  void aRefusalMayQuoteAnyText(String escape) {
    var problem = new JsonDocument(("{\"detail\":\"no M" + escape + "ller\"}").getBytes(UTF_8));
    assertThat(WebhookIntake.detailOf(problem, 409)).startsWith("no M").endsWith("ller");
  }
}
