package dev.semel.outbox.schedule;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import org.junit.jupiter.api.Test;

class EffectSummaryTest {
  @Test
  void aSummaryDropsTheBodyAndKeepsAChosenKey() {
    Intent call = new Intent("", "", "/refunds", new byte[100], "refund-1");
    EffectRow row = new EffectRow(1, AppKey.of("shop", "ann"), call, EffectProgress.PLAIN);
    Intent summary = requireNonNull(EffectReader.Selection.SUMMARY.select(1, row)).intent();

    assertThat(summary.body()).isEmpty();
    assertThat(summary.idempotencyKey()).isEqualTo("refund-1");
  }
}
