package dev.semel.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.report.DestinationReport;
import dev.semel.server.monitor.DestinationText.InGroup;
import java.util.List;
import org.junit.jupiter.api.Test;

class DestinationTextTest {
  @Test
  void anUnreachableDestinationShowsTheErrorOfAGroupThatCalledIt() {
    List<InGroup> reports =
        List.of(unreachable(0, ""), unreachable(1, "refused"), unreachable(2, ""));
    assertThat(DestinationText.troubles(reports)).containsExactly("unreachable: refused");
  }

  private static InGroup unreachable(int group, String lastError) {
    return new InGroup(
        group,
        new DestinationReport(
            "shop",
            1,
            DestinationKind.FENCED,
            0,
            0,
            0,
            0,
            0,
            0,
            -1,
            false,
            true,
            false,
            null,
            null,
            null,
            false,
            false,
            lastError));
  }
}
