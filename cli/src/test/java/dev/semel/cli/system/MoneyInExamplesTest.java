package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Users copy the manual, so none of its calls that move money may go unheard. */
class MoneyInExamplesTest {
  private static final String PATH = "\"[^\"]*/(charge|refund|capture|payment_intent)s?\"";

  /** A workflow's stage, a join and a sequence each name a handler of their own. */
  private static final String BY_A_LIBRARY = "\\.(step\\(|each\\(|emit\\(tx, )[^;\n]*" + PATH;

  /** A call in Java or TypeScript, to the end of its statement, or one of the built-in outbox. */
  private static final Pattern CALL =
      Pattern.compile(
          BY_A_LIBRARY
              + "|(Effect|tx)\\.call\\([^;\n]*"
              + PATH
              + "[^;\n]*|\\{[^{}]*\"path\": ?"
              + PATH);

  @Test
  void everyCallThatMovesMoneyNamesAHandler() throws IOException {
    List<String> calls = new ArrayList<>();
    for (String folder :
        List.of(
            "docs", "examples/marketplace", "examples/typescript", "examples/tickets/src/main")) {
      try (Stream<Path> files = Files.walk(Program.CHECKOUT.resolve(folder))) {
        for (Path file : files.filter(MoneyInExamplesTest::isSource).toList()) {
          CALL.matcher(Files.readString(file)).results().forEach(it -> calls.add(it.group()));
        }
      }
    }
    assertThat(calls)
        .hasSizeGreaterThan(15)
        .filteredOn(call -> !call.matches(BY_A_LIBRARY))
        .hasSizeGreaterThan(12)
        .allSatisfy(call -> assertThat(call).containsAnyOf(".then(", "handler:", "\"name\""));
  }

  private static boolean isSource(Path file) {
    return file.toString().matches(".*\\.(md|java|ts)")
        && !file.toString().contains("node_modules");
  }
}
