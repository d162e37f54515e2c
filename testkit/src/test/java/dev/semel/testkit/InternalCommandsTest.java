package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Cause;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Tracking;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InternalCommandsTest implements Application {
  private final List<Cause> causes = new ArrayList<>();

  @Override
  public String name() {
    return "shop";
  }

  @Override
  public void register(Registry registry, Settings settings) {
    registry.command(
        "place",
        Integer.class,
        (tx, count) -> {
          tx.emit(Effect.send("shop", "tea", "take", count).then("taken"));
          tx.schedule("later", Duration.ofHours(1), "take", count);
          return causes.add(tx.cause());
        });
    registry.internal("take", Integer.class, (tx, _) -> causes.add(tx.cause()));
    new Tracking()
        .history(Duration.ofDays(1))
        .on(registry)
        .internal("count", Integer.class, (_, count) -> count);
    registry.outcome("taken", (tx, _) -> causes.add(tx.cause()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"take", "count"})
  void aClientGets404WhateverItsInput(String command) {
    assertThatThrownBy(() -> new Sandbox(this).command("tea", command, "no number"))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.status()).isEqualTo(404));
  }

  @Test
  void everyoneButAClientCanRunOne() {
    Sandbox shop = new Sandbox(this);

    assertThatThrownBy(() -> shop.command("tea", "take", 1))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.status()).isEqualTo(404))
        .hasMessageContaining("take is an internal command");
    shop.command("order", "place", 1);
    shop.deliverMessages();
    shop.advance(Duration.ofHours(2));
    shop.event("tea", "take", "bank:1", 1);

    assertThat(causes)
        .containsExactly(Cause.CLIENT, Cause.MESSAGE, Cause.OUTCOME, Cause.TIMER, Cause.EVENT);
  }
}
