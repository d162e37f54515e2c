package dev.semel.engine.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.rows.Row;
import java.util.List;
import java.util.OptionalLong;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class FingerprintTest {
  private static final byte[] BODY = "{\"cents\":1000}".getBytes(UTF_8);
  private static final byte[] OTHER = "{\"cents\":9999}".getBytes(UTF_8);

  @Test
  void aNewRecordMatchesOnlyItsOwnCommandAndBody() {
    Fingerprint stored = stored(Fingerprint.of("pay", BODY));
    assertThat(stored.matches("pay", BODY)).isTrue();
    assertThat(stored.matches("pay", OTHER)).isFalse();
    assertThat(stored.matches("refund", BODY)).isFalse();
  }

  @Test
  void aBodyWhoseCrcsEqualANewRecordsHashDoesNotMatchIt() {
    Fingerprint forged = new Fingerprint(crcs(OTHER), Fingerprint.of("pay", BODY).second());
    assertThat(stored(forged).matches("pay", OTHER)).isFalse();
  }

  @Test
  void theRecordsOfEarlierReleasesStillMatch() {
    for (long first : List.of(crcs(BODY), Fingerprint.of("pay", BODY).first())) {
      Fingerprint stored = stored(new Fingerprint(first, OptionalLong.empty()));
      assertThat(stored.matches("pay", BODY)).isTrue();
      assertThat(stored.matches("pay", OTHER)).isFalse();
    }
  }

  private static Fingerprint stored(Fingerprint fingerprint) {
    byte[] row =
        new IdempotencyRecord(fingerprint, 1, 0, 200, List.of(), BODY, Row.PERMANENT).encode();
    return IdempotencyRecord.decode(row, (_, _) -> null).fingerprint();
  }

  private static long crcs(byte[] body) {
    byte[] all = ("pay\0" + new String(body, UTF_8)).getBytes(UTF_8);
    CRC32C high = new CRC32C();
    CRC32 low = new CRC32();
    high.update(all);
    low.update(all);
    return high.getValue() << Integer.SIZE | low.getValue();
  }
}
