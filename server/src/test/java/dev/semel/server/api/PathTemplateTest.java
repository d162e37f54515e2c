package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathTemplateTest {
  private static final PathTemplate PAUSE = new PathTemplate("/groups/{group}/{name}/pause");

  @Test
  void givesTheVariablesInOrder() {
    assertThat(PAUSE.match("/groups/7/a%2Fb/pause")).containsExactly("7", "a%2Fb");
    assertThat(new PathTemplate("/effects/{id}").match("/effects/x")).containsExactly("x");
    assertThat(new PathTemplate("/").match("/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/groups/7/a",
        "/groups//a/pause",
        "/groups/7/a/b/pause",
        "/groups/7/a/pause/",
        "/groups/7/a/paused",
        "/groupsx/7/a/pause"
      })
  void matchesOnlyWholeSegmentsThatAreNotEmpty(String path) {
    assertThat(PAUSE.match(path)).isNull();
    assertThat(new PathTemplate("/groups/{group}").match(path)).isNull();
    assertThat(new PathTemplate("/").match(path)).isNull();
  }
}
