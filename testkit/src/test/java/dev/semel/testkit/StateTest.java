package dev.semel.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.State;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StateTest {
  private static final State LOAN = new State("loan", "new");

  private static final class Loans implements Application {
    @Override
    public String name() {
      return "loans";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command(
          "ask",
          Integer.class,
          Set.of("bank"),
          (tx, cents) -> {
            String before = LOAN.expect(tx, "new", "repaid");
            LOAN.enter(tx, "asked");
            Refusal.invalidIf(cents < 1, "too little");
            tx.emit(Effect.call("bank", "/loans", cents).then("granted"));
            return before;
          });
      registry.outcome("granted", (tx, outcome) -> LOAN.enter(tx, "granted" + outcome.context()));
      registry.command("repay", Integer.class, (tx, _) -> LOAN.enter(tx, "repaid"));
      registry.query("state", (records, _) -> LOAN.of(records));
    }
  }

  private final Sandbox semel = new Sandbox(new Loans(), "bank");

  @Test
  void aCommandRunsOnlyAtTheStepsThatItExpects() {
    assertThat(semel.command("ada", "ask", 5).as(String.class)).isEqualTo("new");
    assertThatThrownBy(() -> semel.command("ada", "ask", 5))
        .hasMessage("the loan is asked")
        .hasFieldOrPropertyWithValue("status", 409);

    semel.call("bank", "/loans").succeed();
    assertThat(semel.query("ada", "state").as(String.class)).isEqualTo("granted");
    assertThat(semel.command("ada", "repay", 5).as(String.class)).isEqualTo("repaid");
    assertThat(semel.command("ada", "ask", 5).as(String.class)).isEqualTo("repaid");
  }

  @Test
  void aRefusedCommandLeavesTheStepAsItWas() {
    assertThatThrownBy(() -> semel.command("ada", "ask", 0))
        .hasFieldOrPropertyWithValue("status", 400);
    assertThat(semel.query("ada", "state").as(String.class)).isEqualTo("new");
  }
}
