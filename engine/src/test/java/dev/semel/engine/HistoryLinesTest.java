package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.ReservedNames;
import dev.semel.format.AppKey;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryLinesTest {
  private static final int RUNS = 400;

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);

  @Test
  void linesSortAsTheirRunsWithinOneEntryAndAcrossPrimaries() {
    group.newView();
    for (int run = 0; run < RUNS; run++) {
      int number = run;
      var command =
          app.command(
              tx -> {
                tx.put(ReservedNames.NEW_LINE, number, Duration.ofDays(1));
                return 0;
              });
      if (run < 100 || (run >= 200 && run % 3 > 0)) {
        var _ = group.submit(command);
      } else {
        group.ask(command);
        if (run % 10 == 0) {
          group.newView();
        }
      }
    }

    GroupReply page =
        group.ask(new GroupRequest.ListRecords(AppKey.of("shop", "ann"), "~h/", null, 1000));
    assertThat(((GroupReply.RecordList) page).records())
        .map(it -> Integer.valueOf(new String(Objects.requireNonNull(it.value()), UTF_8)))
        .isEqualTo(IntStream.range(0, RUNS).boxed().toList());
  }
}
