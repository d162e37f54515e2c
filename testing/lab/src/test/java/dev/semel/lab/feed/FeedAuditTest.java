package dev.semel.lab.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.lab.record.ClientRecord;
import dev.semel.lab.record.ClientRecord.Ending;
import dev.semel.lab.record.OrderNumber;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class FeedAuditTest {
  private static final long NUMBER = OrderNumber.of(1, 7);
  private static final String RESET = "{\"reset\":true,\"group\":0}\n";
  private static final String ORDER = line("order", "{\"card\":\"a\",\"withProgress\":true}");
  private static final String SETTLED = line("progress", "{\"status\":\"settled\"}");

  private final FeedAudit audit = new FeedAudit(1);

  @Test
  void timesAnOrderFromItsAnswer() {
    FeedAudit.Verdict verdict = judge(Ending.ANSWERED, ORDER + SETTLED);
    assertThat(verdict.clean()).isTrue();
    assertThat(verdict.lagMicros().getMaxValue()).isEqualTo(300);
  }

  @Test
  void findsAMissingOrder() {
    assertThat(judge(Ending.ANSWERED, SETTLED).missing()).isOne();
  }

  @Test
  void findsAnOrderThatAFreshCopyLeftOut() {
    assertThat(judge(Ending.ANSWERED, ORDER + SETTLED + RESET).missing()).isOne();
    assertThat(audit.restarts()).isOne();
  }

  @Test
  void findsAnAlteredOrder() {
    assertThat(judge(Ending.ANSWERED, ORDER.replace("\"a\"", "\"b\"") + SETTLED).wrong()).isOne();
  }

  @Test
  void passesOverWhiteSpaceAfterAnOrderButNotWithinIt() {
    assertThat(judge(Ending.ANSWERED, ORDER.replace("true}", "true} \t") + SETTLED).clean())
        .isTrue();
    assertThat(judge(Ending.ANSWERED, ORDER.replace("\"a\"", "\"a\" ") + SETTLED).wrong()).isOne();
  }

  @Test
  void findsARefusedOrder() {
    assertThat(judge(Ending.REFUSED, ORDER + SETTLED).wrong()).isOne();
  }

  @Test
  void findsProgressThatWentBack() {
    String placed = line("progress", "{\"status\":\"placed\"}");
    assertThat(judge(Ending.ANSWERED, ORDER + SETTLED + placed).stale()).isOne();
  }

  private FeedAudit.Verdict judge(Ending ending, String lines) {
    CRC32C digest = new CRC32C();
    digest.update("{\"card\":\"a\"}".getBytes(UTF_8));
    audit.onHistory(
        1,
        List.of(
            new ClientRecord.Sent(
                100, 5, ClientRecord.Kind.PLACE, 0, 0, 0, NUMBER, 0, (int) digest.getValue()),
            new ClientRecord.Ended(200, 5, 100, ending, 1, ClientRecord.Status.NONE, 0)));
    String mark = "{\"cursor\":\"c\",\"group\":0,\"op\":9,\"state\":\"current\",\"node\":1}\n";
    audit.onPage((RESET + lines + mark).getBytes(UTF_8), 500);
    return audit.judge(0, 0);
  }

  private static String line(String kind, String value) {
    return "{\"group\":0,\"op\":9,\"key\":\"k\",\"name\":\"%s/%s\",\"value\":%s}\n"
        .formatted(kind, HexFormat.of().toHexDigits(NUMBER), value);
  }
}
