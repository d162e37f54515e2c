package dev.semel.server.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.semel.api.Records;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LoanTest {
  private record Empty(String key) implements Records {
    @Override
    public <T> Optional<T> get(String name, Class<T> type) {
      return Optional.empty();
    }
  }

  @Test
  void aRunThatWasLeftBehindCannotReachTheLoopsRecords() {
    Loan loan = new Loan(new Empty("key"));
    assertThat(loan.get("a", String.class)).isEmpty();

    loan.close();

    assertThatIllegalStateException().isThrownBy(() -> loan.get("a", String.class));
    assertThatIllegalStateException().isThrownBy(() -> loan.put("a", "late"));
  }
}
