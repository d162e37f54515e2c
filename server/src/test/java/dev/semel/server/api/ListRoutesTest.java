package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.semel.api.ReservedNames;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListRoutesTest {
  @Test
  void aPageEndsWhereAPartWasCutOff() {
    JsonNode page = ListRoutes.merge(List.of(part(false, 1, 9), part(true, 2, 3)), "s/", 10, 99);

    assertThat(page.findValuesAsText("key")).containsExactly("k1", "k2", "k3");
    assertThat(page.path("next").asText()).isEqualTo("000000003/k3");
  }

  @Test
  void aListEndsAtTheFirstKeyThatIsTooYoung() {
    JsonNode page = ListRoutes.merge(List.of(part(true, 1, 9), part(false, 2, 3)), "s/", 10, 2);

    assertThat(page.findValuesAsText("key")).containsExactly("k1", "k2");
    assertThat(page.has("next")).isFalse();
  }

  private static JsonNode part(boolean more, long... times) {
    ObjectNode part = ReplyJson.JSON.createObjectNode().put("more", more);
    for (long time : times) {
      part.withArrayProperty("records")
          .addObject()
          .put("name", "s/" + ReservedNames.stamp(time) + "/k" + time);
    }
    return part;
  }
}
