package dev.semel.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.lab.record.Action;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConditionsTest {
  private final Conditions payment = Service.PAYMENT.referenceConditions();

  @Test
  void delaysHaveTheStatedMedianAndTail() {
    SplittableRandom random = new SplittableRandom(1);
    int[] delays =
        IntStream.range(0, 100_000).map(_ -> payment.drawDelayMillis(random)).sorted().toArray();
    assertThat(delays[50_000]).isBetween(290, 310);
    assertThat(delays[99_000]).isBetween(1900, 2100);
  }

  @Test
  void aRefusalRateDeclinesItsShareOfChargesAndNoRefund() {
    Conditions strict = payment.with("{\"refusalRate\":0.03}");
    assertThat(refusals(Action.CHARGE, strict)).isBetween(2800L, 3200L);
    assertThat(refusals(Action.REFUND, strict)).isZero();
  }

  @Test
  void paymentDeclinesOnlyTheCardsThatTheLoadMarks() {
    assertThat(refusals(Action.CHARGE, payment)).isZero();
    RequestedAction marked = readBody(Action.CHARGE, "{\"card\":\"declined_x\"}".getBytes(UTF_8));
    assertThat(marked.outcome(payment).status()).isEqualTo(402);
  }

  @Test
  void stockNotesTheOrdersTotalAndSellsOut() {
    String body =
        """
        {"order":"o","customer":"c","cents":9,"items":[\
        {"sku":"milk","quantity":2,"cents":3},{"sku":"gone-eggs","quantity":3,"cents":1}]}\
        """;
    RequestedAction job = readBody(Action.RESERVE_STOCK, body.getBytes(UTF_8));
    assertThat(job.amount()).isEqualTo(9);
    assertThat(job.outcome(Service.STOCK.referenceConditions()).status()).isEqualTo(409);
  }

  private long refusals(Action action, Conditions conditions) {
    return IntStream.rangeClosed(1, 100_000)
        .filter(
            order ->
                new RequestedAction(action, order, 0, 0, false).outcome(conditions).status() != 200)
        .count();
  }

  private static RequestedAction readBody(Action action, byte[] body) {
    return CallBody.read(action, body, 0, body.length);
  }
}
