package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyLinesTest {
  @ParameterizedTest
  @ValueSource(ints = {0xFEFF, 0xA0, 0x200B, 0xAD, 0x2060, 0x3000, 0xFE0F, 0x3164, '\t'})
  void aBareLineHasNoCharacterThatCannotBeSeen(int point) throws IOException {
    String unseen = Character.toString(point);
    for (String key : List.of(unseen + "ann", "a" + unseen + "nn", "ann" + unseen)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> KeyLines.read("bob\n\n" + key))
          .withMessageContaining("line 3");
      assertThat(KeyLines.read(KeyLines.write(key))).containsExactly(key);
    }
  }

  @Test
  void aBareLineMayHaveAnyScriptAndInnerSpaces() {
    assertThat(KeyLines.read("zoë/😀\r\nann lee\r\n\r\n東京"))
        .containsExactly("zoë/😀", "ann lee", "東京");
  }
}
