package dev.semel.server.apps.bars;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BarsTest {
  private final AtomicLong millis = new AtomicLong();
  private final Bars one = new Bars(1, millis::incrementAndGet);
  private final Bars two = new Bars(2, millis::incrementAndGet);

  @Test
  void barsFromSeveralNodesHoldOnlyTheirOwnKeys() {
    one.add("place", "a");
    one.add("place", "b");
    two.merge(one.list());
    two.add("place", "c");

    assertThat(two.find("place", "b")).isNotNull();
    assertThat(two.find("place", "c")).isNotNull();
    assertThat(two.find("place", "innocent")).isNull();
    assertThat(two.warnings()).singleElement().asString().contains("place is barred on 3 keys");
    assertThat(two.barredHandlers()).isEqualTo(1);
    assertThat(two.handlersBarredOnEveryKey()).isZero();
  }

  @Test
  void aHandlerThatKeepsLeavingRunsBehindIsBarredOnEveryKeyOfThatProcessUntilOneEnds() {
    for (int key = 0; key < 7; key++) {
      one.add("place", "key " + key);
      assertThat(one.find("place", "innocent")).isNull();
    }
    Bar eighth = one.add("place", "last");
    assertThat(one.find("place", "innocent")).isNotNull();
    assertThat(one.find("cancel", "last")).isNull();
    assertThat(one.warnings()).singleElement().asString().contains("place is barred on every key");
    assertThat(one.handlersBarredOnEveryKey()).isEqualTo(1);

    Bars restarted = new Bars(1, millis::incrementAndGet);
    for (Bars other : List.of(two, restarted)) {
      other.merge(one.list());
      assertThat(other.find("place", "last")).isNotNull();
      assertThat(other.find("place", "innocent")).isNull();
    }

    one.withdraw(eighth);
    assertThat(one.find("place", "innocent")).isNull();
  }

  @Test
  @ExpectedToFail("Known issue: stuck-runs-keep-their-threads")
  void anyNumberOfStuckRunsLeavesOtherKeysServed() {
    for (int key = 0; key < 100; key++) {
      one.add("place", "key " + key);
    }
    assertThat(one.find("place", "innocent")).isNull();
  }

  @Test
  void aNodeThatMissedALiftCannotBringTheBarBack() {
    Bar bar = one.add("place", "a");
    two.merge(one.list());
    one.withdraw(bar);

    one.merge(two.list());
    two.merge(one.list());

    assertThat(one.list()).isEqualTo(two.list());
    assertThat(two.find("place", "a")).isNull();
    one.add("place", "a");
    assertThat(one.find("place", "a")).as("a new run makes a new bar").isNotNull();
  }

  @Test
  void onlyLiftedBarsAreEverForgotten() {
    Bar oldest = one.add("place", "a");
    for (int i = 0; i < 2 * BarList.MAX_LIFTED; i++) {
      one.withdraw(one.add("place", "b"));
    }
    assertThat(one.list().bars()).hasSize(BarList.MAX_LIFTED + 1).contains(oldest);
  }

  @Test
  void barsOutliveTheProcessAndADamagedFileDoesNotKeepANodeDown(@TempDir Path folder)
      throws IOException {
    one.add("place", "Zoë\n");
    one.withdraw(one.add("place", "b"));
    new BarFile(folder).write(one.list());
    assertThat(new BarFile(folder).read()).isEqualTo(one.list());

    Path file = folder.resolve("barred-handlers");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2]++;
    Files.write(file, bytes);
    assertThat(new BarFile(folder).read()).isEqualTo(BarList.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"bars\":[null]}", "{\"bars\":[{\"id\":\"1\"}]}"})
  void aListThatLacksAFieldIsRefused(String json) {
    assertThatThrownBy(() -> StatusJson.read(json.getBytes(UTF_8), BarList.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("bar");
  }
}
