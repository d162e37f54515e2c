package dev.semel.server.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.Handlers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DroppedPartsTest {
  private record Billing(List<String> reads) implements Application {
    @Override
    public String name() {
      return "billing";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      reads.forEach(name -> settings.number(name, 0));
    }
  }

  @Test
  void aSettingThatGoesUnreadAsANewOneTakesItsDefaultIsDropped() {
    assertThat(DroppedParts.of(jar("fee page", "fee"), jar("commission page", "fee"), false))
        .containsExactly(
            "the setting fee of billing (if it is now called commission, set that too)");
  }

  @Test
  @ExpectedToFail("Known issue: dropped-fallback-takes-a-default")
  void soIsOneThatWasTheFallbackOfAnUnsetOne() {
    assertThat(DroppedParts.of(jar("commission fee", "fee"), jar("commission", "fee"), false))
        .isNotEmpty();
  }

  @Test
  void aRenameWithBothNamesSetDropsNothing() {
    assertNothingDropped(jar("fee page", "fee"), jar("commission page", "fee commission"));
  }

  @Test
  void aJarMayAddAnOptionalSettingBesideAnOldName() {
    assertNothingDropped(
        jar("commission", "commission fee"), jar("commission page", "commission fee"));
    assertNothingDropped(jar("commission", "commission"), jar("commission page", "commission fee"));
  }

  @Test
  void aJarMayReplaceASettingThatIsNotSet() {
    assertNothingDropped(jar("fee tax", "tax"), jar("page tax", "tax"));
    assertNothingDropped(jar("fee tax", "fee tax"), jar("page tax", "tax"));
  }

  @Test
  void aRollbackMayTakeADefaultAgain() {
    assertThat(DroppedParts.of(jar("fee", "fee"), jar("page", "fee"), true)).isEmpty();
  }

  private static void assertNothingDropped(Map<String, Handlers> now, Map<String, Handlers> next) {
    assertThat(DroppedParts.of(now, next, false)).isEmpty();
  }

  /** Both are names with spaces between them. */
  private static Map<String, Handlers> jar(String reads, String set) {
    var values = Stream.of(set.split(" ")).collect(Collectors.toMap(name -> name, _ -> "30"));
    Application billing = new Billing(List.of(reads.split(" ")));
    return Map.of("billing", new Handlers(billing, new Settings(values), Set.of()));
  }
}
