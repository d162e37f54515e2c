package dev.semel.lab.testbed;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.semel.lab.load.Workload;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepsTest {
  @ParameterizedTest
  @CsvSource({
    "kill, it must be SECOND:STEP",
    "1:explode:1, it must be SECOND:STEP",
    "1:freeze:0, it must be SECOND:STEP",
    "soon:kill:1, a number is malformed",
    "60:kill:1, it is outside the run",
    "-31:kill:1, it is outside the run",
    "1:kill:6, the nodes are 1 to 5",
    "1:pace:0, the pace must be positive",
    "1:stall:0:-5, -5 must be positive",
    "1:cap:0:60:3000, it needs --disk-cap",
    "1:cap:0:0:3000, a cap is MB:OPERATIONS",
    "1:set:dev.semel.app.WriteSet.leen=true, cannot set"
  })
  void wrongStepIsNamedBeforeAnythingStarts(String step, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Steps(List.of("-30:mark", step), new Setup(), new Workload()))
        .withMessageStartingWith("--steps " + step + ": " + cause);
  }
}
