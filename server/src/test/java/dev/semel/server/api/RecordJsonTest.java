package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.AppKey;
import dev.semel.primary.report.RecordReport;
import dev.semel.primary.request.GroupReply.Changes;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordJsonTest {
  @Test
  void eachRecordIsOneLineWhateverItsBytes() {
    byte[] plain = AppKey.of("a", "k").record("n");
    List<RecordReport> records =
        List.of(
            new RecordReport(1, plain, "1.10".getBytes(UTF_8), 1000),
            new RecordReport(1, AppKey.of("a", "zoë\n").record("\""), null, 0),
            new RecordReport(2, AppKey.of("a", "\\").record(""), "[\r\n\"é\"]".getBytes(UTF_8), 0),
            new RecordReport(2, plain, new byte[] {'"', (byte) 0xC0, (byte) 0x80, '"'}, 0),
            new RecordReport(3, plain, "1 2".getBytes(UTF_8), 2000));

    Changes page = new Changes(7, 1, false, records, 3, "c", Changes.State.CURRENT);

    assertThat(RecordJson.lines(page).bodyText())
        .isEqualTo(
            """
            {"group":7,"op":1,"app":"a","key":"k","name":"n","expires":"1970-01-01T00:00:01Z","value":1.10}
            {"group":7,"op":1,"app":"a","key":"zoë\\n","name":"\\"","deleted":true}
            {"group":7,"op":2,"app":"a","key":"\\\\","name":"","value":[  "é"]}
            {"group":7,"op":2,"app":"a","key":"k","name":"n","base64":"IsCAIg=="}
            {"group":7,"op":3,"app":"a","key":"k","name":"n","expires":"1970-01-01T00:00:02Z","base64":"MSAy"}
            {"cursor":"c","group":7,"op":3,"state":"current","node":1}
            """);
  }
}
