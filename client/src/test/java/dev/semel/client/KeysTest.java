package dev.semel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeysTest {
  /** Worked out apart from this code, from the formula in docs/http-api.md. */
  @Test
  void theGroupOfAKeyIsFrozen() {
    assertThat(Keys.groupOf("123456789", 64)).isEqualTo(60);
    assertThat(Keys.groupOf("123456789", 1000)).isEqualTo(937);
    assertThat(Keys.groupOf("顧客", 64)).isEqualTo(46);
  }

  @Test
  void numberedKeysSpreadEvenly() {
    int[] counts = new int[64];
    for (int i = 0; i < 640_000; i++) {
      counts[Keys.groupOf("customer-" + i, 64)]++;
    }

    assertThat(IntStream.of(counts)).allMatch(count -> Math.abs(count - 10_000) < 500);
  }

  @Test
  void textThatWouldChangeOnTheWireIsRefused() {
    byte[] body = {};
    assertThatIllegalArgumentException().isThrownBy(() -> Call.command("a", "k", "c", "é", body));
    assertThatIllegalArgumentException().isThrownBy(() -> Call.command("a", "k", "c", "", body));
    assertThatIllegalArgumentException().isThrownBy(() -> Call.query("a", "\ud83d", "q"));
    assertThatIllegalArgumentException().isThrownBy(() -> Call.query("a", "k", "q", "n", "\ud83d"));
  }

  @Test
  void quotesAndEscapesDoNotCountTowardAnIdempotencyKeysLength() {
    assertThat(Keys.isIdempotencyKey('"' + "\\\"".repeat(255) + '"')).isTrue();
    assertThat(Keys.isIdempotencyKey('"' + "k".repeat(256) + '"')).isFalse();
    assertThat(Keys.isIdempotencyKey("k".repeat(256))).isFalse();
    assertThat(Keys.isIdempotencyKey("\"\"")).isFalse();
  }
}
