package dev.semel.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.semel.processes.JavaProcess;
import dev.semel.receiver.file.FileJournal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node's JVM options avoid a fault of the optimising compiler. */
class CompiledBranchTest {
  /** Reads a provider's answers, which are an empty object until one is empty. */
  static final class Answers {
    private static final ObjectReader JSON = new ObjectMapper().reader();

    private Answers() {}

    public static void main(String[] arguments) throws IOException {
      byte[] object = {'{', '}'};
      for (int i = 0; i < 3_000_000; i++) {
        read(object);
      }
      read(new byte[0]);
    }

    private static void read(byte[] answer) throws IOException {
      try (JsonParser in = JSON.createParser(answer)) {
        in.nextToken();
      }
    }
  }

  /** A user's service. */
  static final class Service {
    private Service() {}

    public static void main(String[] arguments) throws IOException {
      FileJournal.open(Path.of(arguments[0])).close();
    }
  }

  @Test
  @ExpectedToFail("Known issue: libraries-lack-the-compilers-guard")
  void aReceiverDoesNotRunWithTheFaultyOptimisation(@TempDir Path folder) throws Exception {
    List<String> journal = List.of(folder.resolve("journal").toString());
    try (JavaProcess jvm =
        new JavaProcess(
            List.of("-XX:+SplitIfBlocks"), Service.class, journal, folder.resolve("out"))) {
      assertThat(jvm.process().waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(jvm.output()).contains("-XX:-SplitIfBlocks");
    }
  }

  @Test
  void compiledCodeTakesABranchThatItHasNeverTakenBefore(@TempDir Path folder) throws Exception {
    List<String> options = new ArrayList<>(JavaProcess.NODE_OPTIONS);
    options.addAll(List.of("-Xms256m", "-Xmx256m"));
    try (JavaProcess jvm =
        new JavaProcess(options, Answers.class, List.of(), folder.resolve("out"))) {
      int exit = jvm.process().waitFor();
      assertThat(exit).as(jvm.output()).isZero();
    }
  }
}
