package dev.semel.lab.flows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.lab.flows.FlowAudit.Act;
import dev.semel.lab.flows.FlowAudit.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlowAuditTest {
  /** One order for 2 of 10 items is placed at 0, and time-outs take 100. */
  @ParameterizedTest
  @CsvSource({
    "true,  true,  DELIVERED,        charge@5 book@6,            8,",
    "false, false, CANCELLED,        expire@100,                 10,",
    "true,  false, CANCELLED,        charge@5 book@6 refund@105, 10,",
    "true,  false, SOLD_OUT,         '',                         10,",
    "true,  true,  DELIVERED,        charge@5 book@6,            10, OVERSOLD_STOCK",
    "false, false, CANCELLED,        expire@100,                 12, OVERSOLD_STOCK",
    "false, false, CANCELLED,        expire@100,                 8,  LEAKED_STOCK",
    "true,  true,  DELIVERED,        charge@5 book@6,            6,  LEAKED_STOCK",
    "false, false, AWAITING_PAYMENT, '',                         8,  LOST_TIMER",
    "true,  false, AWAITING_COURIER, charge@5 book@6,            8,  LOST_TIMER",
    "false, false, CANCELLED,        expire@99,                  10, EARLY_TIMER",
    "true,  false, CANCELLED,        charge@5 book@6 refund@104, 10, EARLY_TIMER",
    "false, false, CANCELLED,        expire@100 expire@101,      10, DOUBLED_TIMER",
    "true,  true,  DELIVERED,        charge@5 book@6 expire@100, 8,  UNSCHEDULED_TIMER_FIRED",
    "true,  true,  DELIVERED,        charge@5 book@6 refund@105, 8,  UNSCHEDULED_TIMER_FIRED",
    "true,  true,  DELIVERED,        charge@5 charge@6 book@7,   8,  WRONG_ORDER",
    "true,  true,  CANCELLED,        charge@5 book@6,            8,  WRONG_ORDER",
  })
  void findsEachKindOfViolationAndNoneInAGoodRun(
      boolean paid, boolean delivered, String state, String calls, int left, Kind expected) {
    List<Act> acts =
        Pattern.compile("(\\w+)@(\\d+)")
            .matcher(calls)
            .results()
            .map(it -> new Act("/" + it.group(1), Long.parseLong(it.group(2))))
            .toList();
    FlowAudit.Trace order =
        new FlowAudit.Trace("order", "tea", 2, 0, paid, false, delivered, acts, state);

    Set<Kind> found =
        new FlowAudit(List.of(order), Map.of("tea", left), 10, Duration.ofNanos(100))
            .violations()
            .keySet();

    assertThat(found).matches(it -> expected == null ? it.isEmpty() : it.contains(expected));
  }
}
