package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class EffectTextTest {
  private final ObjectNode unknown =
      JsonNodeFactory.instance.objectNode().put("id", "c-0-1-7").put("state", "unknown");

  @Test
  void noRepeatIsOfferedThatWouldBeRefused() {
    assertThat(EffectText.nextCommands(unknown.put("repeatable", false)))
        .doesNotContain("semel effects repeat")
        .contains("make the call yourself", "--succeeded", "--refused");
  }

  @Test
  void aNodeOfLevel11DoesNotSayAndTakesOne() {
    assertThat(EffectText.nextCommands(unknown)).contains("semel effects repeat c-0-1-7");
  }
}
