package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.app.OverLimit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListingLimitTest {
  private static final class Lister implements Application {
    @Override
    public String name() {
      return "lister";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command(
          "list",
          Integer.class,
          (tx, pages) -> {
            IntStream.range(0, 1000).forEach(i -> tx.put("r" + i, i));
            return IntStream.range(0, pages).map(_ -> tx.names("", null, 1000).size()).sum();
          });
    }
  }

  @Test
  void aRunListsAtMostAHundredThousandNames() {
    Sandbox semel = new Sandbox(new Lister());
    assertThat(semel.command("a", "list", 100).as(Integer.class)).isEqualTo(100_000);
    assertThatThrownBy(() -> semel.command("b", "list", 101)).isInstanceOf(OverLimit.class);
  }
}
