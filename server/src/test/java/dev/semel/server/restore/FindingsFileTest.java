package dev.semel.server.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.engine.restore.Finding;
import dev.semel.format.AppKey;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.effect.ServiceAnswer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FindingsFileTest {
  @ParameterizedTest
  @CsvSource({"8193, false, false", "8194, false, true", "10, true, true"})
  void anAnswerThatIsNotWholeSaysSo(int bytes, boolean cameCut, boolean isCut, @TempDir Path folder)
      throws IOException {
    Intent call = new Intent("", "", "/pay", new byte[0], "");
    EffectRow row = new EffectRow(1, AppKey.of("shop", "k"), call, EffectProgress.PLAIN);
    EffectRow kept = row.refused(new ServiceAnswer(false, 402, new byte[bytes], cameCut), true);
    Path file = folder.resolve("findings");
    try (FindingsFile findings = new FindingsFile(file)) {
      findings.add(
          new Finding(Finding.Kind.DROPPED, new EffectId(1, 0, 1, 1), "pay", row, kept.progress()));
    }

    JsonNode line = new ObjectMapper().readTree(file.toFile());
    assertThat(line.get("answer").asText()).hasSize(Math.min(bytes, 8193));
    assertThat(line.path("answerTruncated").asBoolean()).isEqualTo(isCut);
  }
}
